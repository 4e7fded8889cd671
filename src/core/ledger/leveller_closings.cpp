// Closable quantity is granted on request, and never levelled.
#include "ledger/leveller.h"

namespace headroom::ledger {

void Leveller::on_closing_usage(Seat seat, const ClosingUsage& usage, const AccountState& state) {
    const AccountBook& book = office_.books.account(usage.key.account);
    Session& session = sessions_.all()[seat];
    ClosingStake own;
    Quantity left = closable_of(book.outcome, usage.key);
    for (const ClosingStake& stake : book.closings) {
        if (stake.key != usage.key) continue;
        left -= stake.held();
        if (stake.incarnation == session.incarnation) own = stake;
    }
    const Quantity returned = std::max<Quantity>(0, usage.returned - own.returned);
    // A freeze that finds the account stopped already sends nothing new, and so withdraws nothing.
    const bool may_grant = !state.frozen && state.terms.stop != Reason::kill_switch &&
                           state.terms.stop != Reason::recalled;
    const Quantity granted =
        may_grant && usage.wanted <= left + returned ? std::max<Quantity>(0, usage.wanted) : 0;
    if (granted != 0 || returned != 0) {
        office_.commit(records::ClosingMoved{usage.key, session.incarnation, granted, returned});
    }
    if (may_grant && usage.wanted > 0) {
        session.closings.push_back({usage.key, own.granted + granted});
    }
}

}  // namespace headroom::ledger
