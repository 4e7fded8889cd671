// The scenarios: fixed extremes, then simulated paths of market, sector and name factors.
//
// An underlying's cell in a scenario depends only on its id and sector, never on the portfolio.
// Losses therefore add up scenario by scenario, and margin is sub-additive.
#pragma once

#include <functional>

#include "model/history.h"
#include "model/pricing.h"

namespace headroom::model {

// All underlyings in the same cell, for each cell. Then each of 16 groups of sectors a whole scan
// range down with all others up, and the reverse. Then the paths.
inline constexpr std::size_t sector_groups = 16;
inline constexpr std::size_t extreme_count = cell_count + 2 * sector_groups;
inline constexpr std::size_t scenario_count = extreme_count + path_count;

using Cells = std::array<Cell, scenario_count>;
using ByScenario = std::array<double, scenario_count>;

class Scenarios {
public:
    using SeriesSource = std::function<const Returns&(std::uint32_t series)>;

    // Asks for every common series at once, and for a name's series when it is needed.
    explicit Scenarios(SeriesSource source);

    [[nodiscard]] Cells cells_of(InstrumentId underlying, std::uint32_t sector) const;

private:
    SeriesSource source_;
    Returns market_{};
    Returns volatility_{};
};

}  // namespace headroom::model
