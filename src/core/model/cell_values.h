// What one lot of an instrument is worth in each cell, at any price of its underlying.
//
// Pricing an option in every cell takes a third of a microsecond, and a ledger asks again at every
// tick. But the value is convex in the price, so near a price it lies over a tangent and under a
// chord.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>

#include "base/prefetch.h"
#include "model/losses.h"

namespace headroom::model {

class CellValues {
public:
    // Sets `values` to no more than `lots` (negative if short) are worth in each ordinary cell.
    void at_least(InstrumentId id, const Contract& contract, Price underlying_price, double lots,
                  CellLosses& values);
    void prefetch(InstrumentId option) const {
        if (const auto found = options_.find(option); found != options_.end())
            prefetch_whole(*found->second);
    }

private:
    struct Lines {
        Price centre;
        double volatility = 0;
        ByCell values{};  // At the centre.
        ByCell tangents{};
        ByCell chords_down{};
        ByCell chords_up{};
    };

    const Lines& lines_near(InstrumentId id, const Contract& contract, Price underlying_price);

    boost::unordered_flat_map<InstrumentId, std::unique_ptr<Lines>> options_;
};

// The same exactly, with nothing kept.
void value_by_cell(const Contract& contract, Price underlying_price, double lots,
                   CellLosses& values);

}  // namespace headroom::model
