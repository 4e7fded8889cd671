// What gateways hold of one account's room by scenario, beside their budgets in money.
//
// Each figure is the most that its gateway may have: what it last reported, and all that has been
// sent to it since. Only holders are stored. None of it is in the journal.
#pragma once

#include <memory>

#include "base/prefetch.h"
#include "model/rounded.h"
#include "protocol/budget.h"
#include "records/shard_records.h"

namespace headroom::ledger {

// How much money gateways may hold beside a pool.
struct Capacity {
    double all = 0;                   // In every scenario,
    double where_stocked = HUGE_VAL;  // and in those where a gateway has a stock.
};

// What may be out by scenario, as of an account's review.
struct Bound {
    double kept = HUGE_VAL;  // Of the room in every scenario: for money, prices and the allowance.
    double slope = 0;        // All terms that a gateway may have allow for this much.
};

[[nodiscard]] float largest_fall(const ByScenario& before, const ByScenario& after);

class Pool {
public:
    // One stock is on its way at a time.
    enum class Stocking : std::uint8_t {
        answered,
        unknown,  // It is from an earlier session, and taken to be all that is held.
        unsent,
        sent,
    };
    struct Holder {
        Stocking stocking = Stocking::answered;
        bool has_stock = false;  // Or may still have the last.
        ByScenario held;
        ByScenario open;
        ByScenario stock;
        std::array<std::uint8_t, scenarios_max> is_stocked{};

        [[nodiscard]] bool awaits_answer() const { return stocking >= Stocking::unsent; }
    };

    [[nodiscard]] const model::Losses& held() const { return held_; }
    [[nodiscard]] double slope() const { return slope_; }
    [[nodiscard]] bool empty() const { return parts_ == 0; }
    // It has not even a holder's open orders.
    [[nodiscard]] bool is_unused() const {
        return empty() && std::ranges::none_of(holders_, [](const auto& each) { return !!each; });
    }
    [[nodiscard]] bool has_stocks() const { return stocks_ != 0; }
    [[nodiscard]] Capacity capacity(const model::Losses& room) const;
    // No more than what the holders' open orders lost, as of their last reports.
    [[nodiscard]] model::Losses open() const;

    // Null if the seat holds nothing.
    [[nodiscard]] const Holder* holder(records::Seat seat) const {
        return seat < holders_.size() ? holders_[seat].get() : nullptr;
    }
    [[nodiscard]] double slope_of(records::Seat seat) const;
    // It reads the pool's first lines, which whoever calls it has asked for before.
    void prefetch(records::Seat seat) const { prefetch_item(holders_, seat); }
    [[nodiscard]] double most_of(records::Seat seat) const;  // In any scenario.
    // What the gateways that this leader has never heard may hold between them.
    [[nodiscard]] const Holder* unheard() const { return unheard_.get(); }

    void inherit(const ByScenario& ceiling);
    // The unheard don't have this, but for what its gateway may have made of so much money.
    void on_heard(const ByScenario& held, double money);
    // They have no more than this in any scenario.
    void bound_inheritance(double most, double slope);
    void end_inheritance();

    void on_report(records::Seat seat, const ScenarioUsage& usage, bool is_first);
    void on_loan(records::Seat seat, std::uint64_t number, const ByScenario& amounts);
    // These two are true if anything has ended.
    bool end_loans(records::Seat seat, std::uint64_t settled);
    bool end_holding(records::Seat seat);
    void set_stock(records::Seat seat, const ByScenario& stock);
    // Null unless the seat has one that is yet to be sent.
    const ByScenario* take_stock(records::Seat seat);

private:
    struct Lent {
        records::Seat seat = 0;
        std::uint64_t number = 0;
        ByScenario amounts;
    };

    Holder& edit(records::Seat seat);
    void count(const ByScenario& amounts, int times);
    void set_held(Holder& holder, const ByScenario& held);
    void mark_stocked(Holder& holder, const ByScenario& stock, bool keeps_old);

    int parts_ = 0;
    int stocks_ = 0;
    double slope_ = 0;
    std::vector<std::unique_ptr<Holder>> holders_;  // By seat.
    std::unique_ptr<Holder> unheard_;
    std::vector<Lent> loans_;
    model::Losses held_{};
    std::array<std::uint16_t, scenarios_max> stocked_{};  // How many holders are.
};

}  // namespace headroom::ledger
