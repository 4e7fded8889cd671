// Decides which accounts are reviewed when prices move, so that no turn of the leader takes long.
//
// Reviewing a whole shard takes many milliseconds, and in a storm a step comes every few. But what
// was proved for an account stays true within what is left of its reach. So a step only narrows
// covers, which is cheap and safe, and reviews follow a few hundred at a time, busiest first.
#pragma once

#include "ledger/limits.h"

namespace headroom::ledger {

class Repricer {
public:
    Repricer(const Books& books, std::vector<AccountState>& states, Limits& limits,
             const ReferencePrices& prices, const OrderMarks& marks)
        : books_(books), states_(states), limits_(limits), prices_(prices), marks_(marks) {}

    // After a step, call on_step(), review what take_due() gives, and then call narrow_covers().
    // The new prices then go out in one version with covers that are good for them.
    void on_step(const ReferencePrices::Step& step);
    [[nodiscard]] std::span<const AccountId> take_due();
    void narrow_covers();

    void make_all_due();
    void on_reviewed(AccountId id, AccountState& state);
    [[nodiscard]] bool is_behind() const { return !due_.empty(); }

private:
    struct Due {
        float urgency = 0;
        std::uint32_t place = 0;
    };

    void make_due(std::size_t place);

    const Books& books_;
    std::vector<AccountState>& states_;
    Limits& limits_;
    const ReferencePrices& prices_;
    const OrderMarks& marks_;
    std::vector<Due> due_;
    std::vector<AccountId> taken_;
    std::vector<std::uint32_t> outreached_;  // By place. Their covers are wider than their reach.
    std::vector<std::uint32_t> doubted_;     // These were reviewed while a sweep was far behind.
};

}  // namespace headroom::ledger
