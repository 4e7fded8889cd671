// Refuses the accounts whose shards lack a correction that another has. See corrections.h.
#pragma once

#include <map>

#include "gateway/board.h"

namespace headroom::gateway {

class LaggingBooks {
public:
    explicit LaggingBooks(Board& board) : board_(board), counts_(board.topology.shards) {}

    // Before the terms of the shard's update are published,
    void hold(const Corrections& told) {
        if (told.count <= known_.count) return;
        known_ = told;
        for (std::uint32_t shard = 0; shard < counts_.size(); ++shard) {
            if (!can_tell(shard)) board_.shards[shard].lease_until.store({});
        }
        for (const Corrected& each : known_.latest) {
            if (!is_lacking(each) || raw(each.account) >= board_.accounts.size()) continue;
            board_.accounts[raw(each.account)].awaits.fetch_or(AccountLine::correction);
            held_[each.account] = each.number;
        }
    }
    // and after.
    void release(std::uint32_t shard, const Corrections& told) {
        counts_[shard] = told.count;
        std::erase_if(held_, [&](const auto& each) {
            if (is_lacking({each.first, each.second})) return false;
            board_.accounts[raw(each.first)].awaits.fetch_and(~AccountLine::correction);
            return true;
        });
    }

    // Otherwise it lags so far that any of its accounts may be wrong.
    [[nodiscard]] bool can_tell(std::uint32_t shard) const {
        return counts_[shard] >= known_.forgotten;
    }

private:
    [[nodiscard]] bool is_lacking(const Corrected& each) const {
        return each.number > counts_[board_.shard_of(each.account)];
    }

    Board& board_;
    Corrections known_;
    std::vector<std::uint32_t> counts_;  // By shard.
    std::map<AccountId, std::uint32_t> held_;
};

}  // namespace headroom::gateway
