#include "fix/session_log.h"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <array>
#include <fstream>
#include <random>

#include "base/system_failure.h"
#include "config/files.h"

namespace headroom::fix {
namespace {

constexpr std::size_t record_bytes_max = 4 << 20;

struct Header {
    std::array<char, 8> magic{'H', 'R', 'F', 'I', 'X', 'L', 'O', 'G'};
    // Each has more kinds of record than the one before. 3 has longer tickets too, and batches.
    std::uint32_t version = 4;
    std::uint32_t padding = 0;
    std::uint64_t id = 0;  // New each time that the log is rewritten.
    // No power cut can tear the file before here. Until version 3 it ended here.
    std::uint64_t committed = 0;
};

struct Prefix {
    std::uint32_t size = 0;
    std::uint32_t checksum = 0;
};

struct Witness {
    std::uint64_t boot = 0;
    std::uint64_t log_id = 0;
    std::uint64_t committed = 0;
};

std::uint32_t checksum_of(Bytes record) { return XXH3_64bits(record.data(), record.size()); }

void put_record(Buffer& out, Bytes record) {
    wire::put(out, Prefix{static_cast<std::uint32_t>(record.size()), checksum_of(record)});
    out.insert(out.end(), record.begin(), record.end());
}

// Zero if the kernel won't say.
std::uint64_t this_boot() {
    std::string id;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
    return id.empty() ? 0 : XXH3_64bits(id.data(), id.size());
}

std::filesystem::path draft_of(std::filesystem::path path) { return path += ".new"; }

// Gives an error number.
int write_at(const Descriptor& file, std::uint64_t offset, Bytes bytes) {
    while (!bytes.empty()) {
        const ssize_t count =
            ::pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
        if (count < 0) return errno;
        bytes = bytes.subspan(count);
        offset += count;
    }
    return 0;
}

int write_header(const Descriptor& file, std::uint64_t id, std::uint64_t committed) {
    return write_at(file, 0, wire::encode(Header{.id = id, .committed = committed}));
}

bool take(std::istream& file, void* data, std::size_t size) {
    return bool(file.read(static_cast<char*>(data), static_cast<std::streamsize>(size)));
}

bool take_record(std::istream& file, Buffer& record) {
    Prefix prefix;
    if (!take(file, &prefix, sizeof prefix) || prefix.size > record_bytes_max) return false;
    record.resize(prefix.size);
    return take(file, record.data(), record.size()) && checksum_of(record) == prefix.checksum;
}

struct Reading {
    std::uint64_t end = sizeof(Header);
    bool is_damaged = false;
};

// Past damage it looks for the next sound record, as each order that is found can't trade twice.
Reading read_records(std::istream& file, const Header& header,
                     const std::function<void(Bytes)>& visit) {
    Reading reading;
    Buffer record;
    while (reading.end < header.committed) {
        if (take_record(file, record)) {
            if (!record.empty()) visit(record);
            reading.end += sizeof(Prefix) + record.size();
            continue;
        }
        reading.is_damaged = true;
        if (file.bad()) return reading;
        file.clear();
        if (file.seekg(static_cast<std::streamoff>(++reading.end)).peek() == EOF) return reading;
    }
    for (std::vector<Buffer> batch; header.version >= 3 && take_record(file, record);) {
        if (!record.empty()) {
            batch.push_back(record);
            continue;
        }
        for (const Buffer& each : std::exchange(batch, {})) visit(each);
        reading.end = file.tellg();
    }
    return reading;
}

}  // namespace

Result<SessionLog::State> SessionLog::read(const LogPaths& paths,
                                           const std::function<void(Bytes)>& visit) {
    const std::filesystem::path& path = paths.log;
    std::ifstream file(path, std::ios::binary);
    if (!file) return system_failure(path);
    Header header;
    const bool has_header = take(file, &header, sizeof header) && header.magic == Header{}.magic;
    if (has_header && (header.version == 0 || header.version > Header{}.version)) {
        return failure("{}: has format {}, which this release can't read", path.string(),
                       header.version);
    }
    if (!has_header) header = {.committed = UINT64_MAX};
    const Reading reading = read_records(file, header, visit);
    if (file.bad()) return system_failure(path);
    if (reading.is_damaged) return State::damaged;
    Witness witness;
    std::ifstream(paths.witness, std::ios::binary)
        .read(reinterpret_cast<char*>(&witness), sizeof witness);
    const bool is_confirmed = witness.boot != 0 && witness.boot == this_boot() &&
                              witness.log_id == header.id && witness.committed <= reading.end;
    return is_confirmed ? State::whole : State::unconfirmed;
}

Result<std::unique_ptr<SessionLog>> SessionLog::create(const LogPaths& paths,
                                                       DiskJobRunner runner) {
    const std::filesystem::path& path = paths.log;
    Descriptor file(::open(draft_of(path).c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
    if (!file) return system_failure(draft_of(path));
    std::unique_ptr<SessionLog> log(new SessionLog(path, std::move(file), std::move(runner)));
    std::random_device random;
    log->id_ = std::uint64_t{random()} << 32 | random();
    log->file_bytes_ = sizeof(Header);

    const Descriptor witness(::open(paths.witness.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    if (!witness) return system_failure(paths.witness);
    errno = posix_fallocate(witness.get(), 0, sizeof(Witness));
    if (errno != 0) return system_failure(paths.witness);
    log->witness_ = Mapping(witness, sizeof(Witness));
    if (!log->witness_) return system_failure(paths.witness);
    return log;
}

SessionLog::~SessionLog() {
    if (writing_.valid()) end_batch(writing_.get());
    if (!installed_) ::unlink(draft_of(path_).c_str());  // It may be what has filled the disk.
    if (!installed_ || error_ != 0) return;
    begin_batch(committed_bytes_);
    end_batch(write_batch());
    // Damage to the last batch can then be told from a power cut.
    if (error_ == 0) write_header(file_, id_, file_bytes_);
}

void SessionLog::write_draft() {
    if (error_ == 0) error_ = write_at(file_, file_bytes_, unwritten_);
    file_bytes_ += unwritten_.size();
    unwritten_.clear();
}

Result<> SessionLog::install() {
    write_draft();
    errno = error_ != 0 ? error_ : write_header(file_, id_, file_bytes_);
    if (errno != 0 || ::fsync(file_.get()) != 0 ||
        ::rename(draft_of(path_).c_str(), path_.c_str()) != 0) {
        return system_failure(path_);
    }
    *witness_.as<Witness>() = {this_boot(), id_, file_bytes_};
    installed_ = true;
    synced_ = appended_;
    return config::sync_path(path_.parent_path());
}

void SessionLog::append(Bytes record) {
    appended_ += sizeof(Prefix) + record.size();
    if (error_ == 0) put_record(unwritten_, record);
    if (!installed_ && unwritten_.size() > record_bytes_max) write_draft();
}

SessionLog::Position SessionLog::commit() {
    if (!installed_) return appended_;
    committed_bytes_ = unwritten_.size();
    const auto collect = [this] {
        if (writing_.valid() &&
            writing_.wait_for(std::chrono::seconds(0)) == std::future_status::ready) {
            end_batch(writing_.get());
        }
    };
    collect();
    if (writing_.valid() || unwritten_.empty() || error_ != 0) return appended_;
    begin_batch(unwritten_.size());
    DiskJob job([this] { return write_batch(); });
    writing_ = job.get_future();
    runner_ ? runner_(std::move(job)) : scribe_.run(std::move(job));
    collect();
    return appended_;
}

void SessionLog::begin_batch(std::size_t bytes) {
    batch_.swap(unwritten_);
    batch_.resize(bytes);
    put_record(batch_, {});
    unwritten_.clear();
    committed_bytes_ = 0;
    batch_end_ = appended_;
}

int SessionLog::write_batch() const {
    if (const int error = write_header(file_, id_, file_bytes_)) return error;
    if (const int error = write_at(file_, file_bytes_, batch_)) return error;
    return ::fdatasync(file_.get()) == 0 ? 0 : errno;
}

void SessionLog::end_batch(int error) {
    error_ = error;
    if (error != 0) return;
    file_bytes_ += batch_.size();
    witness_.as<Witness>()->committed = file_bytes_;
    synced_ = batch_end_;
}

}  // namespace headroom::fix
