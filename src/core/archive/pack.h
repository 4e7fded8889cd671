// One file of the archive. It is written whole and never changed, so it can be copied at any time.
//
//   | marks | entries | marks | entries | ... | contents | the offset of the contents, 8 bytes |
//
// All but the last are records (journal/record.h). A pair of marks and entries is a block:
// consecutive entries of one journal and one epoch, compressed with zstd. A block of no entries is
// only in the contents, and voids what earlier packs have from there on, after `accept-loss`. Every
// later pack repeats it for each epoch that it voided, as any pack may be lost.
#pragma once

#include <map>

#include "archive/topics.h"
#include "journal/record.h"

namespace headroom::archive {

using journal::Epoch;
using journal::Index;
using journal::JournalId;

struct Block {
    Index first = 0;
    Epoch epoch = 0;
    std::uint32_t count = 0;
    std::uint32_t pack = 0;  // Its place among the archiver's packs. What is stored is ignored.
    std::uint32_t offset = 0;
    std::uint32_t marks_size = 0;
    std::uint32_t entries_size = 0;
    std::uint32_t has_records = 0;  // Not only the empty entries of takeovers.

    [[nodiscard]] Index end() const { return first + count; }
    [[nodiscard]] std::uint32_t entries_offset() const { return offset + marks_size; }
};
static_assert(sizeof(Block) == 40);

// What a pack has of one journal.
struct Share {
    std::vector<Block> blocks;
    std::vector<Mark> marks;
};
using Contents = std::vector<std::pair<JournalId, Share>>;
struct PackEnd {
    std::uint64_t cluster = 0;  // Zero in an earlier release's.
    Contents contents;
};

// A pack is named by the microsecond at which it was written, so no name comes twice, whichever
// packs have been moved away or lost. Earlier releases counted from zero, and so sort first.
std::string pack_file(std::uint64_t number);
std::optional<std::uint64_t> pack_number(const std::string& file);

// The entries of a block that is not full yet.
class Draft {
public:
    Result<> add(JournalId journal, journal::Stamp stamp, Bytes entry);
    [[nodiscard]] bool empty() const { return block_.count == 0; }
    [[nodiscard]] std::size_t size() const { return entries_.size(); }
    [[nodiscard]] bool is_continued_by(journal::Stamp stamp) const {
        return stamp == journal::Stamp{block_.epoch, block_.end()};
    }

private:
    friend class PackWriter;

    Block block_;
    Buffer entries_;  // Each has its size in front.
    Marker marker_;
};

class PackWriter {
public:
    explicit PackWriter(std::uint32_t number) : number_(number) {}

    // Empties the draft into a new block, which it returns with its marks.
    Share add(JournalId journal, Draft& draft);
    Share add_cut(JournalId journal, Index first, Epoch voided = 0);
    [[nodiscard]] std::uint32_t number() const { return number_; }
    [[nodiscard]] Bytes bytes() const { return bytes_; }
    // Gives the whole file, and goes on to the next number.
    Buffer finish(std::uint64_t cluster);

private:
    std::uint32_t number_;
    Buffer bytes_;
    Buffer compressed_;
    std::map<JournalId, Share> shares_;
};

// Each takes the bytes of its record, and gives nothing if they are damaged.
std::optional<PackEnd> read_contents(Bytes record, std::uint64_t offset);
std::optional<std::vector<Mark>> read_marks(Bytes record, const Block& block);
std::optional<std::vector<Buffer>> read_entries(Bytes record, const Block& block);

}  // namespace headroom::archive
