// Gets back the budget of a dead gateway: give it up, seal its journal, close its logins.
//
// Each step is saved before the next begins, and may be done twice, so a new leader just carries
// on. The exchanges answer in the drop copy, and the books do the rest.
#pragma once

#include "ledger/sessions.h"

namespace headroom::ledger {

class Recovery {
public:
    Recovery(Office& office, Sessions& sessions) : office_(office), sessions_(sessions) {}

    bool on_message(Instant now, NodeId from, Frame frame);
    // A successor on the same machine has proved that the incarnation approves nothing more.
    void on_proven_dead(Incarnation incarnation);
    // Failing to reach the gateways by then, if there are any, is taken for this node's own fault.
    void expect_gateways(Instant by);
    // Call it when all that was committed has been appended.
    void on_tick(Instant now);

    [[nodiscard]] HolderState state_of(Instant now, Seat seat) const;
    // Most gateways were renewing earlier in this term, or were expected to, and are not.
    [[nodiscard]] bool has_lost_most(Instant now) const;
    // A new leader would wait a whole term again for one that is not.
    [[nodiscard]] bool all_are_renewing(Instant now) const;

private:
    struct Case {
        journal::Index given_up_by = 0;
        std::unique_ptr<journal::Sealer> sealer;
        Instant asked_at;
    };

    // Live gateways, each counted once however many incarnations it has.
    struct Roll {
        std::size_t known = 0;
        std::size_t renewing = 0;
    };

    [[nodiscard]] Roll call_roll(Instant now) const;
    void give_up(Seat seat, std::string_view why);
    void advance(Instant now, const Holder& holder);

    Office& office_;
    Sessions& sessions_;
    std::map<Incarnation, Case> cases_;
    Instant ticked_at_;
    std::optional<Instant> renewing_at_;
    Instant doubted_at_;  // When the fault could last have been on our own side.
};

}  // namespace headroom::ledger
