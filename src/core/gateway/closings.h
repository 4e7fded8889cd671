// The rights to close that one incarnation holds. They are fetched when a reduce-only order needs
// them, and go back soon if it doesn't come again, since another gateway may need them next.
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

    // An order was refused, or is waiting.
    void want(Instant now, const ClosingKey& key, Quantity quantity);
    // An order has taken this much off the Board, and holds it until on_ended().
    void on_spent(Instant now, const ClosingKey& key, Quantity quantity);
    void on_ended(const ClosingKey& key, Quantity quantity);
    void on_grant(Instant now, const ClosingGrant& grant);
    void expire(Instant now);

    void report_all();
    void take_usage(std::uint32_t shard, std::vector<ClosingUsage>& usage);

private:
    struct Totals {
        Quantity granted = 0;
        Quantity returned = 0;
        Quantity resting = 0;
    };
    struct Wish {
        Quantity sum = 0;
        Quantity smallest = any_quantity;
    };
    struct Posted {
        ClosingKey key;
        Instant held_until;
        Instant bound_until = Instant::max();
    };

    Posted* posted(const ClosingKey& key);
    void give_back(const ClosingKey& key, Quantity quantity);
    void lift_bound(Posted& posted);

    Board& board_;
    std::map<ClosingKey, Totals> totals_;
    std::map<ClosingKey, Wish> due_;
    std::map<std::size_t, Posted> posted_;  // By place in the Board's table.
};

}  // namespace headroom::gateway
