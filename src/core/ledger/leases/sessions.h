// The leader's end of its sessions with gateways: order of messages, leases, and confirmations.
//
// All that gateways must agree on (stops, slack, rules) goes out in numbered versions. A
// version is confirmed once every gateway has applied it or outlived its lease.
#pragma once

#include "ledger/leases/silences.h"
#include "ledger/office.h"
#include "ledger/terms/terms_outbox.h"

namespace headroom::ledger {

struct Session {
    struct Sent {
        std::uint64_t sequence = 0;
        std::uint64_t version = 0;
        bool is_awaited = false;
        journal::Index rests_on = 0;
        Instant at;
        Instant left_at = Instant::max();  // It leaves only once what it rests on is saved.
    };

    Incarnation incarnation{};
    NodeId gateway;
    std::uint64_t number = 0;
    bool joined_now = false;
    bool resumes = false;  // It has had an update from this shard before.
    bool open = false;
    bool owes_everything = false;  // Its first update has not been sent.
    bool owes_answer = false;
    bool asks_late = false;
    std::uint64_t reports = 0;
    std::uint64_t updates = 0;
    std::deque<Sent> unconfirmed;
    std::uint64_t updates_left = 0;
    std::uint64_t confirmed_version = 0;
    std::uint64_t awaited_updates = 0;  // Once it has applied so many, no version is news to it.
    Instant heard_at;
    Instant sent_at;
    Instant traded_at;  // When it last reported any use.
    FeedPlace marked;   // As in its last report.
    Instant word_at;
    Vouched worded;                        // What it was last told.
    std::uint64_t updates_with_stops = 1;  // Up to the last that had any. The first has them all.
    Instant lease_until;
    Instant reached_at;     // When anything last came from it, even outside a session.
    Instant awaited_until;  // Its lease may be over, but it has until then to renew.
    Instant renewed_request;
    std::uint64_t seeded_at_review = 0;  // A newcomer gets no lease before it has budgets.
    Extent told;                         // How much of the reference data its updates have carried.
    std::uint32_t edition = 0;           // Of the contracts that the gateway has, or is being sent.
    std::uint32_t spans_sent = 0;        // The index up to which it has been sent all spans.
    BudgetUpdate draft;                  // Of its first update.
    std::vector<AccountId> changed_budgets;
    std::vector<Repayment> repayments;
    std::vector<ClosingGrant> closings;
    std::vector<CreditUpdate> credit;
    std::uint32_t credit_edition = 0;                 // Of the tree that it was sent last.
    std::map<ClosingKey, Quantity> closings_resting;  // As it last reported them.
    // Of buys: what the resting lots cost, and the price up to which any others are good.
    struct Cost {
        double resting = 0;
        std::optional<Bid> bid;  // Unknown if an earlier leader has granted them.
    };
    std::map<ClosingKey, Cost> costs;
    std::map<AccountId, Quantity> cash_stocks;  // What each was last brought up to.
    TermsOutbox terms;
    // It approves by no older terms, and its lots under these are known.
    std::uint64_t terms_counted = 0;

    [[nodiscard]] bool has_lapsed(Instant now) const {
        return now >= lease_until && now >= awaited_until;
    }
    [[nodiscard]] Quantity resting_in(const ClosingKey& key) const {
        const auto found = closings_resting.find(key);
        return found == closings_resting.end() ? 0 : found->second;
    }
    [[nodiscard]] bool has_unspent(const AccountBook& book, Right right) const {
        return std::ranges::any_of(book.closings, [&](const ClosingStake& each) {
            return each.incarnation == incarnation && each.key.right == right &&
                   each.held() > resting_in(each.key);
        });
    }
};

class Sessions {
public:
    // Every gateway but the silent is taken to have just renewed its lease with the last leader.
    Sessions(Office& office, const Silences& silences, Instant now);

    void on_probe(Instant now, NodeId from, const LeaderProbe& probe);
    // The seat, if the report is the next of a session. One with sequence zero starts a session,
    // and may take a new seat.
    std::optional<Seat> admit(Instant now, NodeId from, const BudgetReport& report);
    // It joins, if it has no seat yet.
    Seat seat_for(Instant now, Incarnation incarnation);
    // Call it once all the use in an admitted report is in the books.
    void on_report(Instant now, Seat seat, const BudgetReport& report);
    // Ends sessions whose lease has run out, and works out what is confirmed.
    void on_tick(Instant now);
    void end(Seat seat);

    // Numbers the update and sends it.
    void send(Instant now, Session& session, BudgetUpdate& update);
    // How long its oldest update has been waiting for the journal.
    [[nodiscard]] static Duration held_for(Instant now, const Session& session);
    // What changes now goes out under next_version().
    [[nodiscard]] std::uint64_t next_version() const { return version_ + 1; }
    void publish_version() { version_ += is_version_held_ ? 0 : 1; }
    // For a change that takes several updates. All that changes meanwhile shares its version.
    void hold_version(bool is_held) { is_version_held_ = is_held; }
    [[nodiscard]] std::uint64_t confirmed_version() const { return confirmed_; }
    // From then on, no gateway goes by an earlier leader's word.
    [[nodiscard]] bool has_confirmed_any() const { return has_confirmed_any_; }
    [[nodiscard]] std::uint64_t confirmed_by(Instant now, Seat seat) const {
        return now >= sessions_[seat].lease_until ? version_ : sessions_[seat].confirmed_version;
    }
    // The same without the gateways that are cut off. Their leases are no longer renewed, so they
    // stop within a term.
    [[nodiscard]] std::uint64_t confirmed_by_connected() const { return confirmed_by_connected_; }

    // And with those whose lease has ended, but whose open orders are not known yet.
    [[nodiscard]] std::uint64_t confirmed_by_all() const { return confirmed_by_all_; }
    [[nodiscard]] Duration silence_max() const { return silence_max_; }

    // It answers, so budget can be moved to and from it.
    [[nodiscard]] bool is_responsive(Instant now, const Session& session) const {
        return session.open && now - session.heard_at < silence_max_;
    }
    // It has left an update unconfirmed for so long that it seems not to hear us.
    [[nodiscard]] bool is_deaf(Instant now, const Session& session) const {
        return !session.unconfirmed.empty() &&
               session.unconfirmed.front().left_at < now - silence_max_;
    }
    [[nodiscard]] Duration round_trip() const { return round_trip_; }
    [[nodiscard]] std::vector<Session>& all() { return sessions_; }
    [[nodiscard]] const std::vector<Session>& all() const { return sessions_; }

private:
    bool is_dead(Incarnation incarnation) const;
    void invite(NodeId to, Incarnation incarnation, std::uint64_t broken_session,
                std::optional<std::uint32_t> moves_known = {});
    void note_contact(Instant now, Session& session) const;
    // After a cut, connections that have stalled must be made again.
    [[nodiscard]] Duration reconnection_time() const { return office_.settings.lease_term / 10; }
    void confirm(Instant now, Session& session, std::uint64_t applied);
    void note_departures(Instant now, Session& session) const;
    void renew(Instant now, Session& session, Instant request);

    Office& office_;
    const journal::Index began_at_ = office_.saved();
    const Duration silence_max_;
    std::vector<Session> sessions_;  // By seat.
    std::uint64_t version_ = 0;
    bool has_confirmed_any_ = false;
    bool is_version_held_ = false;
    std::uint64_t confirmed_ = 0;
    std::uint64_t confirmed_by_connected_ = 0;
    std::uint64_t confirmed_by_all_ = 0;
    Duration round_trip_;
};

}  // namespace headroom::ledger
