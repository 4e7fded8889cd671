// Decides which accounts are counted by scenario, and proposes what each gateway keeps in stock.
//
// A refused order that money can't serve gets just what it loses. A part of what some scenarios
// have beyond the account's money is then shared out by demand, as money is.
#pragma once

#include "ledger/account_state.h"
#include "ledger/escrow/escrow.h"
#include "ledger/policies.h"

namespace headroom::ledger {

// The gateways that can take part in a split.
struct Roster {
    std::vector<Seat> seats;   // The responsive ones.
    std::size_t expected = 0;  // Those that have no seat yet, for which room is kept.
    Loans loans = Loans::far;

    friend bool operator==(const Roster&, const Roster&) = default;
};

class Stocker {
public:
    Stocker(const Office& office, const Sessions& sessions, Escrow& escrow, const Roster& roster,
            const model::Model& model)
        : office_(office), sessions_(sessions), escrow_(escrow), roster_(roster), model_(model) {}

    struct Outcome {
        bool needs_review = false;
        bool is_unfinished = false;  // It waits for something that takes a round trip.
        bool lacks_room = false;     // For a refused order.
        std::span<const Seat> stocked;
    };
    // Call it straight after the account's review.
    Outcome level(Instant now, AccountId id, const Safety& safety, Allocation& allocation);

    // How many such orders the account may have room for, going by what its open orders must lose.
    [[nodiscard]] double times_within_room(AccountId id, const Safety& safety,
                                           const Allocation& allocation, const Want& want) const;

private:
    struct Plan {
        Seat seat = 0;
        const Pool::Holder* holder = nullptr;
        bool is_wanted = false;
        bool is_urgent = false;  // Its order can't pass yet.
        double share = 0;
        double slope = 0;
        model::RoughLosses wanted;
    };

    [[nodiscard]] Counting counting_for(Instant now, const Safety& safety,
                                        const Allocation& allocation) const;
    [[nodiscard]] double stocked_part(const Allocation& allocation) const;
    void begin_plans(const Pool& pool, const Safety& safety, const Allocation& allocation);
    void plan_wants(AccountId id, const Allocation& allocation);
    bool plan_want(const Want& want, Plan& plan);
    static void plan_slope(const Want& want, Plan& plan);
    bool restock(AccountId id, const Safety& safety, Plan& plan, ByScenario stock, bool must_cut);
    void plan_shares(const Allocation& allocation, double largest);
    [[nodiscard]] ByScenario stock_for(const Plan& plan, double largest) const;

    const Office& office_;
    const Sessions& sessions_;
    Escrow& escrow_;
    const Roster& roster_;
    const model::Model& model_;
    std::vector<Plan> plans_;  // As the roster's seats.
    std::vector<Share> shares_;
    std::vector<Seat> stocked_;
    model::Losses free_{};  // Once all stocks and free money are back, less what is planned.
};

}  // namespace headroom::ledger
