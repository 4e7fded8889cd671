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
    const auto slice = looked_.first(std::min(looked_.size(), reviews_max_));
    looked_ = looked_.subspan(slice.size());
    meter::count("look_reviews", slice.size());
    stopped_by_look_ += with_.review(now, slice);
    if (stopped_by_look_ * stormy_one_in > with_.states.size()) stormy_until_ = now + 1s;
    if (!looked_.empty()) return;
    with_.holders.on_look_reviewed();
    has_looked_ = true;
    if (!holds_word) vouched_.guarded = looked_at_;
}

// A look may be long, and gateways stop once open orders are not settled. So these don't wait for
// it.
void PriceTurn::settle_open_orders(Instant now) {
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
        if (!with_.lookout.bears_blindness(slot, stretch, hidden) &&
            !std::exchange(safety.has_new_debt, true)) {
            debtors_.push_back(place);
        }
    };
    with_.ahead.each(with_.lookout.exposed_to(stretch), Lookahead::blind_seats, id_at, try_spots);
    const meter::Job reviewing("debt_reviews");
    const std::size_t count = std::min(debtors_.size(), reviews_max_);
    meter::count("debt_reviews", count);
    for (const std::uint32_t place : std::span(debtors_).first(count)) {
        with_.states.edit(place).safety.has_new_debt = false;
    }
    with_.review(now, std::span(debtors_).first(count));
    debtors_.erase(debtors_.begin(), debtors_.begin() + static_cast<std::ptrdiff_t>(count));
    // Those that were waiting when `settling_` was taken come first.
    debtors_to_settle_ -= std::min(debtors_to_settle_, count);
    if (debtors_to_settle_ > 0) return;
    const FeedPlace settled = debtors_.empty() ? with_.blind_spots.settled() : settling_;
    vouched_.settled = settled.covers(vouched_.guarded) ? vouched_.guarded : settled;
    settling_ = with_.blind_spots.settled();
    debtors_to_settle_ = debtors_.size();
}

void PriceTurn::work(Instant now, bool holds_word) {
    follow_prices(now, holds_word);
    settle_open_orders(now);
}

}  // namespace headroom::ledger
