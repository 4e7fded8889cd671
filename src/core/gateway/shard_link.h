// The gateway's end of its sessions with one shard: finding the leader, numbering, and the lease.
#pragma once

#include "gateway/closings.h"
#include "gateway/credit/credit.h"
#include "gateway/purses.h"
#include "gateway/saved_reports.h"

namespace headroom::gateway {

class ShardLink {
public:
    ShardLink(Host& host, const Settings& settings, std::uint32_t shard, Incarnation incarnation,
              Incarnation predecessor, Purses& purses, Closings& closings, Credit& credit,
              LenderLine& lender);

    void set_edition(std::uint32_t edition) { report_.edition = edition; }
    // Whether it is to be answered. If it lacks some of the shard's moves, those are asked for.
    [[nodiscard]] bool wants(NodeId from, const Invitation& invitation);
    // The caller has taken in its moves.
    void on_invitation(Instant now, NodeId from, const Invitation& invitation);
    // The leader's term is known to be over, so nothing more of it counts.
    void end_session();
    // True if the update is the next of this session. The caller then applies it, and only after
    // that puts lease_until() on the Board.
    [[nodiscard]] bool accept(Instant now, const BudgetUpdate& update);
    // True if the word is for this session, and no stop before it is missing.
    [[nodiscard]] bool accept(const PriceWord& word);
    // Whether the update that the word's bounds belong to is still to come.
    [[nodiscard]] bool is_ahead(const PriceWord& word) const {
        return word.updates > report_.applied;
    }
    void set_terms_version(std::uint64_t version) { report_.terms_version = version; }
    [[nodiscard]] std::vector<Executions>& next_executions() { return report_.executions; }
    // Sends a report if there is anything to say. True if it asked for or returned budget. The
    // purses have allowed for prices up to `marked`.
    bool flush(Instant now, FeedPlace marked);

    [[nodiscard]] NodeId leader() const { return leader_; }
    [[nodiscard]] const BudgetReport& next_report() const { return report_; }
    [[nodiscard]] Instant lease_until() const { return lease_until_; }
    [[nodiscard]] Duration retry_after() const;

private:
    void start_session(bool is_brief = false);
    [[nodiscard]] LeaderProbe next_probe() const;
    void probe(Instant now);
    [[nodiscard]] Duration pace() const;

    Host& host_;
    const Settings& settings_;
    Purses& purses_;
    Closings& closings_;
    Credit& credit_;
    LenderLine& lender_;
    BudgetReport report_;  // The next one.
    NodeId leader_;
    SavedReports saved_;
    std::uint64_t stops_known_ = 0;  // Of so many updates, by words.
    bool owes_confirmation_ = false;
    bool is_ended_ = false;
    std::uint32_t moves_known_ = 0;
    Instant sent_at_;
    Instant heard_at_;
    Instant probed_at_;
    std::uint32_t probes_ = 0;
    Instant renewal_due_;
    Instant lease_until_;
    Duration round_trip_{};
};

}  // namespace headroom::gateway
