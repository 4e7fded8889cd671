// The prices that a shard's covers count from. They follow the market in steps.
#pragma once

#include "model/quote_book.h"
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
        std::uint64_t groups = 0;  // The price groups in which something moved.
    };
    struct Traits {
        double multiplier = 0;
        double staleness = 0;
    };

    // Takes in instruments that it doesn't have yet, and adds their prices to `moved`.
    void extend(const Reference& reference, std::span<const Price> market,
                std::vector<ReferencePrice>& moved);
    void notice(std::span<const Price> market, std::span<const InstrumentId> changed);
    // If something has moved far enough, catches up with the market.
    std::optional<Step> rebase(Instant now, std::span<const Price> market,
                               std::vector<ReferencePrice>& moved);
    void list(std::vector<ReferencePrice>& prices) const;

    [[nodiscard]] std::span<const Price> all() const { return prices_; }
    [[nodiscard]] const model::QuoteBook& quotes() const { return quotes_; }
    [[nodiscard]] const Traits& traits(InstrumentId id) const { return traits_[raw(id)]; }
    [[nodiscard]] double staleness_median() const { return staleness_median_; }
    // The sum of each step's largest move. Between two readings that differ by d, no price has
    // moved by more than exp(d) - 1.
    [[nodiscard]] double odometer() const { return odometer_; }
    [[nodiscard]] Pace pace(Instant now) const {
        if (now < storm_until_) return Pace::storm;
        return now < brisk_until_ ? Pace::brisk : Pace::quiet;
    }

private:
    struct Underlying {
        InstrumentId id{};
        std::uint32_t group = 0;
    };

    std::vector<Price> prices_;
    std::vector<Traits> traits_;
    std::vector<Underlying> underlyings_;
    model::QuoteBook quotes_;
    double staleness_median_ = 0;
    double odometer_ = 0;
    bool due_ = false;
    Instant rebased_at_;
    Instant brisk_until_;
    Instant storm_until_;
};

}  // namespace headroom::ledger
