// The prices that a shard's covers count from. They follow the market in steps.
//
// In a fast fall, a name that trades rarely stands still and then jumps by the whole fall so far.
// Some name is always jumping, so no narrow cover lasts, however closely the prices are followed.
// They are then held where they are, and covers are widened around them until the jumps are over.
// The covers lean the way of the fall meanwhile, or accounts that gain by it would be stopped.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "model/charge.h"
#include "protocol/budget.h"

namespace headroom::ledger {

// A step is taken once some price is this far from its reference, before any cover runs out.
inline constexpr double step_move = 0.002;

enum class Pace : std::uint8_t {
    quiet,  // Steps are rare.
    brisk,
    storm,  // Much of the market moves at every step.
};

class ReferencePrices {
public:
    struct Step {
        double largest_move = 0;
        double against = 0;        // If it ends a hold, the largest move against the lean.
        std::uint64_t groups = 0;  // The price groups in which something moved.

        // The most that is left of a leaning reach, after the step that ends the hold.
        [[nodiscard]] double reach_after_lean() const {
            return std::log((1 + lean_against_max) / (1 + against));
        }
    };
    struct Traits {
        double multiplier = 0;
        double staleness = 0;
    };

    // Takes in instruments that it doesn't have yet, and adds their prices to `moved`.
    void extend(const Reference& reference, std::span<const Price> market,
                std::vector<ReferencePrice>& moved);
    void notice(std::span<const Price> market, std::span<const InstrumentId> changed);
    // If something has moved far enough, catches up with the market. While prices are held, a step
    // moves nothing, and says that the spread is new.
    std::optional<Step> rebase(Instant now, std::span<const Price> market,
                               std::vector<ReferencePrice>& moved);
    void list(std::vector<ReferencePrice>& prices) const;

    [[nodiscard]] std::span<const Price> all() const { return prices_; }
    // Made when first asked for. A shard needs quotes only for what its accounts have traded, and
    // quoting every option of a real market takes longer than a new leader has.
    [[nodiscard]] model::Quote quote(InstrumentId id) const;
    [[nodiscard]] Money unit_charge(InstrumentId id, Side side, Price price) const {
        return model::unit_charge(quote(id).of(side), traits(id).multiplier, side, price);
    }
    [[nodiscard]] double staleness_max() const { return staleness_max_; }
    [[nodiscard]] const Traits& traits(InstrumentId id) const { return traits_[raw(id)]; }
    [[nodiscard]] double staleness_median() const { return staleness_median_; }
    // The sum of each step's largest move. Between two readings that differ by d, no price has
    // moved by more than exp(d) - 1.
    [[nodiscard]] double odometer() const { return odometer_; }
    // While prices are held, how far the market is from them, if any of these groups has moved.
    [[nodiscard]] double spread(std::uint64_t groups) const {
        return (groups & held_.groups) != 0 ? held_.largest_move : 0;
    }
    [[nodiscard]] Lean lean() const { return lean_; }
    [[nodiscard]] Pace pace(Instant now) const {
        if (now < storm_until_) return Pace::storm;
        return now < brisk_until_ ? Pace::brisk : Pace::quiet;
    }

private:
    struct Underlying {
        InstrumentId id{};
        std::uint32_t group = 0;
    };
    struct Quoted {
        model::Quote quote;
        InstrumentId underlying{};
        Price price;
        double band = -1;
    };

    bool hold(Instant now, std::span<const Price> market);

    std::vector<Price> prices_;
    std::vector<Price> seen_;  // The market at the last step.
    std::vector<Traits> traits_;
    std::vector<Underlying> underlyings_;
    Reference reference_;
    mutable boost::unordered_flat_map<InstrumentId, Quoted> quoted_;
    double staleness_max_ = 0;
    double staleness_median_ = 0;
    double odometer_ = 0;
    bool due_ = false;
    Step held_;  // The step that is being put off.
    Lean lean_ = Lean::none;
    Instant looked_at_;
    Instant jumped_at_;
    Instant rebased_at_;
    Instant brisk_until_;
    Instant storm_until_;
};

}  // namespace headroom::ledger
