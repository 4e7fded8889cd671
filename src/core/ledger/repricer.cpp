#include "ledger/repricer.h"

namespace headroom::ledger {
namespace {

constexpr std::size_t reviews_per_call = 256;
// After a gap, open orders are taken to be as stale as they can be until gateways have swept them.
constexpr double unswept_ordinary = 3 * step_move;

}  // namespace

void Repricer::make_due(std::size_t place) {
    AccountState& state = states_[place];
    const double steps_left = std::max(0.0, state.good_until - prices_.odometer()) / step_move;
    const double urgency = (state.flow.orders_per_s + 1) / std::pow(1 + steps_left, 4);
    due_.push_back({static_cast<float>(urgency), static_cast<std::uint32_t>(place)});
    state.repricing = true;
}

void Repricer::make_all_due() {
    due_.clear();
    for (std::size_t place = 0; place < states_.size(); ++place) make_due(place);
}

void Repricer::on_step(const ReferencePrices::Step& step) {
    due_.clear();
    for (std::size_t place = 0; place < states_.size(); ++place) {
        AccountState& state = states_[place];
        if ((state.groups & step.groups) == 0) state.good_until += step.largest_move;
        if (prices_.lean() == Lean::none && std::exchange(state.leans, false)) {
            state.good_until =
                std::min(state.good_until, prices_.odometer() + step.reach_after_lean());
            state.review_at = -1;
        }
        const double spread = prices_.spread(state.groups);
        const bool spread_due = spread > state.review_at_spread;
        if (state.repricing || spread_due || state.review_at < prices_.odometer()) make_due(place);
        if (state.terms.cover * cover_step > state.good_until - prices_.odometer()) {
            outreached_.push_back(static_cast<std::uint32_t>(place));
        }
    }
}

std::span<const AccountId> Repricer::take_due() {
    if (marks_.unswept() <= unswept_ordinary) {
        for (const std::uint32_t place : std::exchange(doubted_, {})) {
            states_[place].doubted = false;
            if (!states_[place].repricing) make_due(place);
        }
    }
    const auto first = due_.end() - std::min<std::ptrdiff_t>(std::ssize(due_), reviews_per_call);
    std::ranges::nth_element(due_, first, {}, &Due::urgency);
    taken_.clear();
    for (const Due& due : std::span(first, due_.end())) {
        states_[due.place].repricing = false;
        taken_.push_back(books_.account_at(due.place));
    }
    due_.erase(first, due_.end());
    return taken_;
}

void Repricer::narrow_covers() {
    for (const std::uint32_t place : outreached_) {
        limits_.narrow_cover(books_.account_at(place), states_[place]);
    }
    outreached_.clear();
}

void Repricer::on_reviewed(AccountId id, AccountState& state) {
    if (marks_.unswept() > unswept_ordinary && !std::exchange(state.doubted, true)) {
        doubted_.push_back(static_cast<std::uint32_t>(books_.place_of(id)));
    }
}

}  // namespace headroom::ledger
