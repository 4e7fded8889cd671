// When the venue is next asked about each ticket that waits for it: after a second, and then at
// ever longer intervals. Nearly every wait ends within its first, so those are only a queue.
#pragma once

#include <deque>
#include <set>

#include "base/split_map.h"
#include "base/units.h"

namespace headroom::broker {

class Waits {
public:
    // Those that begin together fall due by number, unless it is `in_any_order`.
    void begin(Instant now, std::uint64_t ticket, bool in_any_order);
    void make_due(std::uint64_t ticket);
    // False if it had none.
    bool end(std::uint64_t ticket);
    // Zero if none is due.
    std::uint64_t take_due(Instant now);
    // Zero if it has none.
    [[nodiscard]] Duration length_of(std::uint64_t ticket) const;
    [[nodiscard]] std::vector<std::uint64_t> all() const;

private:
    using Due = std::pair<Instant, std::uint64_t>;
    struct Wait {
        Instant until;
        Duration length{};
        Due* queued = nullptr;
    };

    void set(std::uint64_t ticket, Instant until, Duration length);

    SplitMap<Wait> waits_;
    std::deque<Due> queue_;  // One that has ended has no ticket, and is never the first.
    std::set<Due> others_;
};

}  // namespace headroom::broker
