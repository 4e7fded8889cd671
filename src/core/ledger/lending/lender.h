// Answers gateways' checks from memory, for the shards that its ledger node leads.
//
// It has a thread of its own, as a leader's turn can take longer than an order may wait.
#pragma once

#include <map>

#include "ledger/lending/till.h"
#include "protocol/courier.h"
#include "protocol/settings.h"

namespace headroom::ledger {

class Lender {
public:
    // One that `spins` never sleeps while it leads, so leaders leave most of the room with it.
    Lender(const Settings& settings, std::size_t founding_accounts, std::uint32_t node, bool spins);

    // For the lender's thread. False if nobody had asked.
    bool serve(Courier& courier);
    [[nodiscard]] bool leads() const;

    [[nodiscard]] Till& till_of(std::uint32_t shard) { return tills_.at(shard); }

    const bool spins;

private:
    std::map<std::uint32_t, Till> tills_;  // By shard.
};

}  // namespace headroom::ledger
