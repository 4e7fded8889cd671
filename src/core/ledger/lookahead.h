// Works through a list of accounts with their memory asked for ahead.
//
// A leader's tables are a hundred times the size of its cache, and messages name accounts at
// random. Taken one by one, each costs several misses in a row: its headers, and then the arrays
// that those point to.
#pragma once

#include <deque>
#include <functional>

#include "ledger/account_state.h"
#include "ledger/books/books.h"

namespace headroom::ledger {

class Lookahead {
public:
    // For a review, which reads most of an account. Otherwise only one seat's part is asked for.
    static constexpr Seat every_seat = UINT32_MAX;

    Lookahead(const Books& books, const std::deque<AccountState>& states)
        : books_(books), states_(states) {}

    // Calls visit(item) in order for each item whose account the shard has.
    template <class List, class AccountOf, class Visit>
    void each(const List& list, Seat seat, AccountOf account_of, Visit visit) const {
        const auto at = [&](std::size_t index) -> AccountId {
            return std::invoke(account_of, list[index]);
        };
        const std::size_t lead = seat == every_seat ? 1 : 4;
        const std::size_t size = std::size(list);
        for (std::size_t next = 0; size > 0 && next < size + 2 * lead; ++next) {
            if (next < size) ask_headers(at(next), seat);
            if (next - lead < size) ask_arrays(at(next - lead), seat);
            const std::size_t due = next - 2 * lead;
            if (due < size && books_.owns(at(due))) visit(list[due]);
        }
    }

    // Calls visit(id) for each of the shard's accounts.
    template <class Visit>
    void all(Seat seat, Visit visit) const {
        each(AllAccounts{books_}, seat, std::identity{}, visit);
    }

private:
    struct AllAccounts {
        const Books& books;

        [[nodiscard]] std::size_t size() const { return books.size(); }
        AccountId operator[](std::size_t place) const { return books.account_at(place); }
    };

    void ask_headers(AccountId id, Seat seat) const;
    void ask_arrays(AccountId id, Seat seat) const;

    const Books& books_;
    const std::deque<AccountState>& states_;
};

}  // namespace headroom::ledger
