// The checksummed frame around everything that this module puts on a disk.
//
//   0         8      10       11    12    16       24     32     40     48
//   | checksum | "HJ" | version | kind | size | journal | epoch | index | saved | payload ...
//
// The checksum is XXH3 of all that follows it, seeded with the record's offset in its file, so a
// record that has strayed, or that is quoted inside another, does not pass. The first 16 bytes keep
// their meaning in every version. In kinds 4, 7, 9 and 10, `saved` is the id of the cluster, or
// zero.
#pragma once

#include "journal/quorum.h"

namespace headroom::journal {

inline constexpr std::uint8_t format_version = 1;

enum class RecordKind : std::uint8_t {
    entry = 1,
    state = 2,       // A CopyState, which replaces all earlier ones.
    summary = 3,     // A SegmentSummary, first in its file.
    checkpoint = 4,  // A state machine's bytes as of `index`, alone in its file.
    // In the archive's packs.
    block_marks = 5,
    block_entries = 6,
    pack_contents = 7,
    holdings = 8,     // A Holdings, which replaces the journal's earlier ones.
    seen = 9,         // A saved entry that a ledger knows of, alone in its file.
    kept_kills = 10,  // Those that a ledger keeps until they can be saved, alone in their file.
    chapter = 11,     // A part of an archiver's index, alone in its file.
    expired = 12,     // How far an archiver has deleted each journal, alone in its file.
};

struct RecordHeader {
    std::uint64_t checksum = 0;
    std::array<char, 2> magic{'H', 'J'};
    std::uint8_t version = format_version;
    RecordKind kind{};
    std::uint32_t size = 0;
    JournalId journal{};
    Epoch epoch = 0;
    Index index = 0;
    Index saved = 0;
};
static_assert(sizeof(RecordHeader) == 48);

struct Record {
    RecordHeader header;
    Bytes payload;
    std::size_t offset = 0;

    [[nodiscard]] std::size_t size() const { return sizeof header + payload.size(); }
};

// Adds a record to the end of a file's contents. It fills in the size and the checksum.
void put_record(Buffer& file, RecordHeader header, Bytes payload);
// Fills in those two, for a header at `offset` whose payload runs to the end of the file.
void close_record(Buffer& file, std::size_t offset);

// The payload of a holdings record has three numbers, unless there are more copies.
Buffer encode_holdings(const Holdings& holdings);
std::optional<Holdings> decode_holdings(Bytes payload);

// The record, of any version, at the front of `bytes`, which were read from `offset`.
std::optional<Record> parse_record(Bytes bytes, std::size_t offset);

// The same, if it is this entry.
std::optional<Record> parse_entry(Bytes bytes, std::size_t offset, JournalId journal, Stamp stamp);

// The first sound record at or after `offset`, so that damage costs only what it touches.
std::optional<Record> find_record(Bytes file, std::size_t offset);

}  // namespace headroom::journal
