#include "ledger/unsettled_alert.h"

namespace headroom::ledger {

void UnsettledAlert::on_tick() {
    const Books& books = office_.books;
    if (std::exchange(told_day_, books.standing().day) == books.standing().day) return;
    std::set<InstrumentId> underlyings;
    for (std::size_t place = 0; place < books.size(); ++place) {
        for (const Holding& each : books.account(books.account_at(place)).holdings) {
            if (each.quantity == 0) continue;
            const Contract& contract = books.reference().contract(each.instrument);
            if (awaits_settlement(contract)) underlyings.insert(contract.underlying);
        }
    }
    for (const InstrumentId id : underlyings) {
        office_.host.log(Severity::alert,
                         fmt::format("accounts wait for the settlement price of {0}; give `expire "
                                     "{0} --price P`",
                                     books.reference().instrument(id).symbol));
    }
}

}  // namespace headroom::ledger
