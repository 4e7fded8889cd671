// Settles positions in what has ended, a bounded number in each turn. Late fills leave some, and so
// does a day that opens with more expiries than one turn may take.
#pragma once

#include "ledger/office.h"

namespace headroom::ledger {

class Leftovers {
public:
    explicit Leftovers(Office& office) : office_(office) {}

    // True if it has settled any.
    bool on_tick(Instant now);
    // Its last turn was full, so more may be left.
    [[nodiscard]] bool is_behind() const { return is_behind_; }

private:
    Office& office_;
    std::size_t next_ = 0;
    std::size_t unseen_ = 0;  // Accounts, since the day or the term began.
    std::uint32_t day_ = 0;
    bool is_behind_ = false;
};

}  // namespace headroom::ledger
