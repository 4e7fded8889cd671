// Keeps the exchanges told of the positions that reduce-only orders close. See HeldPositions.
#pragma once

#include <map>
#include <set>

#include "ledger/office.h"
#include "protocol/positions.h"

namespace headroom::ledger {

class PositionTeller {
public:
    explicit PositionTeller(Office& office) : office_(office) {}

    void on_position_changed(AccountId id) { due_.insert(id); }
    void on_granted(const ClosingKey& key);
    void tell(Instant now);

private:
    Office& office_;
    std::set<AccountId> due_;
    std::map<AccountId, std::map<InstrumentId, Quantity>> told_;
    Instant repeat_at_;
    std::uint32_t edition_ = 0;
};

}  // namespace headroom::ledger
