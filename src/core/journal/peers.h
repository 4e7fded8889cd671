// What a keeper knows of the other keepers, and so whether it may count.
//
// A keeper can't tell an intact disk from an older copy, so every start is treated as a loss. All
// that it ever helped to save or to fence is also on one of the journal's other two keepers, and it
// can't know which. So it acknowledges nothing until both have reported their promises, and votes
// "unknown" until its copy ends no sooner than theirs did.
//
// It does without silent peers in two cases. With five copies, any three peers include one that has
// what it had, so one may be silent, provided that all the rest have themselves caught up. And an
// operator may vouch that its disk is the one that it last ran with, so that it has lost nothing.
// spec/keepers.pml has both.
//
// It asks them while it is still reading its disk, and keeps their reports until that is done, as a
// slow network might have. So a second keeper may fail at once, not only after the reading.
#pragma once

#include "base/result.h"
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
    using Views = std::array<View, copies_max>;

    Peers(Host& host, Store& store, const Topology& topology, std::uint32_t index);

    bool on_message(Instant now, NodeId from, Frame frame);
    // Call it straight after anything that may make the store forget an entry.
    void on_tick(Instant now);
    // Until then the store is not touched, and others are told nothing of the copies.
    void on_loaded();

    // The ids for a Standing: zero for a peer that has not yet reported.
    Boots boots(JournalId journal);
    // The same, but with this keeper's own even while a loss bars it from counting.
    Boots known_boots(JournalId journal);
    // How often each has reported.
    std::array<std::uint64_t, copies_max> reports(JournalId journal);
    // The peers that it needs have reported, and no loss is in the way.
    bool may_join(JournalId journal);
    bool may_acknowledge(JournalId journal);
    bool may_vote(JournalId journal);
    [[nodiscard]] bool all_reported() const;
    // Those without whose reports it can't count for some journal.
    [[nodiscard]] std::vector<std::uint32_t> awaited() const;
    // An operator's word for this keeper's disk. It fails if anything known speaks against that.
    Result<> vouch(Instant now);
    // While this keeper is loading: each of the others has finished that, and has reported.
    [[nodiscard]] bool all_loaded() const;
    // When a peer last reported for the first time.
    [[nodiscard]] Instant joined_at() const { return joined_at_; }
    // The cluster's gateways have had time to tell of any loss.
    [[nodiscard]] bool is_seasoned(Instant now) const;
    // It has restarted with its disk, beside a keeper that was so and has run on.
    [[nodiscard]] bool follows_seasoned_peer() const { return follows_seasoned_peer_; }

    Views& views(JournalId journal) { return views_[journal]; }
    [[nodiscard]] const std::map<JournalId, Views>& all_views() const { return views_; }
    [[nodiscard]] Losses& losses() { return losses_; }
    // Those of this keeper, and of the others' present runs.
    void forgive_losses();
    [[nodiscard]] bool is_forgiven(NodeId keeper) const;
    // Takes in a peer's promise and saved mark.
    void learn(JournalId journal, std::size_t copy, CopyState state);

private:
    struct Peer {
        Boot boot = 0;
        Boot forgiven = 0;
        bool reported = false;
        bool is_sound = false;    // As its latest report said.
        bool is_excused = false;  // It has not reported, and need not.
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
    void follow_floors(NodeId from, bool is_sound);
    void excuse_last_peer();
    void take_stock(Instant now);
    [[nodiscard]] bool is_sound();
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
    bool had_entries_ = false;
    bool follows_seasoned_peer_ = false;
    bool counts_ = false;
    bool has_all_ = false;
    bool is_joining_ = false;
};

}  // namespace headroom::journal
