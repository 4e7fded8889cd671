// An archiver's packs: those on its disk, the one being written, and the one being filled.
#pragma once

#include <set>

#include "archive/chapters.h"
#include "archive/end_reader.h"
#include "archive/kinship.h"
#include "journal/log.h"
#include "journal/rereader.h"

namespace headroom::archive {

class Shelves {
public:
    Shelves(Host& host, journal::Disk& disk, const Topology& topology, std::size_t chapter_blocks);

    // Reads the packs' contents. Only the next may be called until this has returned true.
    bool load(Instant now);
    void on_message(Instant now, NodeId from, Frame frame) {
        kinship_.on_message(now, from, frame);
    }

    [[nodiscard]] const Catalog& catalog(JournalId journal) const;
    [[nodiscard]] const std::map<JournalId, Catalog>& catalogs() const { return catalogs_; }

    struct Found {
        enum class State : std::uint8_t { block, gap, reading, unreadable };
        State state = State::gap;
        Index next = 0;                      // All before this is sifted out.
        Index resumes = journal::index_max;  // After a gap.
        Block block;                         // It has `next`.
    };
    // The first entry from here on that a reader with this sieve may have to see. While a chapter
    // is being read, ask again from `next`.
    Found find(Instant now, JournalId journal, Index next, const journal::Sieve& sieve);

    // Readers can have the block at once, but it is safe only once its pack is written.
    void add(JournalId journal, Draft& draft);
    // Voids the entries from this one on, likewise. Their packs stay.
    void cut(JournalId journal, Index first);
    [[nodiscard]] std::size_t unpacked_bytes() const { return open_.bytes().size(); }

    [[nodiscard]] bool is_writing() const { return write_.busy(); }
    void write_pack();
    // True once, when that pack is durable.
    bool finish_write(Instant now);

    // Of all the packs since this start, ascending. Block::pack is a place in it.
    [[nodiscard]] const std::vector<std::uint64_t>& numbers() const { return numbers_; }
    [[nodiscard]] journal::FileInfo file_of(std::size_t pack) const {
        return {pack_file(numbers_.at(pack)), sizes_.at(pack)};
    }
    [[nodiscard]] bool is_foreign(std::size_t pack) const { return foreign_.contains(pack); }
    // Each of these journals now begins at that entry.
    void forget_before(const std::map<JournalId, Index>& firsts);

    // For a pack that is in memory, the job is done at once.
    journal::Job read(std::uint32_t pack, std::uint64_t offset, std::uint64_t size,
                      bool shuns_cache = false);

    // By journal and first entry.
    using Blocks = std::map<std::pair<JournalId, Index>, Block>;
    // It alerts once for each pack.
    void note_unreadable(JournalId journal, const Block& block, const journal::DiskJob& read);
    [[nodiscard]] const Blocks& unreadable() const { return unreadable_; }
    void dismiss_unreadable(JournalId journal, const Block& block) {
        unreadable_.erase({journal, block.first});
    }

private:
    void on_listed();
    // False until it is known whose the pack is.
    bool take_in(Instant now, std::optional<PackEnd>& end);
    void enter(JournalId journal, const Share& share);
    void take_repeated_cuts(JournalId journal, Share& share);
    void repeat_cuts();
    void close_chapter(JournalId journal);
    void remove_unused_chapters();

    Host& host_;
    journal::Disk& disk_;
    std::map<JournalId, Catalog> catalogs_;
    std::vector<std::uint64_t> numbers_;
    std::vector<std::uint64_t> sizes_;
    const std::size_t chapter_blocks_;
    Chapters chapters_{host_, disk_, numbers_};
    std::set<JournalId> in_open_pack_;
    PackWriter open_{0};
    std::set<std::tuple<JournalId, Index, Epoch>> given_up_;
    journal::StubbornJob write_;

    journal::Job listing_;
    journal::Rereader rereader_;
    std::optional<EndReader> reading_;
    std::size_t packs_read_ = 0;
    Kinship kinship_;
    std::set<std::size_t> foreign_;
    std::set<std::uint32_t> alerted_;
    Blocks unreadable_;
    Blocks later_copies_;  // Of blocks that chapters list, as those are never changed.
};

}  // namespace headroom::archive
