// A cursor's dealings with the archivers, which have what the keepers have dropped, and can sift.
#pragma once

#include <bitset>

#include "journal/messages.h"

namespace headroom::journal {

class Recaller {
public:
    Recaller(Host& host, ClientId client, JournalId journal, std::uint32_t archivers, Sieve sieve);

    void note_dropped(Index dropped);
    // The keepers lack a saved entry that they have not dropped, so an archiver is worth a try.
    void note_hole(Instant now);
    [[nodiscard]] bool is_dropped(Index index) const { return index <= dropped_; }
    // Whether this entry should come from an archiver, and not from a keeper.
    [[nodiscard]] bool is_in_charge(Instant now, Index wanted) const;
    // Asks, unless it is waiting.
    void ask(Instant now, Index wanted);
    // True if the reply takes the cursor further.
    bool on_reply(Instant now, NodeId from, Index wanted, const Recalled& reply);
    [[nodiscard]] bool is_denied(Index wanted) const { return asked_ == wanted && denials_.any(); }
    // If the entry is dropped and every archiver has denied it since: the next that anyone may
    // have.
    [[nodiscard]] std::optional<Index> end_of_loss(Index wanted) const;

private:
    Host& host_;
    ClientId client_;
    JournalId journal_;
    std::uint32_t archivers_;
    Sieve sieve_;
    Index dropped_ = 0;
    Instant preferred_from_;  // To the keepers, until it has no more.
    std::uint32_t archiver_ = 0;
    bool waiting_ = false;
    Instant ask_at_;

    // About the entry that was asked for last.
    Index asked_ = 0;
    std::bitset<archivers_max> denials_;
    Index resumes_ = index_max;
};

}  // namespace headroom::journal
