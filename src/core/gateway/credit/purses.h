// One incarnation's purses of the limits above the account, and its side of their escrow.
#pragma once

#include "gateway/credit/table.h"
#include "protocol/credit.h"

namespace headroom::gateway {

class CreditPurses {
public:
    CreditPurses(CreditTableHolder& holder, std::size_t accounts_max)
        : holder_(holder), accounts_max_(accounts_max), table_(holder.get()) {}
    // Takes all of this incarnation's credit off the table.
    ~CreditPurses();
    CreditPurses(const CreditPurses&) = delete;
    CreditPurses& operator=(const CreditPurses&) = delete;

    [[nodiscard]] const CreditTree& tree() const { return tree_; }
    [[nodiscard]] CreditTable* table() const { return table_; }
    // A later edition. If it returns true, all fills have been forgotten, and the open orders under
    // each key that has changed. They must be added again.
    [[nodiscard]] bool on_tree(const CreditTree& tree);

    // The check has taken this off the table.
    void on_taken(const CreditSlip& slip);
    // As the check does, from all or from none.
    [[nodiscard]] bool try_to_take(const CreditPath& path, ByKind amount);
    void on_refusal(Instant now, const CreditSlip& slip);
    void on_block(const CreditSlip& slip);
    // Open orders hold this much more, or less.
    void hold(const CreditPath& path, ByKind amount);
    // Takes back what was held under that edition, from the keys that still have it.
    void release_since(std::uint32_t edition, const CreditPath& path, ByKind amount);
    void add_fill(const CreditPath& path, ByKind amount);
    // A shard counts the fill now, so it leaves the purses.
    void end_fill(const CreditPath& path, ByKind amount);

    void on_update(const CreditUpdate& update);
    // The home can't be heard, and so can't say that prices have used a limit up.
    void freeze_all();
    // Brings the table up to date, and decides what the home must hear about.
    void settle();
    void on_tick(Instant now, Duration retry_after);

    // For a new session.
    void report_all();
    // Call it just after settle().
    void take_usage(std::vector<CreditUsage>& usage);

private:
    struct alignas(64) Purse {
        // Every order touches this cache line.
        WideMicros open = 0;
        WideMicros filled = 0;
        Money posted;  // What is on the table, before the orders that are still in the ring.
        Money wanted;
        Money held;
        bool is_touched = false;
        bool is_due = false;
        bool is_frozen = false;
        bool is_watched = false;

        Money open_max = unlimited;
        Money held_told;  // These three are as the home has them.
        Money used_told;
        Money open_told;
        Instant wanted_at;

        [[nodiscard]] Money used() const { return bounded(open + filled); }
        [[nodiscard]] Money free() const { return held - used(); }
    };

    Purse& touch(CreditKey key);
    void make_due(CreditKey key);
    void post(CreditKey key, Purse& purse);
    void give_back(CreditKey key, Purse& purse, Money keep);
    void freeze(CreditKey key);
    void publish_tree();
    void settle(CreditKey key, Purse& purse);

    CreditTableHolder& holder_;
    const std::size_t accounts_max_;
    CreditTable* table_;
    CreditTree tree_;
    std::vector<Purse> purses_;  // By the place of each key.
    std::vector<CreditKey> touched_;
    std::vector<CreditKey> due_;
    std::vector<CreditKey> wanting_;
    std::size_t turn_ = 0;
    Instant turn_due_;
};

}  // namespace headroom::gateway
