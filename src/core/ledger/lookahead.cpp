#include "ledger/lookahead.h"

#include "ledger/books/prefetch.h"

namespace headroom::ledger {

void Lookahead::ask_headers(AccountId id, Seat seat) const {
    if (!books_.owns(id)) return;
    const AccountBook& book = books_.account(id);
    const auto& [safety, allocation] = states_[books_.place_of(id)];
    prefetch_between(&book, &book.slack_lent);
    prefetch_between(&allocation, &allocation + 1);
    if (seat != every_seat) {
        prefetch_to_read(&book.closings);
        prefetch_to_read(&safety.terms);
        return prefetch_to_read(&safety.risen_in_transit);
    }
    prefetch_between(&book.closings, &book + 1);
    prefetch_between(&safety, &safety.room.by_scenario());
}

void Lookahead::ask_arrays(AccountId id, Seat seat) const {
    if (!books_.owns(id)) return;
    const AccountBook& book = books_.account(id);
    const auto& [safety, allocation] = states_[books_.place_of(id)];
    if (seat == every_seat) {
        safety.room.gauge().prefetch();
        if (safety.loan) prefetch_to_read(safety.loan.get());
        return prefetch_start(allocation.seats);
    }
    prefetch_item(book.stakes, seat);
    prefetch_item(book.fills, book.fills_near(seat));
    prefetch_item(allocation.seats, seat);
    prefetch_item(allocation.scenario_seats, seat);
}

}  // namespace headroom::ledger
