// The folder through which a run's processes share their schedules and their progress.
//
//   board      the Board, which the driver and every player map
//   orders-N   gateway N's ScheduledOrders
//   ticks      the feed's ScheduledTicks
//
// All of it outlives a killed player, and none of it outlives the run. Calls throw if a file can't
// be made or mapped.
#pragma once

#include <array>
#include <atomic>
#include <filesystem>
#include <memory>

#include "bench/cores.h"
#include "protocol/settings.h"
#include "workload/schedule.h"

namespace headroom::bench {

using Path = std::filesystem::path;

// A number with one writer, which therefore needs no locked instruction.
class Counter {
public:
    [[nodiscard]] std::uint64_t get() const { return value_.load(std::memory_order_acquire); }
    void set(std::uint64_t value) { value_.store(value, std::memory_order_release); }
    void add() { set(get() + 1); }

private:
    std::atomic<std::uint64_t> value_;
};

// The schedule positions from `first` up to `end` fell due while the gateway was dead or paused.
struct Outage {
    std::uint64_t first;
    std::uint64_t end;
    bool killed;  // Then the checks just before `first` may have begun and never returned.
};

struct Tally {
    std::array<Counter, 3> answers;  // By Verdict.
    Counter late;

    [[nodiscard]] std::uint64_t total() const {
        return answers[0].get() + answers[1].get() + answers[2].get();
    }
};

// One gateway's place on the board.
struct alignas(64) Seat {
    static constexpr std::size_t outages_max = 1024;

    Counter begun;  // Orders before this position were put to a check, or passed over.
    Tally tally;
    Counter ready;     // It has its leases, and its history's pages.
    Counter finished;  // Every order of its schedule is in the history.
    std::int32_t cpu;
    Counter outage_count;
    std::array<Outage, outages_max> outages;
};

// All zeros at first.
struct Board {
    std::atomic<std::int64_t> start_ns;  // Time 0 on CLOCK_BOOTTIME, once it is chosen.
    std::uint64_t orders;                // Of all gateways.
    std::int64_t length_us;
    Waiting waiting;
    std::array<Seat, gateways_max> seats;
};

template <class Row>
struct Mapped {
    std::shared_ptr<void> mapping;
    std::span<const Row> rows;
};

class Stage {
public:
    // Makes the folder and its board if they are missing.
    explicit Stage(Path folder);

    [[nodiscard]] const Path& folder() const { return folder_; }
    [[nodiscard]] Board& board() const { return *board_; }
    [[nodiscard]] Path orders_file(std::uint32_t gateway) const;
    [[nodiscard]] Path ticks_file() const { return folder_ / "ticks"; }

    // Every page is mapped at once, so playing them faults none. A missing file has no rows.
    [[nodiscard]] Mapped<workload::ScheduledOrder> orders(std::uint32_t gateway) const;
    [[nodiscard]] Mapped<workload::ScheduledTick> ticks() const;

private:
    Path folder_;
    std::shared_ptr<void> mapping_;
    Board* board_;
};

}  // namespace headroom::bench
