// Checks operators' commands, carries them out once, and says when they are in force everywhere.
#pragma once

#include "ledger/budgets.h"

namespace headroom::ledger {

class Commands {
public:
    Commands(Office& office, const Sessions& sessions, Budgets& budgets);

    void on_request(Instant now, NodeId from, const Command& command);
    // Cancels the open orders of whatever was halted with that option.
    void on_tick(Instant now);

private:
    Result<> check(const Command& command) const;
    Result<> check_additions(const Command& command) const;
    bool is_in_force(const Command& command) const;

    Office& office_;
    const Sessions& sessions_;
    Budgets& budgets_;
    std::map<std::uint64_t, std::uint64_t>
        versions_;  // By command id: the version that carries it.
    std::uint64_t cancel_version_;
    Instant cancel_until_;
    Instant cancelled_at_;
};

}  // namespace headroom::ledger
