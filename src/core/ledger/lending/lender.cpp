#include "ledger/lending/lender.h"

#include <algorithm>

namespace headroom::ledger {

Lender::Lender(const Settings& settings, std::size_t founding_accounts, std::uint32_t node,
               bool spins)
    : spins(spins) {
    for (const std::uint32_t shard : settings.topology.shards_on(node)) {
        tills_.try_emplace(shard, ShardPlaces(Placement(settings.topology), shard),
                           founding_accounts + settings.additions_max);
    }
}

bool Lender::serve(Courier& courier) {
    const std::optional<Frame> frame = courier.receive_frame();
    if (!frame) return false;
    const auto answer = [&](const LoanAsk& ask, const ByScenario* lack) {
        const auto till = tills_.find(ask.shard);
        if (till == tills_.end()) return;
        if (const auto reply = till->second.lend(ask, lack)) courier.answer(*reply);
    };
    if (frame->type == LoanAsk::type) {
        if (const auto ask = wire::decode<LoanAsk>(frame->body)) answer(*ask, nullptr);
    } else if (frame->type == ScenarioAsk::type) {
        if (const auto ask = wire::decode<ScenarioAsk>(frame->body)) answer(ask->money, &ask->lack);
    }
    return true;
}

bool Lender::leads() const {
    return std::ranges::any_of(tills_, [](const auto& each) { return each.second.is_open(); });
}

}  // namespace headroom::ledger
