// How far an underlying may move from a run's price before budgets must answer for the move.
#pragma once

#include <algorithm>

namespace headroom {

// The scan range for which `price_threshold` is stated: an ordinary stock's.
inline constexpr double threshold_scan_range = 0.12;

// As a fraction of the price. One fraction for all would let pass 2% of a stock's margin, but most
// of a rate future's, so it shrinks with the scan range.
constexpr double threshold_for(double price_threshold, double scan_range) {
    return price_threshold * std::min(1.0, scan_range / threshold_scan_range);
}

}  // namespace headroom
