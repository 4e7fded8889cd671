// Takes each exchange's drop copy into the journal, and confirms it only once it is saved there.
#pragma once

#include "ledger/budgets.h"

namespace headroom::ledger {

class DropCopies {
public:
    DropCopies(Office& office, Budgets& budgets)
        : office_(office), budgets_(budgets), confirmed_(office.settings.topology.exchanges) {}

    void on_batch(Instant now, NodeId from, const DropBatch& batch);
    void confirm(Instant now);

private:
    struct Confirmed {
        std::uint64_t position = 0;
        Instant at;
    };

    void charge_if_tokenless(DropEvent& event);

    Office& office_;
    Budgets& budgets_;
    std::vector<Confirmed> confirmed_;
};

}  // namespace headroom::ledger
