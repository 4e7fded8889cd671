// How many answers the machine alone makes late: the players' loop, with an empty check, at the
// same time as the real one.
//
// A second set of players on the check cores would make the real answers late, and a second set of
// cores would be taken from the cluster. So one core stands in for each check core in turn, and
// plays all of that core's gateways for a moment, a process each. journal/sharing-cores.md has the
// costs.
#pragma once

#include <sys/types.h>

#include <optional>

#include "base/result.h"
#include "bench/stage.h"

namespace headroom::bench {

class Floor {
public:
    enum class Seating : std::uint8_t {
        in_turns,    // On the plan's floor core.
        everywhere,  // All orders, on the check cores: for when no real check is running.
    };

    explicit Floor(const Stage& stage) : stage_(stage), trial_(stage.folder() / "floor") {}
    ~Floor();
    Floor(const Floor&) = delete;
    Floor& operator=(const Floor&) = delete;

    // Starts the processes for the schedules' first `length`. No other thread may be running.
    Result<> prepare(const CorePlan& plan, Duration length, Seating seating = Seating::in_turns);
    void begin(Instant time_zero) { trial_.board().start_ns = nanos(time_zero); }
    // Waits for the end. Late answers per million, or nothing if no order was played.
    Result<std::optional<double>> finish();

private:
    const Stage& stage_;
    const Stage trial_;
    std::vector<pid_t> children_;
};

// A stretch of the schedule in which the floor's core stands in for one group of gateways.
struct Turn {
    std::int64_t begin_us = 0;
    std::int64_t end_us = 0;
};
using Schedule = std::span<const workload::ScheduledOrder>;
// The turns of each gateway. Gateways that share a core share their turns.
std::vector<std::vector<Turn>> deal_turns(std::span<const int> check_cpu,
                                          std::span<const Schedule> schedules, Duration length);

// Writes the plan's seats and waiting policy on the board.
void seat_players(Board& board, const CorePlan& plan);

}  // namespace headroom::bench
