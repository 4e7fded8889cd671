// Wakes accounts and gives them holders, and takes both away again once they are idle.
//
// A dormant account has no state, no holder and no terms, and is never looked at. See cards.h.
//
// Every gateway waits for the word on a look, and each account that has woken lengthens the next.
// So only so many may wake for orders in one. The other first orders are refused, which costs the
// leader next to nothing. See journal/bounded-turns.md.
#pragma once

#include "ledger/allocation/leveller.h"
#include "ledger/holders/audience.h"
#include "ledger/holders/card_writer.h"
#include "ledger/limits/lookout.h"

namespace headroom::ledger {

class Holders {
public:
    struct Parts {
        Office& office;
        Sessions& sessions;
        const Policies& policies;
        Marks& marks;
        AccountStates& states;
        Audience& audience;
        Allotments& allotments;
        const Escrow& escrow;
        Leveller& leveller;
        Lookout& lookout;
    };

    explicit Holders(const Parts& parts) : with_(parts) {}

    // Takes in new accounts, and wakes those that can't be dormant.
    void on_reference(Instant now);
    // Null in a small shard, and with no lender.
    [[nodiscard]] CardWriter* cards() { return cards_ ? &*cards_ : nullptr; }

    // One that was dormant is reviewed at the next look.
    AccountState& wake(AccountId id) {
        const std::size_t place = with_.office.books.place_of(id);
        return with_.states.has(place) ? with_.states.edit(place) : add_state(id);
    }
    // The seat has borrowed or reported. With `is_active`, it has had an order.
    AccountState& join(Instant now, Seat seat, AccountId id, bool is_active);
    // False if it tells only of a dormant account's refusals, and enough have woken for such.
    [[nodiscard]] bool heeds(Seat seat, const Usage& usage);
    void on_look();
    void on_look_reviewed();
    // True if the account is dormant, and nobody can get any of it before its next card.
    [[nodiscard]] bool keep_dormant(AccountId id);

    // It is dormant, and no gateway can have borrowed any of it from an earlier leader.
    [[nodiscard]] bool is_unheld(AccountId id) const {
        return !with_.states.has(with_.office.books.place_of(id)) &&
               with_.allotments.has_heard_heirs();
    }
    // For showing an account that has no valuation, without waking it.
    [[nodiscard]] Cards::Rooms rooms_of(AccountId id) const;
    [[nodiscard]] std::optional<Cards::Rooms> rooms_on_card(AccountId id) const;

    // Call it after each levelling.
    void on_levelled(Instant now, AccountId id);
    void retire(Instant now, std::size_t count);
    // True if more are waiting.
    bool write_cards(Instant now, std::size_t count);

private:
    AccountState& add_state(AccountId id);
    void watch(std::size_t place);
    void narrow();
    // No gateway has loans or terms from an earlier leader.
    [[nodiscard]] bool knows_all() const;
    [[nodiscard]] bool holds_nothing(Seat seat, AccountId id) const;
    void thin_out(Instant now, AccountId id, Allocation& allocation);
    [[nodiscard]] bool may_sleep(AccountId id) const;

    const Parts with_;
    std::optional<CardWriter> cards_;
    std::size_t known_ = 0;
    std::size_t refusals_ = 0;  // Of dormant accounts, since the last look.
    Agenda idle_;               // When each may have a holder to lose, or may sleep.
};

}  // namespace headroom::ledger
