// An excess is the lots by which an account's open orders on one side of an instrument pass what
// its terms allow. New terms, a lower locate or an outside trade can make one. Such orders stay
// open, but an amend moves none of them towards the market unless it takes the excess off.
//
// The question and its answer travel with the rights to trade, and so in order with the terms.
#pragma once

#include "protocol/budget.h"

namespace headroom {

inline constexpr std::uint64_t asks_for_excess = 2;  // A bit of ClosingUsage::spends.

struct Excess {
    static constexpr Errand errand{4};

    ClosingKey key;
    Quantity lots = 0;
    Reason reason = Reason::none;  // The rule that they pass.

    [[nodiscard]] ClosingGrant as_grant() const {
        return {.key = key, .errand = errand, .free_max = lots, .reason = reason};
    }
    [[nodiscard]] static Excess in(const ClosingGrant& grant) {
        return {grant.key, grant.free_max, grant.reason};
    }
};

}  // namespace headroom
