// The price of every underlying and the volatility of every option at every instant, as the feed
// sent it.
#pragma once

#include <memory>

#include "audit/clocks.h"

namespace headroom::audit {

// True if the price is over `threshold`, a fraction, from `base`.
inline bool has_moved(Price base, Price price, double threshold) {
    return std::abs(to_double(price) - to_double(base)) > threshold * std::abs(to_double(base));
}

inline void widen(std::pair<Price, Price>& range, std::pair<Price, Price> more) {
    range = {std::min(range.first, more.first), std::max(range.second, more.second)};
}

class Track {
public:
    struct Point {
        std::int64_t time_ns = 0;
        Price price;
    };

    Track() = default;
    // The first point is the opening price, from before all time.
    // A print is a stray if it jumps by over the fraction `stray_jump`, and the price is back
    // within reaction_allowed_ns.
    explicit Track(std::vector<Point> points, double stray_jump = INFINITY);

    [[nodiscard]] bool has_ticks() const { return points_.size() > 1; }
    // The same without its strays.
    [[nodiscard]] const Track& steady() const { return steady_ ? *steady_ : *this; }
    [[nodiscard]] bool has_stray(std::int64_t from_ns, std::int64_t to_ns, std::size_t hint) const {
        return steady_ && range(from_ns, to_ns, hint) != steady_->range(from_ns, to_ns, hint);
    }

    // `hint` is where the last search on this track ended. Any value is safe.
    [[nodiscard]] Price at(std::int64_t time_ns, std::size_t& hint) const {
        return points_[hint = find(time_ns, hint)].price;
    }
    [[nodiscard]] std::int64_t next_tick_ns(std::int64_t after_ns, std::size_t hint) const;
    // The lowest and the highest price in force during the interval.
    [[nodiscard]] std::pair<Price, Price> range(std::int64_t from_ns, std::int64_t to_ns,
                                                std::size_t& hint) const;
    // That range for a node which is not told of moves within the fraction `step`.
    [[nodiscard]] std::pair<Price, Price> range_told(std::int64_t from_ns, std::int64_t to_ns,
                                                     double step, std::size_t& hint) const;
    // The first instant of the interval with the price over `threshold` from `base`, or `never`.
    [[nodiscard]] std::int64_t first_past(Price base, double threshold, std::int64_t from_ns,
                                          std::int64_t to_ns) const;

private:
    [[nodiscard]] std::size_t find(std::int64_t time_ns, std::size_t hint) const;

    std::vector<Point> points_;
    std::vector<std::pair<Price, Price>> blocks_;  // The range of each so many points.
    Price lowest_;
    Price highest_;
    std::unique_ptr<Track> steady_;
};

// By instrument id. An option's track is of its volatility.
using Tape = std::vector<Track>;

Tape read_tape(const history::History& history, const Clocks& clocks, unsigned threads);

}  // namespace headroom::audit
