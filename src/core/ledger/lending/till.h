// The money that a shard's lender can lend, shared between its thread and the leader's.
//
// The leader puts in only what the journal already counts as gone, so a loan needs no sync. Either
// side may take money out at any time, and whoever takes it owns it.
#pragma once

#include <atomic>
#include <boost/lockfree/spsc_queue.hpp>
#include <mutex>
#include <vector>

#include "protocol/loan.h"

namespace headroom::ledger {

struct Loan {
    Incarnation incarnation{};
    AccountId account{};
    Money amount;
};

class Till {
public:
    Till(std::uint32_t shards, std::size_t accounts_max);

    // For the leader. The till is empty at the start and the end of a term.
    void open(std::uint64_t epoch);
    void close() { open(0); }
    void put(AccountId account, Money amount);
    [[nodiscard]] Money take(AccountId account, Money most);
    [[nodiscard]] bool next_loan(Loan& loan) { return loans_.pop(loan); }

    // For the lender. Empty if the ask is for another term, or is not its gateway's latest.
    [[nodiscard]] std::optional<LoanReply> lend(const LoanAsk& ask);
    [[nodiscard]] bool is_open() const { return epoch_.load(std::memory_order_relaxed) != 0; }

private:
    struct Asker {
        Incarnation incarnation{};
        std::uint64_t number = 0;
    };

    std::atomic<std::int64_t>& cash_of(AccountId account) { return cash_[raw(account) / shards_]; }

    const std::uint32_t shards_;
    std::mutex term_mutex_;  // A loan belongs to one term. The leader takes it only between two.
    std::atomic<std::uint64_t> epoch_{0};
    std::vector<std::atomic<std::int64_t>> cash_;
    boost::lockfree::spsc_queue<Loan> loans_;
    std::vector<Asker> askers_;  // By gateway.
};

}  // namespace headroom::ledger
