#include "disk/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <functional>
#include <map>

#include "base/system_failure.h"

namespace headroom::disk {

using journal::DiskAction;
using journal::DiskJob;
using journal::piece_bytes;

namespace {

constexpr mode_t file_mode = 0600;
constexpr std::string_view unfinished_extension = ".unfinished";

bool write_all(int descriptor, Bytes data, std::uint64_t offset) {
    while (!data.empty()) {
        const ssize_t count = pwrite(descriptor, data.data(), data.size(), off_t(offset));
        if (count < 0 && errno == EINTR) continue;
        if (count <= 0) return false;
        data = data.subspan(count);
        offset += count;
    }
    return true;
}

bool write_in_pieces(int descriptor, Bytes data, std::uint64_t offset, const auto& prepare) {
    constexpr unsigned write_and_wait = SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER;
    for (; data.size() > piece_bytes; data = data.subspan(piece_bytes), offset += piece_bytes) {
        if (!write_all(descriptor, prepare(data.first(piece_bytes)), offset)) return false;
        const int flushed = sync_file_range(descriptor, off_t(offset), piece_bytes, write_and_wait);
        if (flushed != 0 && errno != ENOSYS) return false;
    }
    return write_all(descriptor, prepare(data), offset);
}

// What lies past the end of the file is left as it was.
bool read_all(int descriptor, std::span<std::uint8_t> data, std::uint64_t offset) {
    while (!data.empty()) {
        const ssize_t count = pread(descriptor, data.data(), data.size(), off_t(offset));
        if (count < 0 && errno == EINTR) continue;
        if (count <= 0) return count == 0;
        data = data.subspan(count);
        offset += count;
    }
    return true;
}

// Direct writes spare the page cache, but not every file system has them.
Descriptor open_direct(const std::filesystem::path& path) {
    const int flags = O_WRONLY | O_CREAT | O_CLOEXEC;
    Descriptor file(open(path.c_str(), flags | O_DIRECT, file_mode));
    if (!file && errno == EINVAL) return Descriptor(open(path.c_str(), flags, file_mode));
    return file;
}

// Copies the data to a block boundary inside `staging`, as direct writes require.
Bytes aligned_copy(Buffer& staging, Bytes data) {
    staging.resize(std::max(staging.size(), data.size() + journal::block_bytes));
    void* start = staging.data();
    std::size_t room = staging.size();
    std::align(journal::block_bytes, data.size(), start, room);
    std::copy(data.begin(), data.end(), static_cast<std::uint8_t*>(start));
    return {static_cast<std::uint8_t*>(start), data.size()};
}

Result<std::vector<std::filesystem::directory_entry>> entries_of(
    const std::filesystem::path& folder) {
    std::vector<std::filesystem::directory_entry> entries;
    std::error_code error;
    for (std::filesystem::directory_iterator at(folder, error), end; !error && at != end;
         at.increment(error)) {
        entries.push_back(*at);
    }
    if (error) return failure("{}: {}", folder.string(), error.message());
    std::sort(entries.begin(), entries.end());
    return entries;
}

Descriptor open_to_read(const std::filesystem::path& path, DiskJob& job) {
    Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    job.absent = !file && errno == ENOENT;
    return file;
}

bool is_out_of_room() { return errno == ENOSPC || errno == EDQUOT; }

}  // namespace

// Only the last files of each series can have had a write under way, and each sync costs a disk
// flush. Their numbers say which those are; their times would not, after a step of the clock.
Result<> settle(const std::filesystem::path& folder, int folder_descriptor) {
    constexpr int newest_count = 4;
    const auto entries = entries_of(folder);
    if (!entries) return tl::unexpected(entries.error());
    std::map<std::string, int> synced;
    for (auto entry = entries->rbegin(); entry != entries->rend(); ++entry) {
        const std::filesystem::path& path = entry->path();
        if (path.extension() == unfinished_extension) {
            unlink(path.c_str());
            continue;
        }
        std::string series = path.filename();
        std::erase_if(series, [](unsigned char each) { return std::isdigit(each) != 0; });
        std::error_code unknown;
        if (!entry->is_regular_file(unknown) && !unknown) continue;
        if (++synced[series] > newest_count) continue;
        const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
        if (file ? fdatasync(file.get()) != 0 : errno != ENOENT) return system_failure(path);
    }
    if (fsync(folder_descriptor) != 0) return system_failure(folder);
    return {};
}

// The second look is for a mount that came meanwhile, under which the job's outcome is hidden.
Result<> Files::perform(DiskJob& job) {
    if (auto placed = check_place(); !placed) return placed;
    Result<> outcome = act(job);
    if (auto placed = check_place(); !placed) {
        job.absent = false;
        return placed;
    }
    return outcome;
}

Result<> Files::check_place() {
    struct stat locked {};
    struct stat named {};
    if (fstat(folder_descriptor_, &locked) != 0) return system_failure(folder_);
    if (stat(folder_.c_str(), &named) != 0 && errno != ENOENT) return system_failure(folder_);
    if (named.st_dev == locked.st_dev && named.st_ino == locked.st_ino) return {};
    displaced_ = true;
    return failure("{} is no longer the folder that this node opened", folder_.string());
}

Result<> Files::act(DiskJob& job) {
    switch (job.action) {
        case DiskAction::write:
            return write(job);
        case DiskAction::reserve:
            return reserve(job);
        case DiskAction::replace:
            return replace(job);
        case DiskAction::remove:
            return remove(job);
        case DiskAction::read:
            return read(job);
        case DiskAction::gather:
            return gather(job);
        case DiskAction::replenish:
            reserve_.refill();
            return {};
        case DiskAction::list:
            break;
    }
    return list(job);
}

Result<> Files::write(const DiskJob& job) {
    if (job.file != written_name_) {
        written_name_.clear();
        written_ = open_direct(folder_ / job.file);
        if (!written_) return system_failure(folder_ / job.file);
        if (auto synced = sync_folder(); !synced) return synced;
        written_name_ = job.file;
    }
    const auto stage = [&](Bytes piece) { return aligned_copy(staging_, piece); };
    bool has_drawn = false;
    while (!write_in_pieces(written_.get(), job.data, job.offset, stage) ||
           fdatasync(written_.get()) != 0) {
        const bool is_full = is_out_of_room();
        auto error = system_failure(folder_ / job.file);
        if (!is_full || !reserve_.release(job.data.size(), job.lane)) return error;
        has_drawn = true;
    }
    if (has_drawn) reserve_.take_back();
    return {};
}

Result<> Files::reserve(const DiskJob& job) {
    const auto path = folder_ / job.file;
    const Descriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, file_mode));
    if (!file) return system_failure(path);
    if (job.size != 0 && fallocate(file.get(), 0, 0, off_t(job.size)) != 0 && errno != EOPNOTSUPP) {
        return system_failure(path);
    }
    if (fsync(file.get()) != 0) return system_failure(path);
    return sync_folder();
}

Result<> Files::replace(const DiskJob& job) {
    const auto path = folder_ / job.file;
    const auto draft = path.string().append(unfinished_extension);
    for (;;) {
        const Descriptor file(
            open(draft.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, file_mode));
        if (file && write_in_pieces(file.get(), job.data, 0, std::identity{}) &&
            fdatasync(file.get()) == 0 && rename(draft.c_str(), path.c_str()) == 0) {
            return sync_folder();
        }
        const bool may_draw = is_out_of_room() && job.lane == journal::Lane::urgent;
        auto error = system_failure(path);
        unlink(draft.c_str());
        if (!may_draw || !reserve_.release(job.data.size(), job.lane)) return error;
    }
}

Result<> Files::remove(const DiskJob& job) {
    const auto path = folder_ / job.file;
    // An open file keeps its room.
    if (job.file == written_name_) {
        written_name_.clear();
        written_ = {};
    }
    if (unlink(path.c_str()) != 0 && errno != ENOENT) return system_failure(path);
    reserve_.refill();
    return sync_folder();
}

Result<> Files::read(DiskJob& job) {
    const auto path = folder_ / job.file;
    const Descriptor file = open_to_read(path, job);
    const off_t size = file ? lseek(file.get(), 0, SEEK_END) : -1;
    if (size < 0) return system_failure(path);
    job.data.resize(std::min(job.size, size - std::min<std::uint64_t>(size, job.offset)));
    if (job.shuns_cache) {
        posix_fadvise(file.get(), 0, 0, POSIX_FADV_RANDOM);
        posix_fadvise(file.get(), static_cast<off_t>(job.offset), static_cast<off_t>(job.size),
                      POSIX_FADV_DONTNEED);
    }
    if (!read_all(file.get(), job.data, job.offset)) return system_failure(path);
    return {};
}

Result<> Files::gather(DiskJob& job) {
    if (job.ranges.empty()) return {};
    const auto path = folder_ / job.file;
    const Descriptor file = open_to_read(path, job);
    if (!file) return system_failure(path);
    std::size_t total = 0;
    for (const journal::Range range : job.ranges) total += range.size;
    job.data.resize(total);
    // The bytes in between belong to other journals, which are usually read next. This advice
    // doubles the kernel's read-ahead, so that they arrive in a few large reads.
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_SEQUENTIAL);
    std::span<std::uint8_t> rest = job.data;
    for (const journal::Range range : job.ranges) {
        if (!read_all(file.get(), rest.first(range.size), range.offset)) {
            return system_failure(path);
        }
        rest = rest.subspan(range.size);
    }
    return {};
}

Result<> Files::list(DiskJob& job) {
    const auto entries = entries_of(folder_);
    if (!entries) return tl::unexpected(entries.error());
    for (const std::filesystem::path& path : *entries) {
        struct stat status {};
        if (stat(path.c_str(), &status) != 0 && errno != ENOENT) return system_failure(path);
        if (!S_ISREG(status.st_mode) || path.extension() == unfinished_extension) continue;
        job.files.push_back({path.filename(), static_cast<std::uint64_t>(status.st_size)});
    }
    return {};
}

Result<> Files::sync_folder() {
    if (fsync(folder_descriptor_) != 0) return system_failure(folder_);
    return {};
}

}  // namespace headroom::disk
