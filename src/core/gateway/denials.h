// The last few denials of each account, for the risk desk. An approval costs it nothing.
//
// Accounts share a fixed number of short lists, so one that is denied all day pushes out only its
// own and those of a few others.
#pragma once

#include "gateway/board.h"
#include "gateway/ring.h"
#include "protocol/operator.h"

namespace headroom::gateway {

// These two are for either thread, and for a known account and instrument.
// The room that the shard advises in each probe, or what is unspent on all gateways if that is
// less.
[[nodiscard]] Probes advice_on(const Board& board, AccountId account);
// What the account has left where a denied order loses. Empty unless it lacked room.
[[nodiscard]] std::optional<Money> room_left(const Board& board, const RingRecord& order,
                                             const Probes& advice);

class Denials {
public:
    Denials(const Board& board, std::int64_t wall_ns)
        : board_(board),
          began_ns_(wall_ns),
          lists_(std::clamp<std::size_t>(board.accounts.size(), 1, lists_max)) {}

    // These two for a known account. The second stage needs what the first has fetched.
    void prefetch(AccountId account, int stage) const;
    void add(const RingRecord& denial, Money free, const Blocker& blocker);
    [[nodiscard]] std::vector<DenialRow> of(AccountId account, Instant now,
                                            std::int64_t wall_ns) const;
    // The wall time from which of() has all of the account's.
    [[nodiscard]] std::int64_t whole_from(AccountId account, Instant now,
                                          std::int64_t wall_ns) const;

private:
    static constexpr std::size_t lists_max = 512;

    struct Kept {
        RingRecord record;
        Money free;
        Probes advice{};
        Blocker blocker;
        std::int64_t left = -1;  // Of a credit limit in millionths, or of buying power in lots.
    };
    struct List {
        std::uint64_t count = 0;
        std::array<Kept, 8> kept;
    };

    [[nodiscard]] std::int64_t left_for(const RingRecord& denial) const;
    void add_figures(const Kept& kept, DenialRow& row) const;

    const Board& board_;
    const std::int64_t began_ns_;
    Table<List> lists_;
};

}  // namespace headroom::gateway
