// A Disk in memory, on simulated time, that can be made to fail.
#pragma once

#include <array>
#include <deque>
#include <functional>
#include <map>
#include <random>

#include "base/units.h"
#include "journal/disk.h"

namespace headroom::journal {

// It outlives the nodes that use it. The same seed and calls give the same results.
class MemoryDisk final : public Disk {
public:
    // Only what has been written takes memory, so reserved files are cheap.
    struct File {
        Buffer written;
        std::uint64_t size = 0;
    };
    using Snapshot = std::map<std::string, File>;

    explicit MemoryDisk(std::uint64_t seed = 0) : random_(seed) {}

    // A job takes from `latency` to twice that, counted from the last advance().
    Job start(DiskRequest request) override;
    // Call it before each call into the node. True if a job finished, so that a tick is owed.
    bool advance(Instant now);
    // When advance() next has something to do, or Instant::max().
    [[nodiscard]] Instant next_due() const;

    void set_latency(Duration latency) { latency_ = latency; }
    // As a cloud caps a volume: all lanes share so many operations a second, and a job takes one
    // for each 256 KiB and eight more for each sync, as if all blocks were fresh. Zero lifts the
    // cap.
    void set_operations_per_s(std::uint32_t rate) { operations_per_s_ = rate; }
    // Under the cap, another program queues this many operations ahead of all later jobs.
    void share_with_neighbour(std::uint32_t operations);
    // Ends a cap or a slow spell for the jobs that are already queued too.
    void restore_speed();
    // While it is full, changes that need room fail, and a write may leave a part behind.
    void set_full(bool full) { full_ = full; }
    void set_room(Room room) { room_ = room; }
    [[nodiscard]] Room room() const override { return room_; }
    // Each job for which this is true fails, as in a passing fault, and harms nothing.
    void fail_when(std::function<bool(const DiskRequest&)> fails) { fails_ = std::move(fails); }
    void set_cluster(std::uint64_t cluster, bool predates_ids = true) {
        owner_ = {cluster, predates_ids};
    }
    [[nodiscard]] Owner owner() const override { return owner_; }

    // The next three drop all unfinished jobs, so destroy the node with them.
    // For any crash: each lane's running job is lost, done or torn, sector by sector.
    void power_loss();
    void wipe() { rollback({}); }
    void rollback(Snapshot snapshot);

    [[nodiscard]] Snapshot snapshot() const { return files_; }
    // Changes one random byte of those written. False if there is none.
    bool corrupt_byte();

private:
    struct Queued {
        Job job;
        Instant due;
    };

    static constexpr Duration usual_latency = 200us;

    void perform(DiskJob& job);
    void tear(const DiskJob& job);
    void put(const std::string& name, std::uint64_t offset, Bytes data);

    Snapshot files_;
    std::array<std::deque<Queued>, lane_count> lanes_;
    std::mt19937_64 random_;
    Instant now_;
    Duration latency_ = usual_latency;
    std::uint32_t operations_per_s_ = 0;
    Instant idle_at_;  // Under the cap.
    bool full_ = false;
    Room room_ = Room::ample;
    std::function<bool(const DiskRequest&)> fails_;
    Owner owner_;
};

}  // namespace headroom::journal
