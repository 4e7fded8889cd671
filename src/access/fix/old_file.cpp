#include "fix/old_file.h"

#include <xxhash.h>

#include <array>
#include <fstream>
#include <utility>

#include "base/system_failure.h"

namespace headroom::fix {
namespace {

constexpr std::size_t record_bytes_max = 4 << 20;

struct Header {
    std::array<char, 8> magic{'H', 'R', 'F', 'I', 'X', 'L', 'O', 'G'};
    // Each has more kinds of record than the one before. 3 has longer tickets too, and batches.
    std::uint32_t version = 4;
    std::uint32_t padding = 0;
    std::uint64_t id = 0;
    // No power cut can tear the file before here. Until version 3 it ended here.
    std::uint64_t committed = 0;
};

struct Prefix {
    std::uint32_t size = 0;
    std::uint32_t checksum = 0;
};

std::uint32_t checksum_of(Bytes record) { return XXH3_64bits(record.data(), record.size()); }

bool take(std::istream& file, void* data, std::size_t size) {
    return bool(file.read(static_cast<char*>(data), static_cast<std::streamsize>(size)));
}

bool take_record(std::istream& file, Buffer& record) {
    Prefix prefix;
    if (!take(file, &prefix, sizeof prefix) || prefix.size > record_bytes_max) return false;
    record.resize(prefix.size);
    return take(file, record.data(), record.size()) && checksum_of(record) == prefix.checksum;
}

// Past damage it looks for the next sound record, as each order that is found can't trade twice.
OldFile read_records(std::istream& file, const Header& header, const RecordVisitor& visit) {
    const auto pass_on = [&](Bytes record) {
        visit(static_cast<Kind>(record.front()), record.subspan(1));
    };
    OldFile state = OldFile::sound;
    Buffer record;
    for (std::uint64_t end = sizeof(Header); end < header.committed;) {
        if (take_record(file, record)) {
            if (!record.empty()) pass_on(record);
            end += sizeof(Prefix) + record.size();
            continue;
        }
        state = OldFile::damaged;
        if (file.bad()) return state;
        file.clear();
        if (file.seekg(static_cast<std::streamoff>(++end)).peek() == EOF) return state;
    }
    for (std::vector<Buffer> batch; header.version >= 3 && take_record(file, record);) {
        if (!record.empty()) {
            batch.push_back(record);
            continue;
        }
        for (const Buffer& each : std::exchange(batch, {})) pass_on(each);
    }
    return state;
}

}  // namespace

Result<OldFile> read_old_file(const std::filesystem::path& path, const RecordVisitor& visit) {
    std::error_code error;
    if (!std::filesystem::exists(path, error)) {
        if (error) return failure("{}: {}", path.string(), error.message());
        return OldFile::absent;
    }
    std::ifstream file(path, std::ios::binary);
    if (!file) return system_failure(path);
    Header header;
    const bool has_header = take(file, &header, sizeof header) && header.magic == Header{}.magic;
    if (has_header && (header.version == 0 || header.version > Header{}.version)) {
        return failure("{}: has format {}, which this release can't read", path.string(),
                       header.version);
    }
    if (!has_header) header = {.committed = UINT64_MAX};
    const OldFile state = read_records(file, header, visit);
    if (file.bad()) return system_failure(path);
    return state;
}

}  // namespace headroom::fix
