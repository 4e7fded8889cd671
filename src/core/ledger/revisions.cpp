#include "ledger/revisions.h"

#include "ledger/prices/close_steps.h"

namespace headroom::ledger {

// While an exchange is away, a dead gateway can't be reclaimed and a fill may be stuck. What they
// hold is then scaled up instead, so that only accounts without room for that stay stopped.
bool Revisions::is_confirmed(Instant now) {
    if (version_ <= sessions_.confirmed_by_all() && old_fills_are_booked()) return true;
    const double growth = office_.books.unconfirmed_growth();
    if (!std::isfinite(growth) || version_ > sessions_.confirmed_version() || now < scale_at_ ||
        !budgets_.marks().are_fresh(now)) {
        return false;
    }
    scale_at_ = now + sessions_.silence_max();
    old_fills_.reset();  // More may have been reported since they were listed.
    return budgets_.blind_spots().allow_for(version_, growth, !old_fills_are_booked());
}

// Only a gateway knows which instruments its open orders are in. It reports what new contracts have
// added to them when it confirms, and if it never does, the books adopt them.
void Revisions::on_tick(Instant now) {
    const Turnover& turnover = office_.books.standing().turnover;
    const std::uint32_t edition = office_.books.reference().edition();
    if (std::exchange(edition_, edition) != edition) {
        version_ = sessions_.next_version();
        old_fills_.reset();
        scale_at_ = now + sessions_.silence_max();
    }
    bool changed = turnover.unconfirmed != 0 && is_confirmed(now);
    if (changed) office_.commit(records::EditionConfirmed{edition});
    // The watch passes over what waits, and a first price too may be in other shares.
    changed |= end_waits(now, /*for_first_prices=*/true);
    changed |= watch_.on_tick(now);
    changed |= end_waits(now, /*for_first_prices=*/false);
    if (changed) budgets_.on_standing_changed(now);
}

bool Revisions::end_waits(Instant now, bool for_first_prices) {
    if (now >= market_.fresh_until()) return false;
    records::PricesArrived arrived;
    for (const AwaitedPrice& each : office_.books.standing().turnover.awaited) {
        if (each.is_first() != for_first_prices) continue;
        if (each.is_first() ? market_.has_ticked(each.underlying)
                            : each.is_met_by(market_.prices()[index_of(each.underlying)])) {
            arrived.underlyings.push_back(each.underlying);
        }
    }
    if (arrived.underlyings.empty()) return false;
    office_.commit(arrived);
    return true;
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
        if (budgets_.holders().is_unheld(books.account_at(place))) continue;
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

void Revisions::add_to(Instant now, ShardView& view, bool exchanges_heard) const {
    const Reference& reference = office_.books.reference();
    view.day_is_dated = office_.books.standing().turnover.day_is_dated;
    if (view.query.with_additions != 0 && view.additions.end() == reference.extent()) {
        // More than one command can change are fetched in parts. See editions.h.
        constexpr std::size_t contracts_max = 65'536;
        const bool fits = view.query.edition >= reference.edition() ||
                          reference.changed_since(view.query.edition).size() <= contracts_max;
        view.edition = reference.revised_since(fits ? view.query.edition : reference.edition());
        if (!fits) view.has_next_page = 1;
        view.restated = reference.restated_since(view.query.edition);
    }
    if (view.query.with_recent != 0) view.recent = office_.books.standing().recent;
    if (view.query.with_marks != 0) view.in_doubt = in_doubt();
    view.outlived = office_.books.noted_figures().live_stocks();
    view.doubted_closes = office_.books.noted_figures().doubted_closes;
    if (view.query.with_market == 0) return;
    view.at_rest = exchanges_heard && is_at_rest();
    const auto prices = market_.prices().first(reference.instruments().size());
    view.prices.assign(prices.begin(), prices.end());
    const Standing& standing = office_.books.standing();
    view.closes = standing.closes;
    view.has_closes = standing.has_closes;
    for (const auto& [id, figure] : office_.books.noted_figures().at_close) {
        view.at_close.push_back({id, 0, figure});
    }
    view.before_jumps = before_jumps(now);
    view.before_closes = unproved_closes(office_.books);
}

std::vector<InstrumentId> Revisions::in_doubt() const {
    const Books& books = office_.books;
    const Doubts& doubts = budgets_.marks().doubts;
    std::vector<InstrumentSpan> spans;
    if (doubts.has_any(Grade::jump)) doubts.list_spans(0, SIZE_MAX, Grade::jump, spans);
    std::vector<InstrumentId> all;
    for (const InstrumentSpan& each : spans) {
        if (books.reference().is_listed(each.instrument) && !books.is_awaited(each.instrument))
            all.push_back(each.instrument);
    }
    return all;
}

// What had lasted of a stock that waits may be in other shares.
std::vector<UnderlyingPrice> Revisions::before_jumps(Instant now) const {
    const Books& books = office_.books;
    const Marks& marks = budgets_.marks();
    const std::vector<InstrumentId>& doubted = books.noted_figures().doubted_closes;
    std::vector<UnderlyingPrice> all;
    if (!marks.doubts.has_any(Grade::jump) && doubted.empty()) return all;
    for (const InstrumentId id : books.reference().ids_beyond({})) {
        if (index_of(id) >= marks.ticks().size()) continue;
        const Contract& contract = books.reference().contract(id);
        const float figure = model::figure_of(contract, marks.ticks()[index_of(id)]);
        const bool has_jumped = marks.doubts.of(id, figure).grade == Grade::jump;
        const bool is_doubted = contract.is_option()
                                    ? has_jumped && !marks.doubts.is_restated(index_of(id))
                                : marks.are_fresh(now) ? has_jumped
                                                       : std::ranges::binary_search(doubted, id);
        if (is_doubted && !books.is_awaited(id))
            all.push_back({id, 0, price_near(marks.doubts.lasted(id))});
    }
    std::ranges::sort(all, {}, &UnderlyingPrice::underlying);
    return all;
}

}  // namespace headroom::ledger
