// Lets sales and hedges pass under a firm's model whose slack gateways can't use.
//
// A gateway asks for cover when an order lacks budget. It is granted if the order, at its price and
// beside all that is open or filled, needs no room in its group. The Room then counts those lots
// as open orders until they are given back. If the model gives only a limit, the order is first
// put to it, in the account's next run. If it gives arrays, every order needs cover.
#pragma once

#include <deque>
#include <map>

#include "ledger/holders/account_states.h"
#include "ledger/leases/sessions.h"
#include "ledger/limits/array_fit.h"

namespace headroom::ledger {

class Covers {
public:
    Covers(Office& office, Sessions& sessions, Marks& marks, const AccountStates& states)
        : office_(office), sessions_(sessions), marks_(marks), states_(states) {}

    void on_report(Seat seat, std::span<const ClosingUsage> report);
    // Gives the accounts that must be valued again, before anything else is granted.
    [[nodiscard]] std::vector<AccountId> work(Instant now);

    // Some order waits for the model, and no run up to this one has asked about it.
    [[nodiscard]] bool waits_beyond(AccountId id, std::uint64_t run) const;
    // What a run that starts now is to ask about. Open orders come first.
    [[nodiscard]] std::vector<Position> closings_of(AccountId id) const;
    // The same under a model that gives arrays. Only the instruments count.
    [[nodiscard]] std::vector<Position> needed_arrays(AccountId id) const;

private:
    using Holder = std::pair<ClosingKey, Incarnation>;
    struct Question {
        Quantity lots = 0;  // With those that have cover.
        std::uint64_t after_run = 0;
        Instant until;
    };

    // The figures of the account's holdings in the group, when cover was last granted.
    struct Grounds {
        std::vector<std::pair<InstrumentId, Quote>> quotes;
        Instant until;
    };

    // A grant that takes room, and waits for the account's budgets to make way.
    struct Untold {
        ClosingGrant grant;
        Instant until;
    };

    [[nodiscard]] bool has_arrays() const { return marks_.model.source == model::Source::arrays; }
    void hold_back(Instant now, Session& session);
    void tell(Instant now);
    void add_waiting(Instant now, std::vector<AccountId>& changed);
    [[nodiscard]] ArrayFit fit_of(const ClosingUsage& usage, Incarnation incarnation, Quantity lots,
                                  Bid bid);
    void recall_outdated(Instant now);
    [[nodiscard]] bool serve(Instant now, Session& session, const ClosingUsage& usage);
    [[nodiscard]] bool can_judge(Instant now, const ClosingKey& key) const;
    [[nodiscard]] bool is_free(const ClosingUsage& usage, Incarnation incarnation, Quantity lots,
                               Bid bid);
    [[nodiscard]] bool put_to_model(Instant now, const ClosingKey& key, Quantity lots);
    [[nodiscard]] bool has_unspent(const ClosingKey& key, const Session& asker) const;
    void grant(Instant now, Session& session, const ClosingKey& key, Quantity lots, Bid bid);

    Office& office_;
    Sessions& sessions_;
    Marks& marks_;
    const AccountStates& states_;
    std::map<Holder, ClosingUsage> reports_;  // The latest, until it has been dealt with.
    std::map<ClosingKey, Question> questions_;
    std::map<Holder, Grounds> grounds_;
    std::map<Holder, Untold> untold_;
    Instant review_at_;
};

}  // namespace headroom::ledger
