#include "ledger/reference_prices.h"

#include "model/run.h"

namespace headroom::ledger {
namespace {

// A step is taken well before the narrowest cover runs out, and takes along whatever is near one.
constexpr double step_move = 0.002;
constexpr double taken_along_move = 0.0007;
constexpr Duration step_interval_min = 2ms;
// A storm is two steps in quick succession that each move this part of the market.
constexpr std::size_t storm_one_in = 20;
constexpr Duration storm_interval = 50ms;
constexpr Duration storm_lasts = 100ms;

}  // namespace

void ReferencePrices::extend(const Reference& reference, std::span<const Price> market,
                             std::vector<ReferencePrice>& moved) {
    std::vector<InstrumentId> added;
    quotes_.extend(reference, market, added);
    for (const InstrumentId id : added) {
        prices_.push_back(market[raw(id)]);
        if (reference.contract(id).is_option()) continue;
        underlyings_.push_back(id);
        moved.push_back({.underlying = id, .price = prices_.back()});
    }
}

void ReferencePrices::notice(std::span<const Price> market, std::span<const InstrumentId> changed) {
    due_ = due_ || std::any_of(changed.begin(), changed.end(), [&](InstrumentId id) {
               return raw(id) < prices_.size() &&
                      model::move_between(prices_[raw(id)], market[raw(id)]) >= step_move;
           });
}

bool ReferencePrices::rebase(Instant now, std::span<const Price> market,
                             std::vector<ReferencePrice>& moved) {
    if (!due_ || now - rebased_at_ < step_interval_min) return false;
    std::vector<InstrumentId> requoted;
    std::size_t count = 0;
    double largest = 0;
    for (const InstrumentId id : underlyings_) {
        const double move = model::move_between(prices_[raw(id)], market[raw(id)]);
        if (move < taken_along_move) continue;
        ++count;
        largest = std::max(largest, std::min(move, 1.0));
        prices_[raw(id)] = market[raw(id)];
        quotes_.move(id, prices_[raw(id)], requoted);
        moved.push_back({.underlying = id, .price = prices_[raw(id)]});
    }
    odometer_ += largest;
    if (count * storm_one_in > underlyings_.size() && now - rebased_at_ < storm_interval) {
        storm_until_ = now + storm_lasts;
    }
    due_ = false;
    rebased_at_ = now;
    return true;
}

void ReferencePrices::list(std::vector<ReferencePrice>& prices) const {
    for (const InstrumentId id : underlyings_)
        prices.push_back({.underlying = id, .price = prices_[raw(id)]});
}

}  // namespace headroom::ledger
