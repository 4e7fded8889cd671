// Seeded choices. The standard distributions differ between libraries, and a seed must mean the
// same run everywhere, so this is SplitMix64 with plain arithmetic on top.
#pragma once

#include "base/units.h"

namespace headroom::sim {

class Random {
public:
    explicit Random(std::uint64_t seed) : state_(seed) {}

    std::uint64_t next() {
        std::uint64_t bits = state_ += 0x9e3779b97f4a7c15;
        bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
        bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
        return bits ^ bits >> 31;
    }

    // A generator of its own for one part, so that a change there leaves the others' draws alone.
    Random split() { return Random(next()); }

    std::uint32_t below(std::size_t count) { return static_cast<std::uint32_t>(next() % count); }
    double fraction() { return static_cast<double>(next() >> 11) * 0x1p-53; }
    bool chance(double probability) { return fraction() < probability; }
    double between(double low, double high) { return low + (high - low) * fraction(); }
    Duration between(Duration low, Duration high) {
        return low + Duration(static_cast<std::int64_t>((high - low).count() * fraction()));
    }
    // Each order of magnitude is as likely as the next.
    Duration spread(Duration low, Duration high) {
        const double ratio = seconds_in(high) / seconds_in(low);
        return Duration(static_cast<std::int64_t>(low.count() * std::pow(ratio, fraction())));
    }

    template <class List>
    auto& pick(List& list) {
        return list[below(std::size(list))];
    }

private:
    std::uint64_t state_;
};

}  // namespace headroom::sim
