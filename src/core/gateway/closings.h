// The rights to close and to trade that one incarnation holds. They are fetched when an order needs
// them, and go back soon if it doesn't come again, since another gateway may need them next. Only a
// stock of the right to trade, or of cash, stays until it is recalled.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <vector>

#include "gateway/board.h"
#include "protocol/excess.h"

namespace headroom::gateway {

class Closings {
public:
    explicit Closings(Board& board) : board_(board) {}
    ~Closings();
    Closings(const Closings&) = delete;
    Closings& operator=(const Closings&) = delete;

    // An order was refused, or is waiting. It may turn out to need only the `least`.
    void want(Instant now, const ClosingKey& key, Need need, Bid bid = {},
              Quantity least = any_quantity);
    // The check has taken this much off the Board. Below zero, it was of the account's cash.
    void on_taken(Instant now, const ClosingKey& key, Quantity quantity);
    // Open orders hold this much more, or less. What the check has not taken is an overdraft.
    void hold(const ClosingKey& key, Quantity quantity, WideMicros cost = 0);
    // Gives back all that these accounts have unspent. They ascend.
    void give_up(std::span<const AccountId> accounts);
    // And all that is unspent for the shard's short sales.
    void give_up_locates(std::uint32_t shard);
    // Its open orders may have an excess, until the ledger says that they have none.
    void doubt(const ClosingKey& key);
    // An amend that adds no lots was refused, or is waiting.
    void want_excess(const ClosingKey& key);
    // `any_quantity` if it is not known.
    [[nodiscard]] Quantity excess_of(const ClosingKey& key) const;
    // Whether such an order needs the right to trade, and whether that has a price.
    enum class Counted : std::uint8_t { no, lots, cost };
    [[nodiscard]] Counted counted(const ClosingKey& key) const {
        return counts_any() ? look_up(key) : Counted::no;
    }
    [[nodiscard]] bool counts_any() const { return board_.client_terms.counts_lots(); }
    void on_grant(Instant now, const ClosingGrant& grant);
    void expire(Instant now);

    void report_all();
    void take_usage(std::uint32_t shard, std::vector<ClosingUsage>& usage);

private:
    struct Totals {
        Quantity granted = 0;
        Quantity returned = 0;
        Quantity resting = 0;
        WideMicros cost = 0;
        Bid bid;
        CoverGrounds grounds;
        bool has_asked_for_cost = false;

        [[nodiscard]] bool has_ended() const {
            return granted == returned && resting == 0 && cost == 0;
        }
    };
    struct Wish {
        Need sum;
        Quantity smallest = any_quantity;
        Quantity added_min = any_quantity;
        bool spends = false;
        bool asks_for_excess = false;
        Bid bid;
    };
    struct Posted {
        ClosingKey key;
        Instant held_until;
        Instant bound_until = Instant::max();
        bool is_stock = false;
    };

    [[nodiscard]] Counted look_up(const ClosingKey& key) const;
    void give_up_if(const auto& is_due);
    Posted* posted(const ClosingKey& key);
    void give_back(const ClosingKey& key, Quantity quantity);
    void lift_bound(Posted& posted);
    // Empties the key's slot, and gives what the key held there.
    std::pair<Posted&, Quantity> take_slot(const ClosingKey& key);
    [[nodiscard]] Instant end_of_bound(Instant now) const;
    void set_excess(const ClosingKey& key, Quantity lots);
    void on_excess(Instant now, const Excess& excess);
    void ask_about_doubts(Instant now);

    Board& board_;
    std::map<ClosingKey, Totals> totals_;
    std::map<ClosingKey, Wish> due_;
    std::map<std::size_t, Posted> posted_;  // By place in the Board's table.
    Instant expire_at_;
    std::map<ClosingKey, Quantity> excesses_;  // As excess_of() gives them. None is zero.
    std::deque<ClosingKey> unanswered_;        // It may have more than those.
    std::set<ClosingKey> awaited_;             // An amend needs their excesses on the Board.
    Instant ask_at_;
};

}  // namespace headroom::gateway
