// The price of every underlying at every instant, as the feed sent it.
#pragma once

#include "audit/clocks.h"

namespace headroom::audit {

// True if the price is over `threshold`, a fraction, from `base`.
inline bool has_moved(Price base, Price price, double threshold) {
    return std::abs(to_double(price) - to_double(base)) > threshold * std::abs(to_double(base));
}

class Track {
public:
    struct Point {
        std::int64_t time_ns = 0;
        Price price;
    };

    Track() = default;
    // The first point is the opening price, from before all time.
    explicit Track(std::vector<Point> points);

    // `hint` is where the last search on this track ended. Any value is safe.
    [[nodiscard]] Price at(std::int64_t time_ns, std::size_t& hint) const {
        return points_[hint = find(time_ns, hint)].price;
    }
    [[nodiscard]] std::int64_t next_tick_ns(std::int64_t after_ns, std::size_t hint) const;
    // The lowest and the highest price in force during the interval.
    [[nodiscard]] std::pair<Price, Price> range(std::int64_t from_ns, std::int64_t to_ns,
                                                std::size_t& hint) const;
    // The first instant of the interval with the price over `threshold` from `base`, or `never`.
    [[nodiscard]] std::int64_t first_past(Price base, double threshold, std::int64_t from_ns,
                                          std::int64_t to_ns) const;

private:
    [[nodiscard]] std::size_t find(std::int64_t time_ns, std::size_t hint) const;

    std::vector<Point> points_;
    std::vector<std::pair<Price, Price>> blocks_;  // The range of each so many points.
    Price lowest_;
    Price highest_;
};

// By instrument id. An option's own track is never used.
using Tape = std::vector<Track>;

Tape read_tape(const history::History& history, const Clocks& clocks, unsigned threads);

}  // namespace headroom::audit
