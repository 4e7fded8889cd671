#include "ledger/credit/unbooked_fills.h"

namespace headroom::ledger {

void UnbookedFills::state(const Books& books, bool charges_are_margin, CreditStatement& statement) {
    if (books.absentees().empty()) found_.clear();
    for (const Absentee& absentee : books.absentees()) {
        const auto [entry, is_new] = found_.try_emplace({absentee.incarnation, absentee.exchanges});
        Charges& charges = entry->second;
        for (std::size_t place = 0; is_new && place < books.size(); ++place) {
            const AccountId id = books.account_at(place);
            if (books.account(id).in_transit == 0) continue;
            const Money charge = books.account(id).stake_of(absentee.seat).in_transit;
            if (charge > Money{}) charges.emplace_back(id, charge);
        }
        if (!charges.empty() && !charges_are_margin) continue;

        std::erase_if(statement.seats, [&](const CreditSeat& seat) {
            return seat.incarnation == absentee.incarnation;
        });
        if (!charges.empty()) statement.unvalued.push_back(absentee.incarnation);
        for (const auto& [id, charge] : charges) {
            for (const CreditNodeId node : books.credit().tree.path_of(id)) {
                Money& most = statement.sums[CreditKey{node, CreditKind::margin}.place()].most;
                most = bounded((most + charge).micros);
            }
        }
    }
}

}  // namespace headroom::ledger
