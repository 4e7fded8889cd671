// What a keeper knows of the other keepers, and so whether it may count.
//
// A keeper can't tell an intact disk from an older copy, so every start is treated as a loss. All
// that it ever helped to save or to fence is also on one of the journal's other two keepers, and it
// can't know which. So it acknowledges nothing until both have reported their promises, and votes
// "unknown" until its copy ends no sooner than theirs did.
//
// It asks them while it is still reading its disk, and keeps their reports until that is done, as a
// slow network might have. So a second keeper may fail at once, not only after the reading.
#pragma once

#include "journal/losses.h"
#include "journal/messages.h"
#include "journal/store.h"

namespace headroom::journal {

class Peers {
public:
    // Another keeper's copy of a journal.
    struct View {
        CopyState state;
        Stamp floor;     // This keeper may have vouched for entries up to here in an earlier run.
        Index owed = 0;  // When this keeper joined, another remembered that copy having this much.
        Holdings remembered{};
    };
    using Views = std::array<View, copy_count>;

    Peers(Host& host, Store& store, const Topology& topology, std::uint32_t index);

    bool on_message(Instant now, NodeId from, Frame frame);
    // Call it straight after anything that may make the store forget an entry.
    void on_tick(Instant now);
    // Until then the store is not touched, and others are told nothing of the copies.
    void on_loaded() { loaded_ = true; }

    // The ids for a Standing: zero for a peer that has not yet reported.
    std::array<Boot, copy_count> boots(JournalId journal);
    // The same, but with this keeper's own even while a loss bars it from counting.
    std::array<Boot, copy_count> known_boots(JournalId journal);
    // How often each has reported.
    std::array<std::uint64_t, copy_count> reports(JournalId journal);
    // Both peers have reported, and no loss is in the way.
    bool may_join(JournalId journal);
    bool may_acknowledge(JournalId journal);
    bool may_vote(JournalId journal);
    [[nodiscard]] bool all_reported() const;
    // While this keeper is loading: each of the others has finished that, and has reported.
    [[nodiscard]] bool all_loaded() const;
    // When a peer last reported for the first time.
    [[nodiscard]] Instant joined_at() const { return joined_at_; }

    Views& views(JournalId journal) { return views_[journal]; }
    [[nodiscard]] const std::map<JournalId, Views>& all_views() const { return views_; }
    [[nodiscard]] Losses& losses() { return losses_; }
    void forgive_own_loss();
    // Takes in a peer's promise and saved mark.
    void learn(JournalId journal, std::size_t copy, CopyState state);

private:
    struct Peer {
        Boot boot = 0;
        bool reported = false;
        bool is_stranger = false;
        std::uint64_t nonce = 0;
        std::uint64_t changes = 0;
        std::uint64_t reports = 0;
        Instant ask_at;
        std::optional<Report> early_report;
    };

    Peer& peer(std::uint32_t index);
    void on_survey(Instant now, NodeId from, const Survey& survey);
    void on_report(Instant now, NodeId from, Report& report);
    void take_copy(NodeId from, ReportedCopy& copy);
    void join_shards();
    // It has no entry of the shard, and a peer might not notice if it lost its disk.
    [[nodiscard]] bool is_newcomer(JournalId journal) const;
    bool is_from_stranger(NodeId from, const Report& report);
    [[nodiscard]] std::optional<std::size_t> shared_copy(JournalId journal, NodeId other) const;

    Host& host_;
    Store& store_;
    Topology topology_;
    NodeId self_;
    Boot boot_;
    std::map<std::uint32_t, Peer> peers_;
    std::map<JournalId, Views> views_;
    Losses losses_;
    Instant joined_at_;
    std::uint64_t tails_lost_ = 0;
    bool loaded_ = false;
    bool counts_ = false;
    bool is_joining_ = false;
};

}  // namespace headroom::journal
