#include "ledger/prices/unspared.h"

namespace headroom::ledger {
namespace {

// Adopted orders count by themselves, and so come first in the position.
void for_each_surplus(const AccountBook& book, auto visit) {
    for (auto next = book.closings.begin(); next != book.closings.end();) {
        const ClosingKey key = next->key;
        Quantity all = 0;
        Quantity at_gateways = 0;
        for (; next != book.closings.end() && next->key == key; ++next) {
            all += next->held();
            if (next->incarnation != Incarnation{}) at_gateways += next->held();
        }
        if (key.right != Right::close || at_gateways <= 0) continue;
        const Quantity closable = -signed_quantity(key.side, book.position_in(key.instrument));
        const Quantity lots = std::min(at_gateways, all - closable);
        if (lots > 0) visit(key, lots);
    }
}

}  // namespace

Quantity surplus_rights(const AccountBook& book) {
    Quantity sum = 0;
    for_each_surplus(book, [&](const ClosingKey& /*key*/, Quantity lots) { sum += lots; });
    return sum;
}

double overpaid_by_surplus(const Basis& basis, const Marks& marks) {
    double sum = 0;
    for_each_surplus(basis.book, [&](const ClosingKey& key, Quantity lots) {
        if (!basis.reference.is_listed(key.instrument)) return;
        const Contract& listed = basis.reference.contract(key.instrument);
        const double now = Beliefs::Quote::of(key.instrument, listed, marks.ticks()).lot_value();
        double most = 0;
        for (const Beliefs::Origin origin : Beliefs::origins) {
            const auto then =
                marks.beliefs.before_lone_jump(key.instrument, listed, marks.ticks(), origin);
            if (then) most = std::max(most, sign_of(key.side) * (now - then->lot_value()));
        }
        sum += most * static_cast<double>(lots);
    });
    return sum;
}

Quantity lots_beyond_position(const AccountBook& book, const Lot& adopted) {
    const ClosingKey key{book.closings.empty() ? AccountId{} : book.closings.front().key.account,
                         adopted.instrument, adopted.side};
    Quantity lots =
        book.adopted_in(key) + signed_quantity(key.side, book.position_in(key.instrument));
    for (const ClosingStake& stake : book.closings_beside(key)) {
        if (stake.key == key && stake.incarnation != Incarnation{}) lots += stake.held();
    }
    return std::clamp<Quantity>(lots, 0, std::min(adopted.quantity, book.adopted_in(key)));
}

}  // namespace headroom::ledger
