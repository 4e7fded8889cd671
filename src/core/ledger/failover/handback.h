// Returns a shard to its own node, so that failures and restarts don't pile shards up on one.
//
// A change of leader costs a moment without grants, and all that the leader had learned of the
// flow. So only a node that leads more than its share offers one back, and only in a quiet market.
#pragma once

#include "protocol/node.h"

namespace headroom::ledger {

struct HandbackOffer {
    static constexpr MessageType type = 413;
    std::uint32_t shard = 0;
};

class Handback {
public:
    // The stand-in's side. It is called at every tick.
    bool offer_due(Instant now, bool worthwhile) {
        if (!worthwhile) offer_at_ = now + settle_time;
        if (now < offer_at_) return false;
        offer_at_ = now + offer_interval;
        return true;
    }

    // The own node's side. One that the gateways could not reach must not keep trying.
    [[nodiscard]] bool accepts(Instant now) const { return now >= unfit_until_; }
    void on_cut_off(Instant now) { unfit_until_ = now + unfit_time; }

private:
    static constexpr Duration settle_time = 3s;
    static constexpr Duration offer_interval = 1s;
    static constexpr Duration unfit_time = 60s;

    Instant offer_at_;
    Instant unfit_until_;
};

}  // namespace headroom::ledger
