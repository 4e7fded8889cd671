// Takes each exchange's drop copy into the journal, and confirms it only once it is saved there.
#pragma once

#include "ledger/budgets.h"

namespace headroom::ledger {

class DropCopies {
public:
    DropCopies(Office& office, Budgets& budgets, std::uint32_t node, Instant now)
        : office_(office),
          budgets_(budgets),
          node_(node),
          streams_(office.settings.topology.exchanges, {.heard_at = now, .via = node}) {}

    void on_batch(Instant now, std::uint32_t exchange, const DropBatch& batch);
    void confirm(Instant now);

private:
    struct Stream {
        std::uint64_t confirmed = 0;
        Instant confirmed_at;
        Instant heard_at;
        std::uint32_t via = 0;  // The ledger node that talks to the exchange. See detour.h.
        Instant via_since;
    };

    void choose_route(Instant now, Stream& stream) const;
    void charge_if_tokenless(DropEvent& event);

    Office& office_;
    Budgets& budgets_;
    std::uint32_t node_;
    std::vector<Stream> streams_;
};

}  // namespace headroom::ledger
