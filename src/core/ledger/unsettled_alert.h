// Tells the operator, once a day, of holders that wait for a morning's settlement price, and of a
// business date that the clock has left behind.
#pragma once

#include "ledger/office.h"

namespace headroom::ledger {

// Whether the date of a day that was opened then is over everywhere.
bool is_behind_clock(Date today, std::int64_t opened_wall_ns, std::int64_t wall_ns);

class UnsettledAlert {
public:
    explicit UnsettledAlert(Office& office) : office_(office) {}

    void on_tick();

private:
    void check_date();

    Office& office_;
    std::uint32_t told_day_ = 1;    // Nothing has expired on the first.
    std::uint32_t day_behind_ = 1;  // Nor was it opened.
};

}  // namespace headroom::ledger
