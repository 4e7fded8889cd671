// Brings a keeper's copies level with its peers'.
//
// A copy that ends too soon skips to the peer's last saved entry and takes the few after it, so it
// counts again within a round trip however much it has missed. The holes are then filled at a
// gentle pace, all journals in turn, which reads each of the peer's segments about once.
// After `accept-loss`, only an archiver may have what a hole lacks.
//
// So a keeper counts long before it is whole, and only a whole one makes another's disk needless.
#pragma once

#include <functional>

#include "journal/peers.h"

namespace headroom::journal {

class Repair {
public:
    // Whether a journal's writer is in touch, and so will send the copy its tail unasked.
    using HasWriter = std::function<bool(Instant now, JournalId journal)>;

    Repair(Host& host, Store& store, Peers& peers, const Settings& settings, HasWriter has_writer);

    void on_fetched(Instant now, NodeId from, Fetched& reply);
    void on_recalled(Instant now, const Recalled& reply);
    // Returns when it next has something to do.
    Instant on_tick(Instant now, bool may_fill_holes);
    // Every copy is on the disk, with no hole, as far as its peers had it when this keeper started.
    bool is_whole();

private:
    struct Errand {
        Instant ask_at;
        std::optional<std::size_t> asked;
        std::optional<std::size_t> failed;  // The last copy that was asked in vain.

        bool due(Instant now);
    };
    struct Errands {
        Errand tail;
        Errand hole;
        std::uint32_t asked_in_vain = 0;  // For a hole, since one was last filled.
    };

    bool is_level(const Copy& copy);
    void ask_for_tail(Instant now, Copy& copy);
    bool ask_for_hole(Instant now, Copy& copy);
    void ask_for_holes(Instant now);
    void take_tail(Copy& copy, const Fetched& reply);
    // Takes the entries from `first` on that the copy lacks, up to `last`.
    void take_fill(Instant now, Copy& copy, Index first, Index last,
                   std::span<const Buffer> entries);
    template <class Test>
    std::optional<std::size_t> choose_peer(JournalId journal, Errand& errand, Test&& test);

    Host& host_;
    Store& store_;
    Peers& peers_;
    Topology topology_;
    std::uint32_t archivers_;
    HasWriter has_writer_;
    ClientId tail_client_;
    ClientId hole_client_;
    std::map<JournalId, Errands> errands_;
    JournalId last_filled_{};
    Instant tails_at_;
    Instant holes_at_;
    Instant busy_holes_at_;
    Instant paid_until_;  // When the bytes filled so far would have arrived at the gentle pace.
    std::uint64_t filled_bytes_ = 0;
    std::optional<Store::Mark> level_since_;
    bool owes_word_ = true;  // The log has yet to say that it is whole.
};

}  // namespace headroom::journal
