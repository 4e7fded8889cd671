#include "ledger/price_turn.h"

#include "base/meter.h"
#include "ledger/tuning.h"

namespace headroom::ledger {

using namespace tuning;

// As for a fill: what it adds, and as much again for a move.
void PriceTurn::on_new_debt(AccountId id, double added, bool is_steeper) {
    Safety& safety = with_.holders.wake(id).safety;
    const std::uint32_t place = with_.books.place_of(id);
    if (((added > 0 && !with_.lookout.bears_debt(with_.states.slot_of(place), 2 * added)) ||
         is_steeper) &&
        !std::exchange(safety.has_new_debt, true)) {
        debtors_.push_back(place);
    }
}

// Gateways are told of a look only once every account that it found has been reviewed.
void PriceTurn::follow_prices(Instant now, bool holds_word) {
    const meter::Job job("look_reviews");
    if (looked_.empty()) {
        if (now < look_due_) return;
        const meter::Job looking("look");
        look_due_ = now + look_interval;
        with_.holders.on_look();
        found_.clear();
        for (const std::uint32_t slot :
             with_.lookout.look(with_.marks, with_.blind_spots.stretch_max())) {
            const std::uint32_t place = with_.states.place_in(slot);
            place == AccountStates::none ? with_.lookout.vacate(slot) : found_.push_back(place);
        }
        looked_ = found_;
        looked_at_ = with_.marks.place();
        stopped_by_look_ = 0;
    }
    const auto slice =
        looked_.first(std::min({looked_.size(), price_reviews_per_call, slice_max_}));
    looked_ = looked_.subspan(slice.size());
    meter::count("look_reviews", slice.size());
    stopped_by_look_ += with_.review(now, slice);
    if (stopped_by_look_ * stormy_one_in > with_.states.size()) stormy_until_ = now + 1s;
    if (!looked_.empty()) return;
    with_.holders.on_look_reviewed();
    has_looked_ = true;
    if (!holds_word) vouched_.guarded = looked_at_;
}

// Lists the accounts that blind spots may have taken too much from.
void PriceTurn::try_blind_spots() {
    const meter::Job job("blind_pass");
    const double stretch = with_.blind_spots.stretch_max();
    const auto id_at = [&](std::uint32_t slot) {
        const std::uint32_t place = with_.states.place_in(slot);
        return place == AccountStates::none ? any_account : with_.books.account_at(place);
    };
    const auto try_spots = [&](std::uint32_t slot) {
        const std::uint32_t place = with_.states.place_in(slot);
        auto& [safety, allocation] = with_.states.edit(place);
        const double hidden = with_.blind_spots.of(id_at(slot), allocation).held;
        if (!with_.lookout.bears_blindness(slot, with_.marks, stretch, hidden) &&
            !std::exchange(safety.has_new_debt, true)) {
            debtors_.push_back(place);
        }
    };
    const auto slice =
        untried_.first(std::min({untried_.size(), blind_tries_per_call, slice_max_}));
    untried_ = untried_.subspan(slice.size());
    meter::count("blind_tries", slice.size());
    with_.ahead.each(slice, Lookahead::blind_seats, id_at, try_spots);
    // A spot that has ended meanwhile has left its debts instead.
    debtors_to_settle_ = debtors_.size();
}

void PriceTurn::begin_settling(Instant now) {
    const auto exposed = with_.lookout.exposed_to(with_.blind_spots.stretch_max());
    if (!exposed.empty()) {
        if (now < pass_due_) return;
        pass_due_ = now + std::min<Duration>(blind_rest_per_try * exposed.size(), blind_rest_max);
    }
    untried_ = exposed;
    settling_ = with_.blind_spots.settled();
    debtors_to_settle_ = debtors_.size();
}

// A look may be long, and gateways stop once open orders are not settled. So these don't wait for
// it. The word comes to a place once those have been reviewed that were waiting when it was taken,
// and only then is the next taken.
void PriceTurn::settle_open_orders(Instant now, bool is_beat) {
    if (is_beat && !settling_) begin_settling(now);
    if (is_beat && !untried_.empty()) try_blind_spots();
    const meter::Job job("debt_reviews");
    const auto slice =
        std::span(debtors_).first(std::min({debtors_.size(), price_reviews_per_call, slice_max_}));
    meter::count("debt_reviews", slice.size());
    for (const std::uint32_t place : slice) with_.states.edit(place).safety.has_new_debt = false;
    has_stops_ = with_.review(now, slice) > 0 || has_stops_;
    debtors_to_settle_ -= std::min(debtors_to_settle_, slice.size());
    debtors_.erase(debtors_.begin(), debtors_.begin() + std::ssize(slice));
    if (settling_ && untried_.empty() && debtors_to_settle_ == 0)
        settled_ = *std::exchange(settling_, std::nullopt);
    vouched_.settled = settled_.covers(vouched_.guarded) ? vouched_.guarded : settled_;
}

void PriceTurn::work(Instant now, bool is_beat, bool holds_word) {
    if (is_beat) follow_prices(now, holds_word);
    settle_open_orders(now, is_beat);
}

}  // namespace headroom::ledger
