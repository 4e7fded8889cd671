// Finds out that saved entries may be lost for good, which stops a keeper until an operator
// decides.
//
// One lost disk loses nothing, so it is rebuilt without a word. With two of three, or three of
// five, the rest may lack what only they had, and the journal would go on from an older state as if
// nothing had happened. There are two kinds of evidence:
//
//   - Keepers remember how much each peer has had on its disk. One that starts with less has lost
//     data. Any keeper counts, and copies, only if those with less are a minority. A shard
//     gets no entry from a keeper until its peers have it on disk that this keeper has joined.
//   - Other nodes attest entries that they know to be saved. No copy may lack all trace of one.
//
// Either can be an illusion, since what a keeper knows of a peer is a little old. So neither is
// certain until the peers have answered questions that were asked afterwards.
//
// A gateway's key may be stolen. So once a keeper has counted for a while, or has restarted beside
// one that has, one gateway's word stops only that gateway's journals.
#pragma once

#include "journal/messages.h"
#include "journal/store.h"

namespace headroom::journal {

class Peers;

class Losses {
public:
    Losses(Host& host, Store& store, Peers& peers, const Topology& topology, NodeId self)
        : host_(host), store_(store), peers_(peers), topology_(topology), self_(self) {}

    // True if some copy is known to have the entry.
    bool on_attested(Instant now, NodeId witness, const Attest& attest);
    // After each report from a peer.
    void review();
    // The operator's consent. It has no effect while a ledger or an archiver holds what is lost,
    // as that node would go on from another history than the rest.
    // It fences the gateways, whose writers would skip what is lost and leave a hole.
    void accept(Instant now);
    // A node that the message names still holds what is lost.
    [[nodiscard]] bool is_opposed(Instant now) const;
    [[nodiscard]] bool has_given_up(JournalId journal) const { return given_up_.contains(journal); }
    [[nodiscard]] bool was_accepted() const { return was_accepted_; }

    [[nodiscard]] bool bars_counting() const {
        return shortfall_ || (!contradictions_.empty() && !lone_gateway_) || has_early_suspicion_;
    }
    [[nodiscard]] bool bars(JournalId journal) const;
    [[nodiscard]] bool awaits_reports() const {
        return !suspicions_.empty() || (shortfall_ && !shortfall_->is_certain);
    }
    // Any sign, certain or not, that this keeper has started with less than it had.
    [[nodiscard]] std::optional<std::string> doubt_of_own_disk() const;
    // Empty until a loss is certain.
    [[nodiscard]] std::string describe() const;

private:
    // How often each of a journal's keepers had reported, and in which of its runs.
    struct Moment {
        Boots boots{};
        std::array<std::uint64_t, copies_max> reports{};
    };
    struct Shortfall {
        JournalId journal{};
        std::vector<NodeId> keepers;  // Those that are short.
        Moment since;
        bool is_certain = false;
    };
    struct Testimony {
        Stamp stamp;
        Moment since;
        Instant heard_at;
        bool is_early = false;
        bool is_late = false;  // It came long after the keeper began.
    };
    using Testimonies = std::map<std::pair<NodeId, JournalId>, Testimony>;

    [[nodiscard]] bool must_be_emptied(NodeId witness, JournalId journal) const;
    void fence_gateways();
    [[nodiscard]] bool is_within_consent(JournalId journal) const;
    [[nodiscard]] std::optional<std::uint32_t> find_lone_gateway() const;
    [[nodiscard]] bool is_short_of(JournalId journal) const;
    [[nodiscard]] std::optional<Shortfall> find_shortfall() const;
    [[nodiscard]] bool is_held(JournalId journal, Stamp stamp) const;
    [[nodiscard]] Moment moment(JournalId journal) const;
    // All peers have answered a later question. Starts afresh if one has restarted.
    bool has_news_since(JournalId journal, Moment& since) const;

    Host& host_;
    Store& store_;
    Peers& peers_;
    Topology topology_;
    NodeId self_;
    std::optional<Shortfall> shortfall_;
    Testimonies suspicions_;
    // One from before the peers had reported. It is settled first, or a new history could begin.
    bool has_early_suspicion_ = false;
    Testimonies contradictions_;
    std::optional<std::uint32_t> lone_gateway_;  // The late one, if it has given them all.
    std::set<JournalId> given_up_;               // Gateways' journals, by the operator.
    std::string told_;
    bool was_accepted_ = false;
};

}  // namespace headroom::journal
