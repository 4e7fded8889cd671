#include "fix/mapped_log.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <atomic>
#include <fstream>
#include <random>

#include "base/system_failure.h"
#include "config/files.h"

namespace headroom::fix {
namespace {

constexpr std::size_t growth_bytes = 4 << 20;
// Populating holds a lock that the check thread needs when its heap grows.
constexpr std::size_t populate_bytes = 64 << 10;

struct Header {
    std::array<char, 8> magic{'H', 'R', 'F', 'I', 'X', 'L', 'O', 'G'};
    std::uint32_t version = 3;  // 2 has one kind of record more than 1, and 3 longer tickets.
    std::uint32_t padding = 0;
    std::uint64_t id = 0;  // New each time that the log is rewritten.
    std::uint64_t committed = 0;
};

struct Prefix {
    std::uint32_t size = 0;
    std::uint32_t checksum = 0;
};

std::uint32_t checksum_of(Bytes record) { return XXH3_64bits(record.data(), record.size()); }

// Zero if the kernel won't say.
std::uint64_t this_boot() {
    std::string id;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
    return id.empty() ? 0 : XXH3_64bits(id.data(), id.size());
}

std::filesystem::path draft_of(std::filesystem::path path) { return path += ".new"; }

}  // namespace

struct MappedLog::Witness {
    std::uint64_t boot = 0;  // While the machine stays up, the page cache holds every write.
    std::uint64_t log_id = 0;
    std::uint64_t committed = 0;
};

Result<bool> MappedLog::read(const LogPaths& paths, const std::function<void(Bytes)>& visit) {
    const std::filesystem::path& path = paths.log;
    std::ifstream file(path, std::ios::binary);
    if (!file) return system_failure(path);
    const auto take = [&](void* data, std::size_t size) {
        return bool(file.read(static_cast<char*>(data), static_cast<std::streamsize>(size)));
    };
    Header header;
    if (!take(&header, sizeof header) || header.magic != Header{}.magic) return false;
    if (header.version == 0 || header.version > Header{}.version) {
        return failure("{}: has format {}, which this release can't read", path.string(),
                       header.version);
    }
    Buffer record;
    for (std::size_t at = sizeof header; at < header.committed;) {
        Prefix prefix;
        if (!take(&prefix, sizeof prefix) || prefix.size > growth_bytes) return false;
        record.resize(prefix.size);
        if (!take(record.data(), record.size())) return false;
        if (checksum_of(record) != prefix.checksum) return false;
        visit(record);
        at += sizeof prefix + record.size();
    }
    Witness witness;
    std::ifstream(paths.witness, std::ios::binary)
        .read(reinterpret_cast<char*>(&witness), sizeof witness);
    return witness.boot != 0 && witness.boot == this_boot() && witness.log_id == header.id &&
           witness.committed <= header.committed;
}

Result<std::unique_ptr<MappedLog>> MappedLog::create(const LogPaths& paths) {
    const std::filesystem::path& path = paths.log;
    Descriptor file(::open(draft_of(path).c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
    if (!file) return system_failure(draft_of(path));
    std::unique_ptr<MappedLog> log(new MappedLog(path, std::move(file)));
    if (!log->finish_growing()) return system_failure(draft_of(path));
    std::random_device random;
    new (log->bytes()) Header{.id = std::uint64_t{random()} << 32 | random()};
    log->size_ = sizeof(Header);

    const Descriptor witness(::open(paths.witness.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    if (!witness) return system_failure(paths.witness);
    errno = posix_fallocate(witness.get(), 0, sizeof(Witness));
    if (errno != 0) return system_failure(paths.witness);
    log->witness_ = Mapping(witness, sizeof(Witness));
    if (!log->witness_) return system_failure(paths.witness);
    return log;
}

MappedLog::~MappedLog() {
    if (growing_.valid()) growing_.wait();
    ::fdatasync(file_.get());
}

Result<> MappedLog::install() {
    if (!commit()) return failure("{}: the disk is full", path_.string());
    if (::fsync(file_.get()) != 0 || ::rename(draft_of(path_).c_str(), path_.c_str()) != 0) {
        return system_failure(path_);
    }
    *witness_.as<Witness>() = {this_boot(), mapping_.as<Header>()->id, size_};
    return config::sync_path(path_.parent_path());
}

// The first write to a page of a file costs more than a whole order, so another thread does that
// ahead of need. It reserves the blocks first, so a full disk is an error and not a signal later.
bool MappedLog::begin_growing() {
    if (!mapping_.grow(file_, capacity_ + growth_bytes)) return false;
    growing_ =
        std::async(std::launch::async, [file = file_.get(), start = capacity_, bytes = bytes()] {
            const int error = posix_fallocate(file, static_cast<off_t>(start), growth_bytes);
            // Most sessions are idle and never leave their first part.
            if (error != 0 || start == 0) return error;
            for (std::size_t at = start; at < start + growth_bytes; at += populate_bytes) {
                ::madvise(bytes + at, populate_bytes, MADV_POPULATE_WRITE);
            }
            return 0;
        });
    return true;
}

bool MappedLog::finish_growing() {
    if (!growing_.valid() && !begin_growing()) return false;
    errno = growing_.get();
    if (errno == 0) capacity_ = mapping_.bytes().size();
    return errno == 0;
}

std::size_t MappedLog::append(Bytes record) {
    const std::size_t end = size_ + sizeof(Prefix) + record.size();
    while (!broken_ && end > capacity_) broken_ = !finish_growing();
    // If this fails, finish_growing() tries again.
    if (!broken_ && !growing_.valid() && end + growth_bytes / 2 > capacity_) begin_growing();
    if (broken_) return 0;
    const Prefix prefix{static_cast<std::uint32_t>(record.size()), checksum_of(record)};
    std::memcpy(bytes() + size_, &prefix, sizeof prefix);
    std::memcpy(bytes() + size_ + sizeof prefix, record.data(), record.size());
    return std::exchange(size_, end);
}

Bytes MappedLog::at(std::size_t place) const {
    if (place == 0) return {};
    Prefix prefix;
    std::memcpy(&prefix, bytes() + place, sizeof prefix);
    return {bytes() + place + sizeof prefix, prefix.size};
}

bool MappedLog::commit() {
    if (broken_) return false;
    auto* header = mapping_.as<Header>();
    auto* witness = witness_.as<Witness>();
    std::atomic_ref(header->committed).store(size_, std::memory_order_release);
    // Until install(), the witness speaks for the old file.
    if (witness->log_id == header->id) {
        std::atomic_ref(witness->committed).store(size_, std::memory_order_release);
    }
    return true;
}

}  // namespace headroom::fix
