// What the check may spend of the limits above the account.
//
// An order takes from several purses, and a locked instruction for each would cost more than the
// rest of this check. So each has two running totals with one writer each. Whoever lowers their
// difference passes the gate and then reads the other's total, so one of the two sees the other.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>

#include "base/huge_pages.h"
#include "protocol/credit_tree.h"
#include "protocol/total.h"

namespace headroom::gateway {

// What an approval took, or what a refused order lacked.
struct CreditSlip {
    CreditPath path;
    ByKind lot;  // What each of its lots holds.
    ByKind amount;
};

struct CreditTable {
    static constexpr std::size_t slips_max = 1 << 14;

    struct Line {
        std::atomic<Total> taken{};    // The check writes it,
        std::atomic<Total> allowed{};  // and the agent this.

        [[nodiscard]] Money free() const {
            return allowed.load(std::memory_order_acquire) - taken.load(std::memory_order_acquire);
        }
    };
    struct Bound {
        std::atomic<Money> room{unlimited};  // An order that needs more can't fit anywhere.
        std::atomic<Money> limit{unlimited};
    };
    struct alignas(16) SharedPath {
        using Words = std::array<std::uint64_t, 2>;
        std::array<std::atomic<std::uint64_t>, 2> words{};

        [[nodiscard]] CreditPath load() const {
            return std::bit_cast<CreditPath>(Words{words[0].load(), words[1].load()});
        }
        void store(CreditPath path) {
            words[0].store(std::bit_cast<Words>(path)[0]);
            words[1].store(std::bit_cast<Words>(path)[1]);
        }
    };
    // It goes with the ring's record of that serial.
    struct alignas(64) FiledSlip {
        std::atomic<std::uint64_t> serial{0};
        CreditSlip slip;
    };

    explicit CreditTable(std::size_t accounts_max) : paths(accounts_max) {}

    static void add(std::atomic<Total>& own, Money amount) {
        own.store(own.load(std::memory_order_relaxed) += amount, std::memory_order_release);
    }
    void pass_gate() { gate.fetch_add(1); }

    // A node on a path has a bit for each kind that it doesn't limit.
    static constexpr CreditNodeId lacks(CreditKind kind) { return credit_nodes_max << raw(kind); }
    static void for_each_key(const CreditPath& path, auto visit) {
        for (const CreditNodeId marked : path.nodes) {
            if (marked == 0) return;
            const auto node = static_cast<CreditNodeId>(marked % credit_nodes_max);
            using enum CreditKind;
            if ((marked & lacks(margin)) == 0) visit(CreditKey{node, margin});
            if ((marked & lacks(daily_value)) == 0) visit(CreditKey{node, daily_value});
        }
    }

    Table<SharedPath> paths;  // By account.
    Table<Line> lines = Table<Line>(credit_nodes_max * credit_kinds.size());
    Table<Bound> bounds = Table<Bound>(lines.size());
    Table<FiledSlip> slips = Table<FiledSlip>(slips_max);
    // It is odd while limits are being added or lowered. An order must be checked under one.
    std::atomic<std::uint32_t> version{0};

    alignas(64) std::atomic<std::uint32_t> gate{0};
    alignas(64) std::atomic<std::uint64_t> slips_read{0};
    std::mutex names_mutex;  // The check never takes it.
    std::vector<std::string> names;
};

// A firm that sets no such limit has no table.
class CreditTableHolder {
public:
    [[nodiscard]] CreditTable* get() const { return shared_.load(std::memory_order_acquire); }
    // For the agent.
    CreditTable& make(std::size_t accounts_max) {
        own_ = std::make_unique<CreditTable>(accounts_max);
        own_->version = 1;
        shared_.store(own_.get());
        return *own_;
    }

private:
    std::atomic<CreditTable*> shared_{nullptr};
    std::unique_ptr<CreditTable> own_;
};

// What an order holds while either it or its amend may trade.
constexpr Money held_while_amending(Money old_lot, Quantity old_lots, Money lot, Quantity lots) {
    const Quantity both = std::min(old_lots, lots);
    return std::clamp(for_lots(std::max(old_lot, lot), both) + for_lots(lot, lots - both),
                      for_lots(old_lot, old_lots), money_max);
}

// A buy trades at no more than its limit, and a sale at no less than the market.
inline Money value_of_lot(Side side, Price worst_price, double market, double multiplier) {
    // The market's price is a float, and an order at it must not count for more than its own.
    constexpr double rounding = 1 - 1e-7;
    const bool is_bound = (side == Side::buy) == (market >= 0);
    const Price at_market{static_cast<std::int64_t>(is_bound ? 0 : market * (1e6 * rounding))};
    return std::max(lot_value(worst_price, multiplier), lot_value(at_market, multiplier));
}

}  // namespace headroom::gateway
