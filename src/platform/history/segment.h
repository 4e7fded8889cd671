// One log's bytes, on the heap or in a mapped file.
//
//   | Header, 64 bytes | record | record | ... | room to grow |
//
// The count in the header rises only after the record is whole. A file is a shared mapping, so a
// process killed at any instruction leaves a valid one.
#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "base/mapping.h"
#include "base/result.h"
#include "history/clock_id.h"
#include "history/records.h"

namespace headroom::history {

inline constexpr std::uint16_t format_version = 1;

struct Header {
    std::array<char, 8> magic{'H', 'R', 'H', 'I', 'S', 'T', '\r', '\n'};
    std::uint16_t version = format_version;
    std::uint16_t record_bytes = 0;
    RecordType type{};
    NodeId node;
    ClockId clock;
    std::uint64_t writer = 0;  // Pairs a log of orders with its log of marks.
    std::uint64_t count = 0;
    std::uint64_t omitted = 0;  // Records that were left out when the history was cut down.
};
static_assert(sizeof(Header) == 64);

class Segment {
public:
    // On the heap.
    Segment(const Header& header, std::size_t capacity);
    // In a new file, with the pages for `capacity` records touched. Throws std::system_error.
    Segment(const Header& header, std::size_t capacity, const std::filesystem::path& file);
    // Maps a file, or inflates one that ends in .zst.
    static Result<std::shared_ptr<Segment>> read(const std::filesystem::path& file);
    ~Segment();
    Segment(const Segment&) = delete;
    Segment& operator=(const Segment&) = delete;

    [[nodiscard]] const Header& header() const { return *header_; }
    [[nodiscard]] Bytes bytes() const;  // The header and the whole records.

    template <class Record>
    [[nodiscard]] std::span<const Record> records() const {
        return {reinterpret_cast<const Record*>(header_ + 1), count()};
    }

    // No system call while within the capacity. Past it the segment grows.
    template <class Record>
    void append(const Record& record) {
        const std::uint64_t position = header_->count;
        if (position == capacity_) [[unlikely]] {
            grow(position + 1);
        }
        reinterpret_cast<Record*>(header_ + 1)[position] = record;
        std::atomic_ref(header_->count).store(position + 1, std::memory_order_release);
    }
    void append_bytes(Bytes records);
    void note_omitted(std::uint64_t records) { header_->omitted += records; }

private:
    Segment() = default;
    void grow(std::size_t capacity_min);
    void reserve(std::size_t capacity);
    // A file that is still being written may have outgrown this mapping of it.
    [[nodiscard]] std::size_t count() const {
        return std::min<std::size_t>(header_->count, capacity_);
    }

    Header* header_ = nullptr;
    std::size_t capacity_ = 0;
    Mapping mapping_;  // Empty on the heap.
    Descriptor file_;  // Open only for writing.
};

}  // namespace headroom::history
