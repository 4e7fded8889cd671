// Keeps its own books of all that was reported saved, and fails the test if a story changes.
#pragma once

#include <gtest/gtest.h>

#include <map>

#include "journal/reader.h"

namespace headroom::journal {

class Witness {
public:
    using Entries = std::map<Index, Buffer>;

    void saved(JournalId journal, Index index, Bytes bytes) {
        const Buffer entry(bytes.begin(), bytes.end());
        const auto [known, added] = entries_[journal].try_emplace(index, entry);
        EXPECT_TRUE(known->second == entry) << "entry " << index << " changed";
        if (const auto end = ends_.find(journal); end != ends_.end()) {
            EXPECT_LE(index, end->second) << "saved after the seal";
        }
    }

    // The entries of an incarnation begin with their index.
    void sealed(JournalId journal, Bytes last_entry) {
        Index last = 0;
        if (Bytes rest = last_entry; wire::take(rest, last)) saved(journal, last, last_entry);
        EXPECT_EQ(ends_.try_emplace(journal, last).first->second, last) << "two endings";
        EXPECT_LE(last_saved(journal), last) << "the seal cut off a saved entry";
    }

    void give_up(JournalId journal, Index last) {
        given_up_[journal] = std::max(given_up_[journal], last);
    }

    // The entries that a reader must still be able to get.
    [[nodiscard]] Entries owed(JournalId journal) {
        return {entries_[journal].upper_bound(given_up_[journal]), entries_[journal].end()};
    }

    void elected(std::uint32_t shard, std::uint64_t epoch, std::uint32_t node) {
        EXPECT_TRUE(leaders_.try_emplace({shard, epoch}, node).second) << "an epoch was reused";
    }

    [[nodiscard]] Index last_saved(JournalId journal) {
        return entries_[journal].empty() ? 0 : entries_[journal].rbegin()->first;
    }
    [[nodiscard]] bool is_sealed(JournalId journal) const { return ends_.contains(journal); }
    [[nodiscard]] std::size_t elections() const { return leaders_.size(); }
    [[nodiscard]] std::map<JournalId, Entries>& entries() { return entries_; }

private:
    std::map<JournalId, Entries> entries_;
    std::map<JournalId, Index> ends_;
    std::map<JournalId, Index> given_up_;
    std::map<std::pair<std::uint32_t, std::uint64_t>, std::uint32_t> leaders_;
};

}  // namespace headroom::journal
