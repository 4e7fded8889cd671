// Turns what has changed into updates and words for the gateways.
#pragma once

#include "ledger/doubt_watch.h"
#include "ledger/holders/holders.h"
#include "ledger/lookahead.h"
#include "ledger/terms/terms_teller.h"

namespace headroom::ledger {

class Bulletins {
public:
    struct Parts {
        Office& office;
        Sessions& sessions;
        const Marks& marks;
        DoubtWatch& doubt_watch;
        Allotments& allotments;
        Limits& limits;
        const Leveller& leveller;
        const AccountStates& states;
        Audience& audience;
        Holders& holders;
        Lookahead ahead;
    };
    // How far the leader has come.
    struct Progress {
        Vouched vouched;
        std::uint64_t reviews = 0;  // See Session::seeded_at_review.
        bool is_swept = false;
        bool has_looked = false;
        bool is_reopened = false;  // Until then only gateways that were trading get an update.
    };

    Bulletins(const Parts& parts, std::size_t reviews_max)
        : with_(parts), reviews_max_(reviews_max) {}

    // Whether the next updates carry the rules.
    void set_rules_changed(bool have_changed) { rules_changed_ = have_changed; }
    [[nodiscard]] bool owes_first_updates() const {
        return std::ranges::any_of(with_.sessions.all(), [](const Session& session) {
            return session.open && session.owes_everything;
        });
    }
    // Call it when all that was committed has been appended.
    void send(Instant now, const Progress& progress);

private:
    [[nodiscard]] const AccountState& state(AccountId id) const {
        return with_.states[with_.office.books.place_of(id)];
    }
    Rules take_rules(Session& session) const;
    static bool may_greet(const Session& session, const Progress& progress);
    void send_first_update(Instant now, Seat seat);
    bool add_budget(Seat seat, AccountId id, BudgetUpdate& update);
    void add_spans(Session& session, BudgetUpdate& update) const;
    void send_update(Instant now, Seat seat, bool has_stops, std::ptrdiff_t rows_left);
    void send_word(Instant now, Session& session);

    Parts with_;
    const std::size_t reviews_max_;
    TermsTeller terms_teller_{with_.office.books};
    Vouched vouched_;
    bool rules_changed_ = false;
    BudgetUpdate update_;  // These two are kept for their memory.
    PriceWord word_;
};

}  // namespace headroom::ledger
