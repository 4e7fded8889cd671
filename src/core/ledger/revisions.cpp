#include "ledger/revisions.h"

namespace headroom::ledger {

// Only a gateway knows which instruments its open orders are in. It reports what new contracts have
// added to them when it confirms, and if it never does, the books adopt them.
void Revisions::on_tick(Instant now) {
    const Turnover& turnover = office_.books.standing().turnover;
    const std::uint32_t edition = office_.books.reference().edition();
    if (std::exchange(edition_, edition) != edition) {
        version_ = sessions_.next_version();
        old_fills_.reset();
    }
    bool changed = turnover.unconfirmed != 0 && version_ <= sessions_.confirmed_by_all() &&
                   old_fills_are_booked();
    if (changed) office_.commit(records::EditionConfirmed{edition});
    changed |= watch_.on_tick(now);
    for (const AwaitedPrice& each : std::vector(turnover.awaited)) {
        if (now < market_.fresh_until() &&
            each.is_met_by(market_.prices()[index_of(each.underlying)])) {
            office_.commit(records::PriceArrived{each.underlying});
            changed = true;
        }
    }
    if (changed) budgets_.on_standing_changed(now);
}

// A fill on its way counts at its token's charge, which may be too little under the new contracts.
bool Revisions::old_fills_are_booked() {
    const Books& books = office_.books;
    if (!old_fills_) {
        old_fills_.emplace();
        for (std::size_t place = 0; place < books.size(); ++place) {
            const AccountId id = books.account_at(place);
            for (const FillTotals& each : books.account(id).fills) {
                if (each.reported - each.booked > Money{}) old_fills_->push_back({id, each});
            }
        }
    }
    std::erase_if(*old_fills_, [&](const ReportedFills& old) { return old.are_booked(books); });
    return old_fills_->empty();
}

bool Revisions::is_at_rest() const {
    const Books& books = office_.books;
    for (std::size_t place = 0; place < books.size(); ++place) {
        const AccountBook& book = books.account(books.account_at(place));
        const AccountState& state = budgets_.state(books.account_at(place));
        const double claimed = to_double(book.claimed);
        const auto is_open = [](double loss) { return loss > 0.005; };
        if (book.in_transit != 0 || !book.resting.empty() ||
            state.allocation.used_of(claimed) > 0.005 + float_error * claimed ||
            std::ranges::any_of(state.allocation.open, is_open)) {
            return false;
        }
    }
    return books.standing().day_closed;
}

void Revisions::add_to(Instant /*now*/, ShardView& view, bool exchanges_heard) const {
    const Reference& reference = office_.books.reference();
    view.day_is_dated = office_.books.standing().turnover.day_is_dated;
    if (view.query.with_additions != 0 && view.additions.end() == reference.extent()) {
        view.edition = reference.revised_since(view.query.edition);
        view.restated = reference.restated_since(view.query.edition);
    }
    if (view.query.with_market == 0) return;
    view.at_rest = exchanges_heard && is_at_rest();
    const auto prices = market_.prices().first(reference.instruments().size());
    view.prices.assign(prices.begin(), prices.end());
    const Standing& standing = office_.books.standing();
    view.closes = standing.closes;
    view.has_closes = standing.has_closes;
}

}  // namespace headroom::ledger
