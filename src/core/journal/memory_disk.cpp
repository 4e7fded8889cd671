#include "journal/memory_disk.h"

#include "base/invariant.h"

namespace headroom::journal {

namespace {

constexpr std::size_t sector_bytes = 512;

void copy_out(Bytes written, std::uint64_t offset, std::uint64_t size, Buffer& out) {
    const std::size_t end = out.size() + size;
    if (offset < written.size()) {
        wire::put_bytes(out, &written[offset], std::min(size, written.size() - offset));
    }
    out.resize(end);
}

// A sync on ext4 commits the file system's own journal too.
std::int64_t operations_in(const DiskRequest& request) {
    constexpr std::int64_t sync_operations = 8;
    const bool reads = request.action >= DiskAction::read;
    const bool syncs_folder = !reads && request.action != DiskAction::write;
    const std::uint64_t bytes = reads ? request.size : request.data.size();
    return static_cast<std::int64_t>(
               std::max<std::uint64_t>(1, (bytes + piece_bytes - 1) / piece_bytes)) +
           (reads ? 0 : sync_operations) + (syncs_folder ? sync_operations : 0);
}

}  // namespace

Job MemoryDisk::start(DiskRequest request) {
    if (request.action == DiskAction::write) {
        INVARIANT(request.offset % block_bytes == 0);
        INVARIANT(request.data.size() % block_bytes == 0);
    }
    auto& lane = lanes_.at(raw(request.lane));
    Instant begins = lane.empty() ? now_ : std::max(now_, lane.back().due);
    if (operations_per_s_ != 0) {
        begins = idle_at_ =
            std::max(begins, idle_at_) + operations_in(request) * Duration(1s) / operations_per_s_;
    }
    const Duration extra(random_() % (latency_.count() + 1));
    lane.push_back({std::make_shared<DiskJob>(std::move(request)), begins + latency_ + extra});
    return lane.back().job;
}

void MemoryDisk::share_with_neighbour(std::uint32_t operations) {
    INVARIANT(operations_per_s_ != 0);
    idle_at_ = std::max(now_, idle_at_) + operations * Duration(1s) / operations_per_s_;
}

void MemoryDisk::restore_speed() {
    latency_ = usual_latency;
    operations_per_s_ = 0;
    idle_at_ = now_;
    for (auto& lane : lanes_) {
        Instant due = now_;
        for (Queued& queued : lane) queued.due = std::min(queued.due, due += latency_);
    }
}

bool MemoryDisk::advance(Instant now) {
    now_ = now;
    bool finished = false;
    for (auto& lane : lanes_) {
        for (; !lane.empty() && lane.front().due <= now; lane.pop_front()) {
            perform(*lane.front().job);
            lane.front().job->finished = finished = true;
        }
    }
    return finished;
}

Instant MemoryDisk::next_due() const {
    Instant due = Instant::max();
    for (const auto& lane : lanes_) {
        if (!lane.empty()) due = std::min(due, lane.front().due);
    }
    return due;
}

void MemoryDisk::power_loss() {
    for (auto& lane : lanes_) {
        if (lane.empty()) continue;
        const auto fate = random_() % 3;
        if (fate == 0) perform(*lane.front().job);
        if (fate == 1) tear(*lane.front().job);
        lane.clear();
    }
}

void MemoryDisk::rollback(Snapshot snapshot) {
    for (auto& lane : lanes_) lane.clear();
    files_ = std::move(snapshot);
}

bool MemoryDisk::corrupt_byte() {
    std::uint64_t total = 0;
    for (const auto& [name, file] : files_) total += file.written.size();
    if (total == 0) return false;
    std::uint64_t position = random_() % total;
    for (auto& [name, file] : files_) {
        if (position < file.written.size()) {
            file.written[position] ^= 1 + random_() % 255;
            break;
        }
        position -= file.written.size();
    }
    return true;
}

void MemoryDisk::perform(DiskJob& job) {
    if (fails_ && fails_(job)) {
        job.error = job.file + ": Input/output error";
        return;
    }
    const bool needs_room = job.action == DiskAction::write ||
                            (job.action == DiskAction::reserve && job.size != 0) ||
                            job.action == DiskAction::replace;
    if (full_ && needs_room) {
        tear(job);
        job.error = job.file + ": No space left on device";
        return;
    }
    switch (job.action) {
        case DiskAction::write:
            return put(job.file, job.offset, job.data);
        case DiskAction::reserve:
            files_[job.file] = {{}, job.size};
            return;
        case DiskAction::replace:
            files_[job.file] = {job.data, job.data.size()};
            return;
        case DiskAction::remove:
            files_.erase(job.file);
            return;
        case DiskAction::list:
            for (const auto& [name, file] : files_) job.files.push_back({name, file.size});
            return;
        case DiskAction::replenish:
            return;
        case DiskAction::read:
        case DiskAction::gather:
            break;
    }
    const auto found = files_.find(job.file);
    if (found == files_.end()) {
        job.error = job.file + ": No such file or directory";
        job.absent = true;
        return;
    }
    const File& file = found->second;
    const std::uint64_t available = file.size - std::min(file.size, job.offset);
    copy_out(file.written, job.offset, std::min(job.size, available), job.data);
    for (const Range range : job.ranges) copy_out(file.written, range.offset, range.size, job.data);
}

void MemoryDisk::tear(const DiskJob& job) {
    if (job.action != DiskAction::write) return;
    for (std::size_t at = 0; at < job.data.size(); at += sector_bytes) {
        if (random_() % 2 == 0) continue;
        put(job.file, job.offset + at, Bytes(job.data).subspan(at, sector_bytes));
    }
}

void MemoryDisk::put(const std::string& name, std::uint64_t offset, Bytes data) {
    File& file = files_[name];
    if (file.written.size() < offset + data.size()) file.written.resize(offset + data.size());
    std::copy(data.begin(), data.end(), file.written.begin() + static_cast<std::ptrdiff_t>(offset));
    file.size = std::max<std::uint64_t>(file.size, file.written.size());
}

}  // namespace headroom::journal
