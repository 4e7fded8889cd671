// Judges approvals against the limits above the account, from what clients and exchanges saw.
//
// It takes a limit's use at its least: orders end when their exchange says so, a sale is worth its
// limit, and holdings need the least margin of any prices that may still count. What a fill adds
// beyond its order's hold counts only once the ledger must have known of it for a while.
#pragma once

#include "audit/orders.h"

namespace headroom::audit {

// A change in what one account uses.
struct CreditStep {
    std::int64_t time_ns = 0;
    AccountId account{};
    bool is_approval = false;
    std::array<double, credit_kinds.size()> added{};
};

void add_credit_steps(const Evidence& evidence, AccountId account, const Story& story,
                      std::vector<CreditStep>& steps);

// Finds over_credit_margin and over_daily_value.
void judge_credit(const Evidence& evidence, std::vector<std::vector<CreditStep>> parts,
                  Findings& findings);

}  // namespace headroom::audit
