// Pulls a journal's entries in order, from whichever keeper or archiver has them.
#pragma once

#include <bitset>
#include <deque>

#include "journal/recaller.h"

namespace headroom::journal {

// What to do about entries that are neither kept nor archived.
enum class OnLoss : std::uint8_t { wait, skip };

struct Archives {
    std::uint32_t archivers = 0;
    OnLoss on_loss = OnLoss::wait;
    Sieve sieve;
};

class Cursor {
public:
    struct Item {
        Stamp stamp;
        Buffer bytes;
        bool follows_loss = false;
    };

    Cursor(Host& host, const Topology& topology, JournalId journal, Index first,
           Archives archives = {});

    bool on_message(Instant now, NodeId from, Frame frame);
    void on_tick(Instant now);
    std::optional<Item> next();
    [[nodiscard]] bool has_ready() const { return !ready_.empty(); }
    [[nodiscard]] Index next_index() const {
        return ready_.empty() ? wanted_ : ready_.front().stamp.index;
    }
    [[nodiscard]] bool next_follows_loss() const {
        return ready_.empty() ? lost_ : ready_.front().follows_loss;
    }
    [[nodiscard]] bool has_sifted() const { return sifted_; }
    void note_dropped(Index dropped) { recaller_.note_dropped(dropped); }
    [[nodiscard]] bool is_behind_keepers() const { return recaller_.is_dropped(wanted_); }
    // It waits for an entry that is neither kept nor archived.
    [[nodiscard]] bool is_stranded() const {
        return ready_.empty() && (wanted_ == given_up_ || recaller_.end_of_loss(wanted_));
    }
    // One archiver lacks the entry that it waits for, though another may have it.
    [[nodiscard]] bool is_denied() const { return ready_.empty() && recaller_.is_denied(wanted_); }
    // Most keepers have saved other entries in place of some that it has passed, as after
    // `accept-loss`. It gives none of theirs.
    [[nodiscard]] bool has_forked() const {
        return forked_.count() >= majority_of(placement_.copies());
    }

    // Besides the entries that a keeper knows to be saved, takes those of this lineage.
    void accept(Lineage lineage);
    // Asks this copy next, and at once.
    void prefer(std::size_t copy);
    // More is known to be saved, and something waits for it.
    void hurry();

private:
    void on_fetched(Instant now, std::size_t copy, Fetched& reply);
    void on_recalled(Instant now, NodeId from, Recalled& reply);
    [[nodiscard]] bool may_recall(Index index) const;
    void push(Epoch epoch, Buffer entry);
    void adapt_timeout(Instant now, const Fetched& reply);
    void turn_to_next_copy(Instant now);

    Host& host_;
    JournalId journal_;
    Placement placement_;
    ClientId client_;
    Recaller recaller_;
    OnLoss on_loss_;
    bool lost_ = false;  // The entry before `wanted_` was.
    bool sifted_ = false;
    std::size_t holes_ = 0;  // Replies in a row that lacked a saved entry.
    Lineage accepted_;
    Lineage passed_;  // The saved entries before `wanted_`, as far as keepers have told of them.
    std::bitset<copies_max> forked_;
    Index wanted_;
    Index known_saved_ = 0;  // As keepers have said.
    Index given_up_ = 0;     // The last entry for which it has met a stand-in. See holes.h.
    std::deque<Item> ready_;
    std::size_t ready_bytes_ = 0;
    std::size_t copy_;
    Duration reply_timeout_;
    Index repeated_ = 0;  // The start of the latest batch that came twice.
    bool waiting_ = false;
    Instant asked_at_;  // For the first time, for these entries.
    Instant ask_at_;
    std::array<Instant, copies_max> shunned_until_{};
};

}  // namespace headroom::journal
