// Answers operators' questions about a shard.
#pragma once

#include "ledger/budgets.h"
#include "ledger/leases/recovery.h"
#include "ledger/room_view.h"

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
    // For an account of this shard.
    [[nodiscard]] RoomView of_room(Instant now, const RoomQuery& query) const;

private:
    // What gateways hold, less what they are known not to need.
    struct Leased {
        Money open;
        Money unaccounted;
        Money by_scenario;  // The part of `open` that is held so.
    };

    [[nodiscard]] Leased leased(AccountId id, std::span<const HolderRow> holders) const;
    [[nodiscard]] double largest_move(const AccountBook& book) const;
    [[nodiscard]] Reason cause_of_stop(Instant now, const AccountRow& row) const;
    [[nodiscard]] Money own_use(AccountId id) const;
    [[nodiscard]] Money proved_use(AccountId id) const;
    AccountRow row_of(Instant now, AccountId id, std::int64_t wall_ns,
                      std::span<const HolderRow> holders) const;
    // One row for each seat, and then one for what the ledger holds itself.
    std::vector<HolderRow> empty_holders(Instant now) const;
    void add_to_holders(AccountId id, std::vector<HolderRow>& rows) const;

    const Office& office_;
    const Budgets& budgets_;
    const Recovery& recovery_;
};

}  // namespace headroom::ledger
