// Ends a leader's round after about a millisecond, so that the next word is never far off.
//
// The core has no clock, so work is counted. One account's review may cost a hundred times as much
// as the next, so a number of accounts would bound nothing. The unit is about a microsecond.
#pragma once

#include <cstddef>

#include "ledger/tuning.h"

namespace headroom::ledger {

class Effort {
public:
    void begin_round(bool is_short) { left_ = is_short ? tuning::effort_per_round : PTRDIFF_MAX; }
    void add(std::size_t amount) { left_ -= static_cast<std::ptrdiff_t>(amount); }
    [[nodiscard]] bool is_spent() const { return left_ <= 0; }
    [[nodiscard]] bool is_half_spent() const { return left_ <= tuning::effort_per_round / 2; }

private:
    std::ptrdiff_t left_ = PTRDIFF_MAX;
};

}  // namespace headroom::ledger
