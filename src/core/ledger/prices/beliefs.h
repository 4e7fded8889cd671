// Which of an account's prices and volatilities may be bad prints, and what they were before.
//
// A new leader may doubt an old move, but a gain is in doubt only if the account's own run or fills
// are from before the move. See journal/volatilities-and-bad-prints.md.
#pragma once

#include "ledger/prices/basis.h"
#include "ledger/prices/slopes.h"
#include "model/lasting.h"

namespace headroom::ledger {

// `ticks` are by index.
class Beliefs {
public:
    using Slot = model::Underlyings::Slot;

    // What one holding is valued by.
    struct Quote {
        Contract contract;
        Price price;

        [[nodiscard]] static Quote of(InstrumentId id, const Contract& contract,
                                      std::span<const Price> ticks);
        [[nodiscard]] double lot_value() const;
        [[nodiscard]] bool is_near(const Quote& other, const Reference& reference) const;
        [[nodiscard]] bool is_at(const Quote& other) const {
            return price == other.price && contract.volatility == other.contract.volatility;
        }
    };

    void add(InstrumentId id, const Contract& contract, Slot slot);
    void on_tick(InstrumentId id, Price tick);
    void on_fill(const Reference& reference, const DropEvent& fill, std::span<const Price> ticks);
    void age(Instant now, Duration wait, const Reference& reference, std::span<const Price> ticks,
             bool are_fresh);
    // An underlying's options are confirmed with it.
    void confirm(InstrumentId id, const Reference& reference, std::span<const Price> ticks);

    [[nodiscard]] bool doubts(InstrumentId id, Price tick) const {
        return figures_[index_of(id)].doubts(to_double(tick));
    }
    // Most names have gone far the way of this move, as in a crash. It is then no lone print.
    [[nodiscard]] bool is_market_wide(double move) const;

    // It has had a fill far from what is believed, so some lots may be from after a jump.
    [[nodiscard]] bool has_traded_far(InstrumentId id) const {
        return watched_[index_of(id)].has_traded_far;
    }

    // These three give `now` with each figure that is in doubt put back: to the run's,
    [[nodiscard]] Quote as_run(const Basis& basis, const Holding& holding, Quote now) const;
    // to where this leader saw it jump from,
    [[nodiscard]] Quote before_jump(InstrumentId id, Quote now) const;
    // and for an account whose last run, if it has had one, no longer counts.
    [[nodiscard]] Quote anew(const Basis& basis, const Holding& holding, const Quote& now) const;

    // In equity. It is not below zero.
    [[nodiscard]] double gain_on_fills(const Basis& basis, std::span<const Price> ticks) const;
    // As Slopes::drift_of(), with no credit for what lone prints have gained.
    [[nodiscard]] Slopes::Drift drift_of(std::span<const Slopes::Block> blocks,
                                         const float* prices) const {
        const Slopes::Drift drift = Slopes::drift_of(blocks, prices);
        const double gain = jumped_ == 0 ? 0 : gain_by_slopes(blocks, prices);
        return {drift.loss + gain, drift.doubt + gain};
    }

private:
    struct Watched {
        std::optional<Slot> slot;  // Of an underlying.
        bool has_ticked = false;
        bool has_jumped = false;  // Ever, in this leader's sight.
        bool has_traded_far = false;
    };

    void follow(std::uint32_t index, Price tick);
    void set_leaning(Slot slot, int ranges);
    [[nodiscard]] bool is_far(InstrumentId id, const Quote& quote) const;
    [[nodiscard]] bool doubts_move(InstrumentId id, const Contract& contract, double from,
                                   double to) const;
    [[nodiscard]] Quote believed(InstrumentId id, Quote quote) const;
    [[nodiscard]] double gain_by_slopes(std::span<const Slopes::Block> blocks,
                                        const float* prices) const;

    model::LastingFigures figures_;
    std::vector<Watched> watched_;  // By index.
    // By slot: the whole scan ranges that a price has gone from its belief, up to two either way.
    std::vector<int> leanings_;
    int ticked_ = 0;  // These four count underlyings.
    int fallen_ = 0;
    int risen_ = 0;
    int jumped_ = 0;
};

}  // namespace headroom::ledger
