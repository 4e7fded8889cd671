// Which prices and volatilities may be bad prints, and what an account seems to have gained by
// them.
//
// Each instrument has the last tick that had lasted, and a tick far from that is in doubt. Nothing
// here is journalled: a new leader begins with the contracts' own figures. That may doubt an old
// move, but a gain is in doubt only if the account's own run or fills are from before the move.
// See journal/volatilities-and-bad-prints.md.
#pragma once

#include "ledger/prices/basis.h"

namespace headroom::ledger {

// `ticks` are by index.
class Beliefs {
public:
    void add(InstrumentId id, const Contract& contract);
    // Looks at the next few instruments. A price that is stale doesn't last.
    void age(Instant now, Duration wait, const Reference& reference, std::span<const Price> ticks,
             bool are_fresh);
    // An underlying's options are confirmed with it.
    void confirm(InstrumentId id, const Reference& reference, std::span<const Price> ticks);

    [[nodiscard]] bool doubts(InstrumentId id, Price tick) const {
        return !bands_[index_of(id)].has(to_double(tick));
    }

    // Neither is below zero.
    [[nodiscard]] double gain_on_run(const Basis& basis, std::span<const Price> ticks) const;
    [[nodiscard]] double gain_on_fills(const Basis& basis, std::span<const Price> ticks) const;

    struct Worth {
        double equity = 0;  // Without the gain.
        double gain = 0;
    };
    // In place of those two, for an account whose last run, if it has had one, no longer counts.
    [[nodiscard]] Worth worth_anew(const Basis& basis, std::span<const Price> ticks) const;

private:
    struct Band {
        float centre = 0;
        float reach = 0;

        // So many times as far as the widest scenarios go.
        [[nodiscard]] static Band around(const Contract& contract, double centre, double ranges);
        [[nodiscard]] bool has(double value) const { return std::abs(value - centre) <= reach; }
    };
    // Where a price has been of late.
    struct Stay {
        Band band;
        Instant since = Instant::max();
    };
    // What one holding is valued by.
    struct Quote {
        Contract contract;
        Price price;

        [[nodiscard]] double lot_value() const;
        [[nodiscard]] bool is_near(const Quote& other, const Reference& reference) const;
    };

    [[nodiscard]] static Quote quote_of(InstrumentId id, const Contract& contract,
                                        std::span<const Price> ticks);
    [[nodiscard]] Quote believed(InstrumentId id, Quote quote) const;
    [[nodiscard]] bool doubts_any(InstrumentId id, const Contract& contract,
                                  std::span<const Price> ticks) const;

    std::vector<Band> bands_;  // These two are by index.
    std::vector<Stay> stays_;
    std::size_t next_ = 0;
    Instant age_at_;
};

}  // namespace headroom::ledger
