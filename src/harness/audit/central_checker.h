// One central checker, which sees every order and applies the two tests to its own approvals.
//
// Its fills follow the orders' scripts. A completed run holds the cluster's fills, so it takes
// those out of this checker's: the run's portfolio and the rest are then what this checker has
// traded.
#pragma once

#include <queue>

#include "audit/room.h"

namespace headroom::audit {

class CentralChecker {
public:
    struct Answer {
        bool had_room = false;
        bool is_approved = false;
    };

    // It learns of each order's end `delay_ns` late.
    CentralChecker(const Evidence& evidence, std::int64_t delay_ns)
        : evidence_(evidence), delay_ns_(delay_ns), use_(evidence) {}

    Answer check(Room& room, std::int64_t time_ns, const history::OrderRecord& order,
                 const Lot& lot);
    // The caller adds surprises, and takes out the fills that runs absorb.
    [[nodiscard]] Use& use() { return use_; }

private:
    struct Ending {
        std::int64_t time_ns = 0;
        Lot order;
        std::int32_t filled = 0;
        bool is_market = false;

        bool operator>(const Ending& other) const { return time_ns > other.time_ns; }
    };

    [[nodiscard]] Lot fill_of(const Ending& ending) const;
    void end(std::int64_t time_ns, const Ending& ending);
    void learn(std::int64_t time_ns);
    [[nodiscard]] bool fits_if_told(Room& room, std::int64_t time_ns, const Swap& swap);

    const Evidence& evidence_;
    std::int64_t delay_ns_;
    Use use_;
    std::priority_queue<Ending, std::vector<Ending>, std::greater<>> open_;
    std::deque<Ending> on_their_way_;
};

}  // namespace headroom::audit
