// Checks operators' commands, carries them out once, and says when they are in force everywhere.
#pragma once

#include <deque>

#include "ledger/prices/own_feeds.h"
#include "ledger/terms/terms_watch.h"
#include "ledger/traders.h"

namespace headroom::ledger {

// Whether it is a kill that a leader with these books would take.
Result<> check_kill(const Books& books, std::uint32_t shard, const Command& command);

class Commands {
public:
    Commands(Office& office, const Sessions& sessions, Budgets& budgets, TermsWatch& terms,
             const CountTeller& counts);

    void on_request(Instant now, NodeId from, const CommandRequest& request);
    // Cancels the open orders of whatever was halted with that option.
    void on_tick(Instant now);

    OwnFeeds own_feeds;

private:
    Result<> check(Instant now, const CommandRequest& request) const;
    Result<> check_one(Instant now, const Command& command) const;
    Result<> check_additions(const Command& command, Reference& trial) const;
    Result<> check_revision(const Revision& revision) const;
    bool is_overtaken(const CommandRequest& request) const;
    bool changes_nothing(const Command& command) const;
    bool keeps_halt(const Command& command, Halt before) const;
    void alert_dropped(const Reassignment& reassignment) const;
    void settle_leftovers();
    void carry_out(Instant now, Command command);
    void cancel_some(Instant now);
    bool is_in_force(const Command& command) const;
    [[nodiscard]] bool is_old(const Command& command) const;

    Office& office_;
    const Sessions& sessions_;
    Budgets& budgets_;
    TermsWatch& terms_;
    const CountTeller& counts_;
    // By command id, the version that carries it to the gateways, until that is confirmed.
    std::map<std::uint64_t, std::uint64_t> versions_;
    std::deque<std::uint64_t> idle_ids_;  // The latest that changed nothing, for their repeats.
    const std::uint64_t first_version_;   // It carries all that earlier leaders saved.
    std::uint64_t cancel_version_;        // Zero once it is confirmed.
    Instant hurry_until_;
    Instant cancel_due_;
    Date closed_through_{};        // By the last close that this leader took. A Friday's takes the
                                   // weekend.
    std::size_t uncancelled_ = 0;  // Steps that are left of the present pass.
};

}  // namespace headroom::ledger
