#include "audit/tape.h"

#include "audit/findings.h"
#include "audit/partition.h"
#include "audit/search.h"

namespace headroom::audit {

namespace {

constexpr std::size_t block_points = 32;

void widen(std::pair<Price, Price>& range, std::pair<Price, Price> more) {
    range = {std::min(range.first, more.first), std::max(range.second, more.second)};
}

}  // namespace

Track::Track(std::vector<Point> points)
    : points_(std::move(points)), lowest_(points_.front().price), highest_(lowest_) {
    const auto earlier = [](const Point& a, const Point& b) { return a.time_ns < b.time_ns; };
    if (!std::is_sorted(points_.begin(), points_.end(), earlier)) {
        std::stable_sort(points_.begin(), points_.end(), earlier);
    }
    for (std::size_t i = 0; i < points_.size(); ++i) {
        const Point& point = points_[i];
        if (i % block_points == 0) blocks_.emplace_back(point.price, point.price);
        widen(blocks_.back(), {point.price, point.price});
        lowest_ = std::min(lowest_, point.price);
        highest_ = std::max(highest_, point.price);
    }
}

std::size_t Track::find(std::int64_t time_ns, std::size_t hint) const {
    return partition_near(points_, hint,
                          [&](const Point& point) { return point.time_ns <= time_ns; }) -
           1;
}

std::int64_t Track::next_tick_ns(std::int64_t after_ns, std::size_t hint) const {
    const std::size_t next = find(after_ns, hint) + 1;
    return next < points_.size() ? points_[next].time_ns : never;
}

std::pair<Price, Price> Track::range(std::int64_t from_ns, std::int64_t to_ns,
                                     std::size_t& hint) const {
    std::size_t i = hint = find(from_ns, hint);
    const std::size_t end = find(to_ns, i) + 1;
    std::pair range{points_[i].price, points_[i].price};
    while (i < end) {
        const bool is_whole = i % block_points == 0 && i + block_points <= end;
        widen(range,
              is_whole ? blocks_[i / block_points] : std::pair{points_[i].price, points_[i].price});
        i += is_whole ? block_points : 1;
    }
    return range;
}

std::int64_t Track::first_past(Price base, double threshold, std::int64_t from_ns,
                               std::int64_t to_ns) const {
    const auto is_past = [&](Price price) { return has_moved(base, price, threshold); };
    if (!is_past(lowest_) && !is_past(highest_)) return never;
    for (std::size_t i = find(from_ns, 0); i < points_.size() && points_[i].time_ns < to_ns; ++i) {
        if (is_past(points_[i].price)) return std::max(from_ns, points_[i].time_ns);
    }
    return never;
}

Tape read_tape(const history::History& history, const Clocks& clocks, unsigned threads) {
    using history::TickRecord;
    const auto& instruments = history.setup.instruments;
    const Partition<TickRecord> ticks(sources_of<TickRecord>(history, clocks), instruments.size(),
                                      threads,
                                      [](const TickRecord& tick) { return raw(tick.underlying); });
    Tape tape(instruments.size());
    in_parallel(threads, tape.size(), [&](std::size_t id, unsigned) {
        std::vector<Track::Point> points;
        points.reserve(ticks.count(id) + 1);
        points.push_back({-never, instruments[id].contract.opening_price});
        ticks.each(id, [&](const TickRecord& tick, std::size_t source) {
            points.push_back({tick.time_ns + ticks.sources()[source].offset_ns, tick.price});
        });
        tape[id] = Track(std::move(points));
    });
    return tape;
}

}  // namespace headroom::audit
