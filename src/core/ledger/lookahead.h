// Works through a list of accounts with their memory asked for ahead.
//
// A leader's tables are a hundred times the size of its cache, and messages name accounts at
// random. Taken one by one, each costs several misses in a row: its headers, and then the arrays
// that those point to.
#pragma once

#include <functional>

#include "ledger/books/books.h"
#include "ledger/holders/account_states.h"
#include "ledger/prices/blind_spots.h"

namespace headroom::ledger {

class Lookahead {
public:
    // Given a seat, only its part of an account is asked for. Or else:
    static constexpr Seat to_level = UINT32_MAX;         // most of the account, and its seats;
    static constexpr Seat to_review = UINT32_MAX - 1;    // most of the account;
    static constexpr Seat blind_seats = UINT32_MAX - 2;  // what blind spots hide of it.

    Lookahead(const Books& books, const AccountStates& states, const BlindSpots& spots,
              const Escrow& escrow)
        : books_(books), states_(states), spots_(spots), escrow_(escrow) {}

    // What a seat's report by scenario reads besides. Call it for the next one, from each()'s
    // visit.
    void ask_scenarios(AccountId id, Seat seat) const;

    // Calls visit(item) in order for each item whose account the shard has.
    template <class List, class AccountOf, class Visit>
    void each(const List& list, Seat seat, AccountOf account_of, Visit visit) const {
        const auto at = [&](std::size_t index) -> AccountId {
            return std::invoke(account_of, list[index]);
        };
        const std::size_t lead = seat >= to_review ? 1 : 4;
        const std::size_t size = std::size(list);
        for (std::size_t next = 0; size > 0 && next < size + 2 * lead; ++next) {
            if (next < size) ask_headers(at(next), seat);
            if (next - lead < size) ask_arrays(at(next - lead), seat);
            const std::size_t due = next - 2 * lead;
            if (due < size && books_.owns(at(due))) visit(list[due]);
        }
    }

private:
    void ask_headers(AccountId id, Seat seat) const;
    void ask_arrays(AccountId id, Seat seat) const;

    const Books& books_;
    const AccountStates& states_;
    const BlindSpots& spots_;
    const Escrow& escrow_;
};

}  // namespace headroom::ledger
