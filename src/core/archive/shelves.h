// An archiver's packs: those on its disk, the one being written, and the one being filled.
#pragma once

#include <set>

#include "archive/catalog.h"
#include "archive/kinship.h"
#include "journal/log.h"
#include "journal/rereader.h"

namespace headroom::archive {

class Shelves {
public:
    Shelves(Host& host, journal::Disk& disk, const Topology& topology);

    // Reads the packs' contents. Only the next may be called until this has returned true.
    bool load(Instant now);
    void on_message(Instant now, NodeId from, Frame frame) {
        kinship_.on_message(now, from, frame);
    }

    [[nodiscard]] Catalog& catalog(JournalId journal) { return catalogs_[journal]; }
    [[nodiscard]] const Catalog* find(JournalId journal) const;
    [[nodiscard]] const std::map<JournalId, Catalog>& catalogs() const { return catalogs_; }
    // Readers can have the block at once, but it is safe only once its pack is written.
    void add(JournalId journal, Draft& draft);
    [[nodiscard]] std::size_t unpacked_bytes() const { return open_.bytes().size(); }

    [[nodiscard]] bool is_writing() const { return write_.busy(); }
    void write_pack();
    // True once, when that pack is durable.
    bool finish_write(Instant now) { return write_.finish(now); }

    // For a pack that is in memory, the job is done at once.
    journal::Job read(std::uint32_t pack, std::uint64_t offset, std::uint64_t size,
                      bool shuns_cache = false);
    // Once for each pack.
    void alert_unreadable(std::uint32_t pack, const journal::DiskJob& read);

private:
    enum class Stage : std::uint8_t { listing, reading_offset, reading_contents };

    void on_listed();
    // True once it is done with the pack.
    bool on_read(Instant now);

    Host& host_;
    journal::Disk& disk_;
    std::map<JournalId, Catalog> catalogs_;
    std::vector<std::uint64_t> numbers_;  // Of the files, ascending. Block::pack is a place in it.
    PackWriter open_{0};
    journal::StubbornJob write_;

    Stage stage_ = Stage::listing;
    journal::Job loading_;
    journal::Rereader rereader_;
    std::deque<journal::FileInfo> unread_;  // The last of `numbers_`.
    Kinship kinship_;
    std::size_t foreign_ = 0;
    std::set<std::uint32_t> unreadable_;
};

}  // namespace headroom::archive
