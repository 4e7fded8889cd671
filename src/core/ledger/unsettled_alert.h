// Tells the operator, once a day, of holders that wait for a morning's settlement price.
#pragma once

#include "ledger/office.h"

namespace headroom::ledger {

class UnsettledAlert {
public:
    explicit UnsettledAlert(Office& office) : office_(office) {}

    void on_tick();

private:
    Office& office_;
    std::uint32_t told_day_ = 1;  // Nothing has expired on the first.
};

}  // namespace headroom::ledger
