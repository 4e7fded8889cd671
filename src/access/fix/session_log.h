// A session's records, on their way to its journal and back.
//
//   entry:  | format, begins a batch, ends a batch | size, record | size, record | ... |
//
// A batch counts whole or not at all, so all that a successor reads is of one moment. Most batches
// are one entry. Each record holds all of what it is about, or changes what an earlier one held.
#pragma once

#include <deque>
#include <functional>

#include "fix/keepers.h"

namespace headroom::fix {

// The numbers are stored. Those up to `unconfirmed` are in earlier releases' files too.
enum class Kind : std::uint8_t {
    numbers,
    undated_message,  // Only in those files.
    reset,
    ticket,
    counters,
    change,
    untold,
    told,
    unconfirmed,
    owner,
    reserved,
    message,
    owed,
    posted,
    pulse,
};

using RecordVisitor = std::function<void(Kind, Bytes)>;

// Takes a journal's entries in order, from any of them on, and visits each whole batch's records.
class BatchReader {
public:
    explicit BatchReader(RecordVisitor visit) : visit_(std::move(visit)) {}
    Result<> take(Bytes entry);

private:
    RecordVisitor visit_;
    Buffer batch_;
};

class SessionLog {
public:
    using Position = std::uint64_t;  // In bytes of records.

    explicit SessionLog(std::unique_ptr<SessionJournal> journal) : journal_(std::move(journal)) {}

    template <class... Parts>
    void append(Kind kind, const Parts&... parts) {
        record_.clear();
        wire::put(record_, kind);
        (wire::put(record_, parts), ...);
        append_record();
    }
    // Sends all that has been appended as one batch, unless enough are on their way already.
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
    struct Batch {
        journal::Index last_entry = 0;
        Position end = 0;
    };

    void append_record();

    std::unique_ptr<SessionJournal> journal_;
    Buffer record_;
    std::vector<Buffer> unsent_;
    std::deque<Batch> unsaved_;
    journal::Index entries_sent_ = 0;
    Position appended_ = 0;
    Position saved_ = 0;
};

}  // namespace headroom::fix
