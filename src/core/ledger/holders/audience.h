// Who is told of an account's terms and sheet.
//
// In a small shard every gateway holds every account. Otherwise a gateway becomes a holder when it
// borrows or reports, and is dismissed once it has held nothing for a while. It forgets the terms
// then, and counts as a holder until it has confirmed that. Any news meanwhile makes it one again.
//
// The lender is told too, as it passes the terms on with a loan: at once of what is stricter, and
// of the rest when that is saved.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "ledger/holders/account_states.h"
#include "ledger/leases/sessions.h"
#include "ledger/lending/cards.h"

namespace headroom::ledger {

class Audience {
public:
    struct News {
        std::vector<AccountTerms> terms;
        std::vector<AccountTerms> bounds;  // As in a PriceWord.
        Buffer sheets;
    };

    Audience(const Office& office, Sessions& sessions, AccountStates& states)
        : office_(office), sessions_(sessions), states_(states) {}

    [[nodiscard]] bool is_everyone() const { return is_everyone_; }
    // From now on it is only those that the books or the states show to be holders.
    void narrow(Cards* cards);

    // For a session's first report, once its use is read: the accounts that the seat may hold.
    std::vector<AccountId> begin_session(Seat seat);
    [[nodiscard]] bool has_begun(Seat seat) { return listener(seat).has_begun; }
    void on_reclaimed(Seat seat) { listener(seat) = {}; }

    // The seat has a SeatState. Unless it has been told, it will be with its next Budget.
    void add(Seat seat, AccountId id, Allocation& allocation);
    // Call it with each Budget. True if the terms must go with that. The sheet follows.
    bool greets(Seat seat, AccountId id, Allocation& allocation);
    void dismiss(Seat seat, AccountId id, Allocation& allocation);
    // The next that has confirmed its dismissal. The caller removes its SeatState.
    std::optional<AccountId> take_departed(Seat seat);

    // Call these three in this order in each round. The second follows a fence, the booking of the
    // loans and the entry, and it takes the lists.
    void warn_lender(std::span<const AccountTerms> changed);
    void share_out(std::vector<AccountTerms>& terms, std::vector<AccountTerms>& bounds,
                   std::vector<Sheet>& sheets);
    void on_saved();
    // False while the lender is still to get new terms for it.
    [[nodiscard]] bool may_sleep(AccountId id) const { return !easings_of_.contains(id); }
    void on_dormant(AccountId id) {
        if (cards_ != nullptr) cards_->set_terms(office_.books.place_of(id), {});
    }

    // It is good until the next round, and is shared by all in a small shard.
    News& news_for(Seat seat) { return is_everyone_ ? common_ : listener(seat).news; }
    // Appends whole sheets for new holders, while rows are left.
    void add_first_sheets(Seat seat, Buffer& sheets, std::ptrdiff_t rows_left);
    // To how many seats.
    [[nodiscard]] std::ptrdiff_t owed_sheets() const;
    // For the update that is about to be sent.
    void take_dismissals(Seat seat, std::vector<AccountId>& dismissed);

private:
    struct Departure {
        std::uint64_t updates = 0;
        AccountId account{};
    };
    struct Listener {
        bool has_begun = false;
        boost::unordered_flat_set<AccountId> held;
        News news;
        std::deque<AccountId> sheets_owed;
        std::vector<AccountId> to_dismiss;
        std::deque<Departure> departures;
    };
    struct Easing {
        journal::Index rests_on = 0;
        AccountTerms terms;
    };

    Listener& listener(Seat seat) {
        if (seat >= listeners_.size()) listeners_.resize(seat + 1);
        return listeners_[seat];
    }
    SeatState* seat_of(Seat seat, AccountId id);
    void for_holders(AccountId id, auto visit);

    const Office& office_;
    Sessions& sessions_;
    AccountStates& states_;
    Cards* cards_ = nullptr;
    bool is_everyone_ = true;
    News common_;
    boost::unordered_flat_set<AccountId> whole_sheets_;  // Those that it has.
    std::vector<Listener> listeners_;                    // By seat.
    std::deque<Easing> easings_;
    boost::unordered_flat_map<AccountId, std::uint32_t> easings_of_;
};

}  // namespace headroom::ledger
