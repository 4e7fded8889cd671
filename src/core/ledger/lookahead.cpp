#include "ledger/lookahead.h"

#include "base/prefetch.h"

namespace headroom::ledger {

void Lookahead::ask_headers(AccountId id, Seat seat) const {
    if (!books_.owns(id)) return;
    const AccountBook& book = books_.account(id);
    const auto& [safety, allocation] = states_[books_.place_of(id)];
    prefetch_between(&book, &book.ceiling);
    if (const Pool* pool = escrow_.pool(id)) prefetch_between(pool, &pool->held());
    if (seat == blind_seats) return prefetch_to_read(&allocation);
    prefetch_between(&allocation, &allocation + 1);
    if (seat < to_review) {
        prefetch_to_read(&book.closings);
        return prefetch_to_read(&safety.terms);
    }
    prefetch_between(&book.closings, &book + 1);
    prefetch_between(&safety, &safety.room.by_scenario());
    prefetch_whole(safety.listing);
}

void Lookahead::ask_arrays(AccountId id, Seat seat) const {
    if (!books_.owns(id)) return;
    const AccountBook& book = books_.account(id);
    const auto& [safety, allocation] = states_[books_.place_of(id)];
    if (seat >= to_review) {
        safety.room.gauge().prefetch();
        if (seat == to_level) prefetch_start(allocation.seats.entries);
    }
    if (seat >= blind_seats) return spots_.prefetch(book, escrow_.pool(id));
    book.stakes.prefetch(seat);
    if (const Pool* pool = escrow_.pool(id)) pool->prefetch(seat);
    prefetch_item(book.fills, book.fills_near(seat));
    allocation.seats.prefetch(seat);
    allocation.scenario_seats.prefetch(seat);
}

void Lookahead::ask_scenarios(AccountId id, Seat seat) const {
    const Pool* pool = books_.owns(id) ? escrow_.pool(id) : nullptr;
    if (pool == nullptr) return;
    if (const Pool::Holder* holder = pool->holder(seat)) prefetch_between(holder, &holder->stock);
    prefetch_whole(pool->held());
    prefetch_whole(books_.account(id).ceiling);
}

}  // namespace headroom::ledger
