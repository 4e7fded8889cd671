// Follows accounts from shard to shard, by what the shards' invitations say.
//
// A move begins a new term on both shards, so the gateway hears of it before either renews a lease.
// It then refuses the account until the receiver's first update, and takes no more of the giver's.
#pragma once

#include <deque>

#include "gateway/shard_link.h"

namespace headroom::gateway {

class MovedAccounts {
public:
    MovedAccounts(Board& board, Purses& purses, Credit& credit, std::deque<ShardLink>& links)
        : board_(board), purses_(purses), credit_(credit), links_(links) {}

    // Before the session that the shard has invited to begins.
    void take(std::uint32_t shard, const MoveNews& news);
    // Once its terms are published.
    void on_first_update(std::uint32_t shard);

private:
    void move(const Placed& row);

    Board& board_;
    Purses& purses_;
    Credit& credit_;
    std::deque<ShardLink>& links_;
    std::vector<Placed> adopted_;  // As their receivers have said.
};

}  // namespace headroom::gateway
