// Keeps the lender from gateways that the leader has stopped hearing.
//
// A successor holds all that its predecessor's lender had for each gateway that may have borrowed
// it. Once the journal says that a gateway is barred, it has every loan to that one too. It also
// gets what that one holds by scenario. So a gateway that was away already holds up nobody else's
// money. See journal/bugs/unheard-borrower.md.
#pragma once

#include "ledger/lending/till.h"
#include "ledger/prices/blind_spots.h"

namespace headroom::ledger {

class Bars {
public:
    Bars(Office& office, const Sessions& sessions, Escrow& escrow, Till* till)
        : office_(office), sessions_(sessions), escrow_(escrow), till_(till) {}

    // Call these two in each round, and book the loans in between.
    void tell_lender(Instant now, const BlindSpots& spots);
    void note();
    // Call it before anything of a report goes into the books.
    void on_usage(Seat seat, bool is_first);

private:
    void note_holdings();

    Office& office_;
    const Sessions& sessions_;
    Escrow& escrow_;
    Till* const till_;
    std::vector<Incarnation> away_;
    std::vector<Incarnation> barred_;  // Those, and any that a successor may still take to be so.
    std::optional<journal::Index> noted_by_;
};

}  // namespace headroom::ledger
