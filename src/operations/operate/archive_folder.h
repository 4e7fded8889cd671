// The folder that `headroom archive` fills, and which entries its files' names say that it has.
//
//   INCARNATION-LAST.csv.zst              the entries after those of the file before it
//   INCARNATION-LAST-from-FIRST.csv.zst   those after a stretch that could not be read
//
// A shard's number stands in place of the incarnation for the files of late_reports.h. A restored
// or a new cluster numbers its entries again, so their names end in -of-DIGEST, of entry LAST.
//
// Old files may be moved away, even all of a journal's. So a hidden file lists each name that the
// folder has had. To whoever reads every file, it is a table with no rows: the list follows that
// in a frame which zstd skips. As many runs write no shard's file, it also has
// SHARD-read-LAST-of-DIGEST.
#pragma once

#include <map>
#include <set>

#include "base/descriptor.h"
#include "config/cluster_file.h"
#include "journal/lineage.h"
#include "journal/placement.h"
#include "operate/table.h"

namespace headroom::operate {

struct Stretch {
    journal::Index first = 0;
    journal::Index last = 0;

    friend bool operator==(Stretch, Stretch) = default;
};

// The last entry that the folder has, or that a run has read, of a shard's journal.
struct Witness {
    journal::Index index = 0;
    std::uint32_t digest = 0;
};

class ArchiveFolder {
public:
    // Makes it if need be, locks it, and removes what an interrupted run has left.
    static Result<ArchiveFolder> open(const config::Path& folder);

    // What it lacked when it was opened, in order. The last stretch ends at index_max.
    [[nodiscard]] std::vector<Stretch> lacking(journal::JournalId journal) const;
    [[nodiscard]] std::optional<Witness> witness(journal::JournalId journal) const;
    [[nodiscard]] const auto& files() const { return paths_; }
    // In order.
    [[nodiscard]] std::vector<config::Path> files_of(journal::JournalId journal) const;
    [[nodiscard]] config::Path draft(journal::JournalId journal) const;
    // Gives the draft its name for good. `follows` is whether nothing is lacking just before it.
    Result<> keep_draft(journal::JournalId journal, Stretch entries, bool follows,
                        std::optional<std::uint32_t> digest = {}) const;
    void note_witness(journal::JournalId journal, Witness witness) const;
    // Brings the hidden list up to date.
    Result<> keep_list(const Header& header) const;

private:
    void note(const std::string& name);
    Result<> read_list();

    config::Path path_;
    Descriptor lock_;
    // Each file's first entry, or zero if it follows on, by its last.
    std::map<journal::JournalId, std::map<journal::Index, journal::Index>> files_;
    mutable std::map<journal::JournalId, Witness> witnesses_;
    std::set<std::string> listed_;
    mutable std::map<journal::JournalId, std::set<config::Path>> paths_;  // Kept drafts too.
};

}  // namespace headroom::operate
