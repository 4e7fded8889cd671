// The right to close a position is granted on request, and never levelled. It buys no room: it only
// keeps reduce-only orders, on all gateways together, within the position.
#include "ledger/allocation/leveller.h"

namespace headroom::ledger {

void Leveller::on_closing_usage(Seat seat, const ClosingUsage& usage, const Safety& safety) {
    const ClosingKey& key = usage.key;
    const AccountBook& book = office_.books.account(key.account);
    Session& session = sessions_.all()[seat];
    ClosingStake own;
    Quantity left = -signed_quantity(key.side, book.position_in(key.instrument));
    for (const ClosingStake& stake : book.closings) {
        if (stake.key != key) continue;
        left -= stake.granted - stake.returned;
        if (stake.incarnation == session.incarnation) own = stake;
    }
    // Nothing says which of a dead gateway's orders were reduce-only.
    for (const Lot& lot : book.resting) {
        const bool is_alike = lot.instrument == key.instrument && lot.side == key.side;
        if (is_alike && lot.seat == adopted_seat) left -= lot.quantity;
    }
    const Quantity returned = std::max<Quantity>(0, usage.returned - own.returned);
    // A gateway gives a quantity back when it fills, and the position must show that fill first.
    const bool can_tell = book.in_transit == 0 && safety.terms.stop != Reason::kill_switch;
    const Quantity granted =
        can_tell && usage.wanted <= left + returned ? std::max<Quantity>(0, usage.wanted) : 0;
    if (granted != 0 || returned != 0) {
        office_.commit(records::ClosingMoved{key, session.incarnation, granted, returned});
    }
    if (can_tell && usage.wanted > 0) session.closings.push_back({key, own.granted + granted});
}

}  // namespace headroom::ledger
