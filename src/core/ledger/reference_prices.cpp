#include "ledger/reference_prices.h"

#include "model/run.h"

namespace headroom::ledger {
namespace {

// A step takes along whatever would soon need one of its own.
constexpr double taken_along_move = 0.0007;
constexpr Duration step_interval_min = 2ms;
// Two steps within this time are brisk, and a storm if the second moves this part of the market.
constexpr Duration brisk_interval = 50ms;
constexpr std::size_t storm_one_in = 20;
constexpr Duration pace_lasts = 50ms;
// Prices are held while so many names jump in one step, but never for long, nor past every cover.
constexpr double jump_move = 0.0035;
constexpr std::size_t jumps_min = 3;
constexpr Duration hold_after_jumps = 6ms;
constexpr Duration hold_time_max = 120ms;
constexpr double spread_max = 0.075;

}  // namespace

void ReferencePrices::extend(const Reference& reference, std::span<const Price> market,
                             std::vector<ReferencePrice>& moved) {
    const std::size_t count = reference.instruments().size();
    if (prices_.size() == count) return;
    reference_ = reference;
    while (prices_.size() < count) {
        const auto id = static_cast<InstrumentId>(prices_.size());
        const Contract& contract = reference.contract(id);
        prices_.push_back(market[raw(id)]);
        seen_.push_back(market[raw(id)]);
        traits_.push_back({contract.multiplier, model::staleness(contract)});
        staleness_max_ = std::max(staleness_max_, traits_.back().staleness);
        if (contract.is_option()) continue;
        underlyings_.push_back({id, price_group_of(id, contract.sector)});
        moved.push_back({.underlying = id, .price = prices_.back()});
    }
    std::vector<Traits> ranked = traits_;
    const auto middle = ranked.begin() + std::ssize(ranked) / 2;
    std::ranges::nth_element(ranked, middle, {}, &Traits::staleness);
    staleness_median_ = middle->staleness;
}

model::Quote ReferencePrices::quote(InstrumentId id) const {
    Quoted& last = quoted_[id];
    if (model::move_between(last.price, prices_[raw(last.underlying)]) > last.band) {
        const Contract& contract = reference_.contract(id);
        const Price price = prices_[raw(contract.underlying)];
        last = {model::quote_for(contract, price), contract.underlying, price,
                model::quote_band(contract)};
    }
    return last.quote;
}

void ReferencePrices::notice(std::span<const Price> market, std::span<const InstrumentId> changed) {
    due_ = due_ || std::any_of(changed.begin(), changed.end(), [&](InstrumentId id) {
               return raw(id) < prices_.size() &&
                      model::move_between(prices_[raw(id)], market[raw(id)]) >= step_move;
           });
}

bool ReferencePrices::hold(Instant now, std::span<const Price> market) {
    const bool brisk = now - std::exchange(looked_at_, now) < brisk_interval;
    std::size_t jumps = 0;
    double fall = 0;
    double rise = 0;
    held_ = {};
    for (const auto [id, group] : underlyings_) {
        const Price price = market[raw(id)];
        jumps += model::move_between(std::exchange(seen_[raw(id)], price), price) >= jump_move;
        const double move = move_against(Lean::down, prices_[raw(id)], price);
        fall = std::max(fall, -move);
        rise = std::max(rise, move);
        held_.groups |= std::uint64_t{std::abs(move) >= step_move} << group;
    }
    if (brisk && jumps >= jumps_min) jumped_at_ = now;
    const bool starts = lean_ == Lean::none;
    const Lean lean = starts ? (fall > rise ? Lean::down : Lean::up) : lean_;
    held_.largest_move = lean == Lean::down ? fall : rise;
    held_.against = lean == Lean::down ? rise : fall;
    const bool one_way = !starts || held_.against < held_.largest_move / 2;
    const bool holds = one_way && held_.against < lean_against_max / 2 &&
                       held_.largest_move < spread_max && now - jumped_at_ < hold_after_jumps &&
                       now - rebased_at_ < hold_time_max;
    lean_ = holds ? lean : Lean::none;
    return holds;
}

std::optional<ReferencePrices::Step> ReferencePrices::rebase(Instant now,
                                                             std::span<const Price> market,
                                                             std::vector<ReferencePrice>& moved) {
    if (!due_ || now - looked_at_ < step_interval_min) return std::nullopt;
    if (hold(now, market)) return Step{};
    std::size_t count = 0;
    Step step{.against = std::exchange(held_, {}).against};
    for (const auto [id, group] : underlyings_) {
        const double move = model::move_between(prices_[raw(id)], market[raw(id)]);
        if (move < taken_along_move) continue;
        ++count;
        // A move of the whole price is past every bound, so a larger one need not be told apart.
        step.largest_move = std::max(step.largest_move, std::min(move, 1.0));
        step.groups |= std::uint64_t{1} << group;
        prices_[raw(id)] = market[raw(id)];
        moved.push_back({.underlying = id, .price = prices_[raw(id)]});
    }
    odometer_ += step.largest_move;
    if (now - rebased_at_ < brisk_interval) {
        brisk_until_ = now + pace_lasts;
        if (count * storm_one_in > underlyings_.size()) storm_until_ = brisk_until_;
    }
    due_ = false;
    rebased_at_ = now;
    return step;
}

void ReferencePrices::list(std::vector<ReferencePrice>& prices) const {
    for (const Underlying& each : underlyings_) {
        prices.push_back({.underlying = each.id, .price = prices_[raw(each.id)]});
    }
}

}  // namespace headroom::ledger
