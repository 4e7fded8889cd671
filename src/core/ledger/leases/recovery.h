// Gets back the budget of a dead gateway: give it up, seal its journal, close its logins.
//
// Each step is saved before the next begins, and may be done twice, so a new leader just carries
// on. The exchanges answer in the drop copy, and the books do the rest.
#pragma once

#include "ledger/leases/sessions.h"

namespace headroom::ledger {

class Recovery {
public:
    Recovery(Office& office, Sessions& sessions) : office_(office), sessions_(sessions) {}

    bool on_message(Instant now, NodeId from, Frame frame);
    // A successor on the same machine has proved that the incarnation approves nothing more.
    void on_proven_dead(Incarnation incarnation);
    // Call it when all that was committed has been appended. See roll_call.h for `can_judge`.
    void on_tick(Instant now, bool can_judge);

    [[nodiscard]] HolderState state_of(Instant now, Seat seat) const;

private:
    struct Case {
        journal::Index given_up_by = 0;
        std::unique_ptr<journal::Sealer> sealer;
        Instant asked_at;
    };

    void give_up(Seat seat, std::string_view why);
    void report_silences(Instant now);
    void ask_added_exchanges(Instant now);
    void close_uncounted(std::uint32_t exchange, std::span<const Incarnation> logins);
    void advance(Instant now, const Holder& holder);

    Office& office_;
    Sessions& sessions_;
    std::map<Incarnation, Case> cases_;
    Instant silences_reported_at_;
    Instant added_asked_at_;
};

}  // namespace headroom::ledger
