// When an account is known to be full, or in deficit.
//
// Gateways' maxima add up to more than the account really uses, so they can stop it but prove
// nothing. The proof is in the probes, where their uses add up exactly.
#include "ledger/limits/limits.h"
#include "ledger/tuning.h"

namespace headroom::ledger {

using namespace tuning;

static double use_in(const Allocation& allocation, const AccountBook& book, std::size_t probe) {
    return std::max(0.0, allocation.open[probe] - to_double(book.counted_twice));
}

// In the scenario that gateways have been told of.
static double use_where_full(const Books& books, const AccountBook& book, const Safety& safety) {
    double open = -to_double(book.counted_twice);
    for (const auto& [incarnation, use] : safety.deficit_uses) {
        if (use.scenario == safety.terms.full_in && books.seat_of(incarnation)) open += use.open;
    }
    return open;
}

std::optional<std::uint8_t> Limits::full_scenario(const Case& each) const {
    const Safety& safety = each.safety;
    const model::Losses& room = safety.room.by_scenario();
    const double doubt = safety.room.doubt() - safety.room.drift();
    const bool in_deficit = safety.deficit_since != Instant{};
    std::optional<std::uint8_t> fullest;
    double least = in_deficit ? HUGE_VAL : 0;
    const auto consider = [&](std::uint8_t scenario, double open) {
        const double left = room[scenario] + doubt - open;
        // A tie goes to the scenario that gateways have been told of.
        // An order may use a deficit's depth, so that must not widen the tie.
        const double short_by = std::max(0.0, -left - each.own_deficit());
        const double edge = scenario == safety.terms.full_in ? 0.01 * short_by + 1e-6 : 0;
        if (left - edge >= least) return;
        least = left - edge;
        fullest = scenario;
    };
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        const double open = use_in(each.allocation, each.book, probe);
        consider(marks_.model.probes[probe], open * (1 - overcharge_part));
    }
    if (safety.least < 0) {
        consider(safety.terms.full_in, 0);
        consider(static_cast<std::uint8_t>(std::ranges::min_element(room) - room.begin()), 0);
    }
    return least < 0 || in_deficit ? fullest : std::nullopt;
}

// Of the holdings that lose where the account is fullest.
std::vector<Closable> Limits::closings_that_help(const Case& each) const {
    const std::uint8_t fullest = full_scenario(each).value_or(0);
    std::vector<Closable> closings;
    for (const Position& position : each.book.positions()) {
        const Marks::Slot slot = marks_.underlyings().slot_of(position.instrument);
        model::CellLosses values{};
        const Contract& contract = office_.books.reference().contract(position.instrument);
        const auto lots = static_cast<double>(position.quantity);
        model::value_by_cell(marks_.live(position.instrument, contract), marks_.price(slot), lots,
                             values);
        const model::Cell cell = marks_.underlyings().cells(slot)[fullest];
        if (values[cell] > values[model::cell_of({})]) continue;
        const Side side = position.quantity > 0 ? Side::sell : Side::buy;
        // A close at a worse price than the scenario's own loses more than it spares.
        const Price bid_max = price_near(-values[cell] / (std::abs(lots) * contract.multiplier));
        closings.push_back(
            {{each.id, position.instrument, side}, std::abs(position.quantity), bid_max});
    }
    return closings;
}

// Prices alone only stop an account. It takes a run, an operator or a bust to find a deficit.
void Limits::watch_deficit(Case& each) {
    Safety& safety = each.safety;
    if (safety.deficit_since == Instant{}) safety.deficit_uses.clear();
    if (safety.step == Step::frozen || !marks_.are_fresh(each.now)) return;
    if (office_.books.is_outdated(each.id)) {
        safety.deficit_since = {};
        return;
    }
    const Instant now = each.now;
    const Room::ByRun& by_run = safety.room.by_run();
    double excess = std::min(-by_run.least, -safety.least);
    for (std::size_t probe = 0; probe < probe_count; ++probe) {
        const double open = use_in(each.allocation, each.book, probe);
        excess = std::max(excess, open - by_run.probes[probe]);
    }
    // Without the slack, a resting sale of a holding would look like one.
    const bool is_provable = each.book.outcome.slack_unknown == 0 || each.book.limit < Money{};
    if (excess <= 0 || !is_provable || each.left(safety.capacities.sure) >= 0) {
        safety.deficit_since = {};
        return;
    }
    const Account& account = office_.books.reference().account(each.id);
    if (safety.deficit_since == Instant{}) {
        if (now - safety.reckoned_at > office_.settings.lease_term / 2) return;
        safety.deficit_since = now;
        if (now - std::exchange(safety.alerted_at, now) > 1s) {
            office_.host.log(Severity::alert, fmt::format("account {} is in deficit by {:.2f}",
                                                          account.name, excess));
        }
    }
    // Orders that don't deepen it, such as those that close a position, are left alone.
    double deepened = excess + std::min(0.0, by_run.least_without_adopted);
    // Where the positions alone are deepest, any loss deepens it.
    if (by_run.least < 0 &&
        safety.room.by_scenario()[safety.terms.full_in] <= safety.least + 1e-3) {
        deepened = std::max(deepened, use_where_full(office_.books, each.book, safety));
    }
    const bool is_doubtful = safety.room.largest_move() > doubtful_move;
    const Duration wait =
        is_doubtful ? doubtful_deficit_wait : deficit_round_trips * sessions_.round_trip();
    if (!account.cancel_on_deficit || each.book.outcome.slack_unknown != 0 || deepened < 1e-3 ||
        now - safety.deficit_since < wait || now - safety.cancelled_at < cancel_again_after) {
        return;
    }
    safety.cancelled_at = now;
    cancels.push_back(
        {{.account = each.id, .charge = std::min(money_above(deepened), money_max - Money{1})},
         closings_that_help(each)});
}

}  // namespace headroom::ledger
