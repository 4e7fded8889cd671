// Moves accounts between shards. Each step is a move that the shards finish by themselves, so a
// command that was cut short is just given again.
#pragma once

#include "operate/session.h"

namespace headroom::operate {

struct MovePlan {
    std::uint32_t receiver = 0;
    std::vector<AccountId> accounts;  // Ascending. Some may be there already.
};

struct MoveOrder {
    std::string who;
    std::string why;
    Duration patience{};  // For each step.
    std::function<void(const std::string&)> report;
    bool may_have_moved = false;  // It is set unless a failure has changed nothing.
};

// Those that would give the shard as many as each of the others, evenly drawn from them.
Result<MovePlan> plan_fair_share(Session& session, std::uint32_t receiver, Duration timeout);
// Gives how many have moved.
Result<std::size_t> move_accounts(Session& session, const MovePlan& plan, MoveOrder& order);

}  // namespace headroom::operate
