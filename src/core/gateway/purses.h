// The agent's books for one incarnation: for each account, what it was granted and what it used.
//
// The spendable part of a budget sits on the Board, where the check takes from it. These books
// follow a moment behind, from the ring.
#pragma once

#include <vector>

#include "base/prefetch.h"
#include "gateway/board.h"
#include "gateway/ring.h"

namespace headroom::gateway {

class Purses {
public:
    explicit Purses(Board& board);
    // Takes all of this incarnation's money off the Board.
    ~Purses();
    Purses(const Purses&) = delete;
    Purses& operator=(const Purses&) = delete;

    // An answer or a wish for a known account. An approval's charge is already off the Board.
    void on_order(const RingRecord& record);
    // An order ended or shrank. A negative amount is a debt.
    void release(AccountId account, Money amount);
    void on_budget(const Budget& budget);
    // Puts released money on the Board, and decides which accounts the ledger must hear about.
    void settle();

    // Makes the next report carry the account's totals, if the ledger may have others.
    void refresh(AccountId account);
    // Does so for every account at least once a second, however little has changed.
    void refresh_in_turn(Instant now);
    // For a new session.
    void report_all(std::uint32_t shard);
    void take_usage(std::uint32_t shard, std::vector<Usage>& usage);

    [[nodiscard]] Money free(AccountId account) const { return purses_[raw(account)].free(); }
    void prefetch(AccountId account) const {
        if (raw(account) < purses_.size()) prefetch_to_read(&purses_[raw(account)]);
    }

private:
    struct alignas(64) Purse {
        Total granted;
        Total returned;
        Total used;
        Total used_reported;
        Money unposted;  // Free, but not on the Board yet.
        float demand = 0;
        float demand_squares = 0;
        float wanted = 0;
        std::uint32_t orders = 0;
        bool touched = false;
        bool due = false;
        bool known = false;  // The ledger has heard that this account trades here.
        bool watched = false;
        bool waiting = false;
        bool recalled = false;

        [[nodiscard]] Money free() const { return free_of(granted, returned, used); }
        [[nodiscard]] double band() const {
            const Money reported_free = free_of(granted, returned, used_reported);
            return watched ? 0 : report_band * std::max(0.0, to_double(reported_free));
        }
        // Posting takes the account's cache line from the check thread, so small releases wait.
        [[nodiscard]] bool worth_posting() const { return unposted.micros > free().micros / 32; }
    };
    static_assert(sizeof(Purse) == 64);

    Purse& touch(AccountId account);
    void make_due(AccountId account);
    void post(AccountId account);
    Money take_from_board(AccountId account, Money keep);

    Board& board_;
    Table<Purse> purses_;
    std::vector<AccountId> touched_;
    std::vector<std::vector<AccountId>> due_;  // By shard.
    std::uint32_t batch_ = 0;
    Instant batch_due_;
};

}  // namespace headroom::gateway
