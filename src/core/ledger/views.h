// Answers operators' questions about a shard.
#pragma once

#include "ledger/budgets.h"
#include "ledger/leases/recovery.h"

namespace headroom::ledger {

class Views {
public:
    Views(const Office& office, const Budgets& budgets, const Recovery& recovery)
        : office_(office), budgets_(budgets), recovery_(recovery) {}

    // A pass over every account. At the peak it takes milliseconds, so it is spread over rounds.
    struct Pass {
        NodeId asker;
        ShardQuery query;
        Instant began;
        std::size_t next = 0;
        ShardView sums;
    };
    // True once it is complete.
    bool advance(Instant now, Pass& pass) const;
    // A brief query has no sums.
    [[nodiscard]] ShardView of_shard(const ShardQuery& query, ShardView sums) const;
    [[nodiscard]] AccountView of_accounts(Instant now, const AccountQuery& query) const;

private:
    [[nodiscard]] Money own_use(AccountId id) const;
    [[nodiscard]] Money proved_use(AccountId id) const;
    AccountRow row_of(AccountId id, std::int64_t wall_ns) const;
    // One row for each seat, and then one for what the ledger holds itself.
    std::vector<HolderRow> empty_holders(Instant now) const;
    void add_to_holders(AccountId id, std::vector<HolderRow>& rows) const;

    const Office& office_;
    const Budgets& budgets_;
    const Recovery& recovery_;
};

}  // namespace headroom::ledger
