// The closable quantities that one incarnation holds. They are fetched when an order needs them,
// and go back soon if it doesn't come again, since another gateway may need them next.
#pragma once

#include <map>
#include <vector>

#include "gateway/board.h"

namespace headroom::gateway {

class Closings {
public:
    explicit Closings(Board& board) : board_(board) {}
    ~Closings();
    Closings(const Closings&) = delete;
    Closings& operator=(const Closings&) = delete;

    void want(const ClosingKey& key, Quantity quantity);
    void give_back(const ClosingKey& key, Quantity quantity);
    void on_grant(Instant now, const ClosingGrant& grant);
    // Takes what is unspent off the Board.
    void withdraw(AccountId account);
    void expire(Instant now);

    void report_all();
    void take_usage(std::uint32_t shard, std::vector<ClosingUsage>& usage);

private:
    struct Totals {
        Quantity granted = 0;
        Quantity returned = 0;
    };

    Board& board_;
    std::map<ClosingKey, Totals> totals_;
    std::map<ClosingKey, Quantity> due_;  // With the quantity wanted.
    std::map<AccountId, Instant> on_board_until_;
};

}  // namespace headroom::gateway
