// A session's records, on their way to its journal.
//
// A batch counts whole or not at all, so all that a successor reads is of one moment. Most batches
// are one entry. Each record holds all of what it is about, or changes what an earlier one held.
#pragma once

#include <deque>

#include "fix/keepers.h"

namespace headroom::fix {

class SessionLog {
public:
    using Position = std::uint64_t;  // In bytes of records.

    explicit SessionLog(std::unique_ptr<SessionJournal> journal) : journal_(std::move(journal)) {}

    void append(Kind kind, Bytes head = {}, Bytes tail = {});
    // While enough batches are on their way the next one grows, so busy keepers get fewer.
    [[nodiscard]] bool can_flush() const { return unsaved_.size() < unsaved_batches_max; }
    // Sends all that has been appended as one batch.
    void flush();
    // Learns what has been saved.
    void poll();

    [[nodiscard]] Position appended() const { return appended_; }
    [[nodiscard]] Position saved() const { return saved_; }
    [[nodiscard]] bool is_lost() const { return journal_->state() != SessionJournal::State::held; }
    // The entry that begins the next batch.
    [[nodiscard]] journal::Index next_entry() const { return entries_sent_ + 1; }
    void drop_before(journal::Index entry) { journal_->drop_before(entry); }

private:
    static constexpr std::size_t unsaved_batches_max = 4;

    struct Batch {
        journal::Index last_entry = 0;
        Position end = 0;
        std::shared_ptr<Entry> first;  // Its memory is used again.
    };

    std::unique_ptr<SessionJournal> journal_;
    std::vector<std::shared_ptr<Entry>> unsent_;
    std::deque<Batch> unsaved_;
    std::vector<std::shared_ptr<Entry>> spare_;
    journal::Index entries_sent_ = 0;
    Position appended_ = 0;
    Position saved_ = 0;
};

}  // namespace headroom::fix
