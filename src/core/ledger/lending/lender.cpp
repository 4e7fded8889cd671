#include "ledger/lending/lender.h"

#include <algorithm>

namespace headroom::ledger {

Lender::Lender(const Settings& settings, std::size_t founding_accounts, std::uint32_t node,
               bool spins)
    : spins(spins) {
    for (const std::uint32_t shard : settings.topology.shards_on(node)) {
        tills_.try_emplace(shard, settings.topology.shards,
                           founding_accounts + settings.additions_max);
    }
}

bool Lender::serve(Courier& courier) {
    const std::optional<LoanAsk> ask = courier.receive<LoanAsk>();
    if (!ask) return false;
    const auto till = tills_.find(ask->shard);
    if (till == tills_.end()) return true;
    if (const std::optional<LoanReply> reply = till->second.lend(*ask)) courier.answer(*reply);
    return true;
}

bool Lender::leads() const {
    return std::ranges::any_of(tills_, [](const auto& each) { return each.second.is_open(); });
}

}  // namespace headroom::ledger
