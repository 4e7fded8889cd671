// A price shock, as a factor on the calm prices of the underlyings that it hits.
#pragma once

#include <vector>

#include "workload/recipe.h"

namespace headroom::workload {

class Shock {
public:
    enum class Reach : std::uint8_t { market, sector, name };

    // A recipe without a shock gives one that moves nothing.
    explicit Shock(const Recipe& recipe);

    [[nodiscard]] Reach reach() const { return reach_; }
    [[nodiscard]] double factor(std::int64_t time_us) const;
    [[nodiscard]] bool halted(std::int64_t time_us) const {
        return time_us >= halt_from_us_ && time_us < halt_until_us_;
    }
    // When every underlying that it hits ticks, however quiet that one usually is. Ascending.
    [[nodiscard]] std::vector<std::int64_t> sweeps_us() const;

private:
    struct Knot {
        std::int64_t time_us;
        double factor;
    };

    Reach reach_ = Reach::market;
    std::vector<Knot> knots_;  // The factor is linear between them, and level outside.
    std::int64_t halt_from_us_ = 0;
    std::int64_t halt_until_us_ = 0;
};

}  // namespace headroom::workload
