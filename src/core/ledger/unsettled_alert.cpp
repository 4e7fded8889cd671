#include "ledger/unsettled_alert.h"

namespace headroom::ledger {

// A drill's dates are not the clock's, or are over before they are opened.
bool is_behind_clock(Date today, std::int64_t opened_wall_ns, std::int64_t wall_ns) {
    constexpr std::chrono::hours over_everywhere(24 + 6);  // From the date's start in UTC.
    constexpr std::chrono::days opened_before_max(6);
    const std::chrono::seconds over = day_of(today).time_since_epoch() + over_everywhere;
    const std::chrono::seconds opened(opened_wall_ns * 1ns / 1s);
    return today != Date::unknown && opened <= over && opened >= over - opened_before_max &&
           wall_ns * 1ns / 1s >= over.count();
}

void UnsettledAlert::check_date() {
    const Standing& standing = office_.books.standing();
    const Date today = office_.books.reference().date();
    if (office_.shard != 0 || standing.day_closed || day_behind_ == standing.day ||
        !is_behind_clock(today, standing.recent.opened_wall_ns, office_.host.wall_ns())) {
        return;
    }
    day_behind_ = standing.day;
    office_.host.log(
        Severity::alert,
        fmt::format("the business date is {}, but the clock is past it, so what has expired may "
                    "still trade; give `close-day`, and `open-day` with --date",
                    date_text(today)));
}

void UnsettledAlert::on_tick() {
    check_date();
    const Books& books = office_.books;
    if (std::exchange(told_day_, books.standing().day) == books.standing().day) return;
    std::set<InstrumentId> underlyings;
    for (std::size_t place = 0; place < books.size(); ++place) {
        for (const Holding& each : books.account(books.account_at(place)).holdings) {
            if (each.quantity == 0) continue;
            const Contract& contract = books.reference().contract(each.instrument);
            if (awaits_settlement(contract)) underlyings.insert(contract.underlying);
        }
    }
    for (const InstrumentId id : underlyings) {
        office_.host.log(Severity::alert,
                         fmt::format("accounts wait for the settlement price of {0}; give `expire "
                                     "{0} --price P`",
                                     books.reference().instrument(id).symbol));
    }
}

}  // namespace headroom::ledger
