// Checks operators' commands, carries them out once, and says when they are in force everywhere.
#pragma once

#include "ledger/budgets.h"

namespace headroom::ledger {

class Commands {
public:
    Commands(Office& office, const Sessions& sessions, Budgets& budgets);

    void on_request(Instant now, NodeId from, const CommandRequest& request);
    // Cancels the open orders of whatever was halted with that option.
    void on_tick(Instant now);

private:
    struct Known {
        std::size_t place = 0;      // In the books' list.
        std::uint64_t version = 0;  // The version that carries it to the gateways.
    };

    Result<> check(const CommandRequest& request) const;
    Result<> check_one(const Command& command) const;
    Result<> check_additions(const Command& command, Reference& trial) const;
    void carry_out(Instant now, const Command& command);
    bool is_in_force(const Command& command) const;

    Office& office_;
    const Sessions& sessions_;
    Budgets& budgets_;
    std::map<std::uint64_t, Known> known_;  // By command id.
    std::uint64_t cancel_version_;          // Zero once it is confirmed.
    Instant hurry_until_;
    Instant cancel_due_;
};

}  // namespace headroom::ledger
