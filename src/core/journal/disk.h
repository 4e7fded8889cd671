// One node's folder of files, worked on in the background.
//
// A node starts a job, keeps the handle, and looks at it in on_tick, which its host calls after
// any job has finished. Dropping the handle does not cancel the job.
#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "base/wire.h"

namespace headroom::journal {

inline constexpr std::size_t block_bytes = 4096;
// The most that goes to a disk in one operation. It serves its queue in order, so one large write
// would hold up the urgent lane's small ones. And staging all of a backlog would take fresh memory,
// whose first touch can be slower than a disk.
inline constexpr std::size_t piece_bytes = 256 << 10;

// Jobs in one lane run in order. Lanes don't wait for each other.
enum class Lane : std::uint8_t { urgent, bulk, reads, background };
inline constexpr std::size_t lane_count = 4;

// A change is durable, with the file's name, once its job has finished without an error.
enum class DiskAction : std::uint8_t {
    write,      // Puts `data` at `offset`, both in whole blocks. Creates the file if need be.
    reserve,    // Creates a file of `size` zeros, so that writes into it sync faster.
    replace,    // Makes `data` the whole file. A power cut leaves the old file or the new one.
    remove,     // A missing file is no error.
    read,       // Fills `data` with `size` bytes from `offset`, or fewer if the file ends.
    gather,     // Fills `data` with the bytes of all `ranges`, with zeros for any past the end.
    list,       // Fills `files`, sorted by name.
    replenish,  // Makes the reserve whole, if the disk has room again.
};

// A keeper's disk holds some room back, on which writes draw once the rest is full.
enum class Room : std::uint8_t { ample, on_reserve, reserve_half_spent };

struct Range {
    std::uint32_t offset = 0;
    std::uint32_t size = 0;
};

struct DiskRequest {
    Lane lane = Lane::background;
    DiskAction action = DiskAction::list;
    std::string file;
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
    Buffer data;
    std::vector<Range> ranges;  // In ascending order.
    bool shuns_cache = false;   // A read is to test the disk, and not the system's memory of it.
};

struct FileInfo {
    std::string name;
    std::uint64_t size = 0;
};

// All else belongs to the disk until done(), but the `data` of a change may be read meanwhile.
struct DiskJob : DiskRequest {
    explicit DiskJob(DiskRequest request) : DiskRequest(std::move(request)) {}
    [[nodiscard]] bool done() const { return finished.load(std::memory_order_acquire); }
    [[nodiscard]] bool worth_repeating() const { return !error.empty() && !absent; }

    std::vector<FileInfo> files;
    std::string error;  // Empty on success. A failed write may have left any part of its data.
    // A read failed as there is no such file. Any other error may pass, and says nothing of it.
    bool absent = false;
    std::atomic<bool> finished{false};
};
using Job = std::shared_ptr<DiskJob>;

// The cluster that a folder belongs to.
struct Owner {
    std::uint64_t cluster = 0;
    // A release that named no cluster in its files may have run on this machine.
    bool predates_ids = true;
};
// It holds the id, in 16 hexadecimal digits.
inline constexpr std::string_view owner_file = "cluster-id";

class Disk {
public:
    virtual ~Disk() = default;
    // Never blocks.
    virtual Job start(DiskRequest request) = 0;
    [[nodiscard]] virtual Room room() const { return Room::ample; }
    [[nodiscard]] virtual Owner owner() const { return {}; }
    [[nodiscard]] std::uint64_t cluster() const { return owner().cluster; }
    // Whether a file that names this cluster, or with zero none, may be used here.
    [[nodiscard]] bool owns(std::uint64_t named) const { return named == 0 || named == cluster(); }
};

}  // namespace headroom::journal
