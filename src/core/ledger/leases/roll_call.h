// Tells dead gateways from an outage on our own side, which must never be taken for 60 deaths.
//
// A leader trusts its own ears while at least half of the gateways renew. If fewer do, it asks the
// keepers, to whom every gateway writes all the time: one that they have lost too is left out of
// the count. But the keepers may be cut off together with us. So they are asked only while we hear
// some gateway and every exchange.
#pragma once

#include "journal/ballot.h"
#include "ledger/leases/sessions.h"

namespace headroom::ledger {

class RollCall {
public:
    RollCall(Office& office, const Sessions& sessions) : office_(office), sessions_(sessions) {}

    bool on_message(Instant now, NodeId from, Frame frame);
    void on_tick(Instant now, std::size_t exchanges_heard);
    // Failing to reach the gateways by then, if there are any, is taken for this node's own fault.
    void expect_gateways(Instant by);

    // A lease that has run out by now is the gateway's fault.
    [[nodiscard]] bool can_judge(Instant now) const;
    // Most gateways were renewing earlier in this term, or were expected to, and are not.
    [[nodiscard]] bool has_lost_most(Instant now) const;
    // A new leader would wait a whole term again for one that is not.
    [[nodiscard]] bool all_are_renewing(Instant now) const;

private:
    // Live gateways, each counted once however many incarnations it has.
    struct Roll {
        std::size_t known = 0;
        std::size_t expected = 0;  // Without those that the keepers have lost too.
        std::size_t renewing = 0;
    };

    [[nodiscard]] Roll count(Instant now) const;
    [[nodiscard]] bool is_renewing(Instant now, const Session& session) const;
    [[nodiscard]] bool is_lost_to_keepers(Incarnation incarnation) const;
    void ask_keepers(Instant now);

    Office& office_;
    const Sessions& sessions_;
    std::map<Incarnation, journal::Ballot> inquiries_;
    Instant ticked_at_;
    Instant connected_at_;  // When we last heard any gateway or exchange, or were paused.
    std::optional<Instant> renewing_at_;
    Instant doubted_at_;  // When the fault could last have been on our own side.
    Instant asks_from_;   // Until then the keepers may have been cut off together with us.
};

}  // namespace headroom::ledger
