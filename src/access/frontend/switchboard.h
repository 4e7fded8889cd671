// Shares one gateway among many clients. It holds each to its own accounts and orders, and sends
// every answer and report back to the connection that it belongs to.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <set>

#include "base/serial_map.h"
#include "base/slab.h"
#include "client/protocol.h"
#include "frontend/denial_log.h"
#include "frontend/permit.h"
#include "gateway/orders/ended_orders.h"
#include "gateway/orders/successors.h"
#include "protocol/traders.h"

namespace headroom::frontend {

class Switchboard final : private Listener {
public:
    // `clients` is how many names may log in.
    Switchboard(Backend& backend, std::size_t clients);
    ~Switchboard() override { backend_.review_waiting({}); }
    Switchboard(const Switchboard&) = delete;
    Switchboard& operator=(const Switchboard&) = delete;
    // There is now more than one.
    void begin_sharing() {
        for (lookup::Shares* each : {&places_, &mass_shares_, &foreign_shares_})
            each->begin_sharing();
    }

    [[nodiscard]] Backend& backend() { return backend_; }

    // False until every shard knows this incarnation: any other would never reclaim it, and an
    // order in doubt would stay so for ever.
    [[nodiscard]] bool takes_orders();
    // `trader` hears about the connection's orders until leave(). After a restart it hears only how
    // its cancels went. Empty unless it takes orders, and the client's share of the connections has
    // room.
    std::optional<Connection> join(Listener& trader, const Permit& permit);
    // While an incarnation has been given up and the next takes no orders: a connection of the old
    // one that was never opened. The records call any order on it absent.
    std::optional<Connection> dead_connection();
    [[nodiscard]] bool is_between_incarnations();
    // For a connection of an earlier incarnation.
    [[nodiscard]] bool owes_answers_to(Connection connection) const;
    void leave(Connection connection);
    // True if the connection is of the present incarnation and takes no more orders.
    [[nodiscard]] bool has_left(Connection connection) const {
        return connection.incarnation == incarnation_ && connection.number < next_number_ &&
               !traders_.contains(connection.number);
    }

    // The answer goes to the trader's on_answer, possibly before this returns. An amend needs only
    // `replaces.token`, which must name an open order of the same connection.
    void submit(Permit& permit, Order order, Duration patience, const Labels* labels = nullptr);
    // For an order or amend that a way in denies without submit(). It may lack an id.
    void record_denial(const Permit& permit, const Order& order, Reason reason, Labels labels = {});
    // The same, for one that has only the names that its client gave. They need not exist.
    void record_denial(const Permit& permit, std::string_view account, std::string_view symbol,
                       Order order, Reason reason, Labels labels = {});
    // Reason::none if the request is on its way. Its sender and any client of its account may
    // cancel, under any token that the order has had. An `asker` that did not send the order gets
    // one report too.
    Reason cancel(Permit& permit, const Token& token, Labels labels = {},
                  std::optional<Connection> asker = {});
    // For a token of another incarnation. Unless it is refused here, `asker` gets one report. With
    // no asker, the caller vouches that the client sent the order.
    Reason cancel_foreign(Permit& permit, const Token& token, AccountId account,
                          std::optional<Connection> asker, Labels labels = {});
    // The lots that such a cancel with no asker has ended, if it is among the latest.
    [[nodiscard]] std::optional<Quantity> lots_cancelled(const Token& token) const {
        const auto found = lots_cancelled_.find(token);
        return found != lots_cancelled_.end() ? std::optional(found->second) : std::nullopt;
    }
    // Unless it is refused here, `asker` gets one report, under the request's token.
    Reason cancel_all(Permit& permit, Connection asker, const client::CancelAll& request);
    // Cancels the connection's orders that have `cancel_on_disconnect`.
    void on_disconnect(Connection connection);
    [[nodiscard]] bool is_foreign(const Token& token) const {
        return token.incarnation != incarnation_;
    }
    lookup::Reply look_up(const Permit& permit, lookup::Question question);
    // Also for an order of this incarnation, whose client has lost some of its reports.
    lookup::News follow(Permit& permit, const lookup::Heard& heard);
    // A fill may follow its order's end, and so the closing of its connection. `heir` gets those of
    // the connections that it has joined, and hears of restarts, until it is disinherited.
    void name_heir(Listener& heir) { heirs_.insert(&heir); }
    void disinherit(Listener& heir) { heirs_.erase(&heir); }
    // A number of the trader's own for an open order, which it can read for as long as reports of
    // that order reach it. Zero stands for none.
    void set_note(const Token& token, std::uint64_t note);
    [[nodiscard]] std::uint64_t note_of(const Token& token);
    std::size_t poll();
    // For a listener, while it is told of this report.
    std::string take_venue_fields(const Report& report) {
        if (venue_fields_.first != report.token.serial) return {};
        return std::exchange(venue_fields_, {}).second;
    }
    // And the denials to be recorded. False if some must wait for room in the gateway's queue.
    bool send_cancels();

    // Makes some trader leave that needs its connection less than a new one does. False if none
    // did.
    std::function<bool()> make_room;

private:
    struct Origin {
        Permit* sender = nullptr;
        TraderKey trader{};
        std::uint32_t issue = 0;          // The sender's.
        bool is_marked_by_login = false;  // With `cancel_on_disconnect`.
    };
    struct OpenOrder {
        Origin origin;
        Money unit_charge;
        Price worst_price;
        std::uint64_t replaces = 0;   // For a pending amend: the serial in force.
        std::uint64_t successor = 0;  // The serial of this order's pending amend.
        std::uint64_t first = 0;      // Its first serial, once that is out of force.
        std::uint64_t note = 0;
        Quantity quantity = 0;
        Quantity filled = 0;
        std::uint32_t connection = 0;
        AccountId account{};
        InstrumentId instrument{};
        Side side = Side::buy;
        bool amending = false;  // From an amend's submission to its denial or its report.
        bool cancelling = false;
        bool closes = false;
        bool is_handled = false;
    };
    // An order whose answer is still to come. A cancel can't name it yet.
    struct Unanswered {
        AccountId account{};
        InstrumentId instrument{};
        Origin origin;
        bool cancel_on_disconnect = false;
        bool cancelling = false;
    };
    struct MassCancel {
        client::CancelAll request;
        std::uint32_t asker = 0;
        const Permit* permit = nullptr;
    };
    // A connection's number, and a serial or a sequence.
    using Key = std::pair<std::uint32_t, std::uint64_t>;

    struct EndedOrder {
        std::uint64_t serial = 0;
        Listener* trader = nullptr;  // It may be gone.
        std::uint64_t note = 0;
        std::uint32_t connection = 0;
        std::uint32_t filled = 0;  // Under this serial and the order's earlier ones.
        Money unit_charge;
        Price worst_price;
        std::uint64_t successor = 0;  // The amend that took its place.
        std::int32_t quantity = 0;
        bool was_in_force = false;
    };
    struct Cancel {
        Token token;
        AccountId account = any_account;
    };
    struct Canceller {
        std::uint32_t connection = 0;
        Token token;
    };
    struct ForeignCancel {
        Token token;  // As its asker gave it.
        AccountId account{};
        std::optional<Connection> asker;
        const Permit* permit = nullptr;
        // If the asker sent the order. It is negative if an amend has had no answer.
        std::optional<Quantity> open_as_told;
    };
    struct Trader {
        Listener* listener = nullptr;
        const Permit* permit = nullptr;
        bool is_named = false;  // The gateway knows whose connection it is.
    };

    struct FormerTrader {
        Listener* listener = nullptr;
        std::size_t answers_owed = 0;
    };

    OpenOrder* find(std::uint64_t serial);
    OpenOrder& find_or_add(std::uint64_t serial);
    OpenOrder* find(const Token& token);
    std::uint64_t serial_in_force(std::uint64_t serial);
    Reason prepare_amend(Order& amend, Standing& replaced, Origin& origin);
    Reason review(const Order& waiting);
    bool label(const OrderId& id, const Labels* labels);
    void cancel(std::uint64_t serial, const OpenOrder& order, const Labels& labels);
    void answer(const Order& order, const Answer& answer);
    void settle(const Order& order, const Answer& answer, const Origin& origin, bool cancelling);
    void end(std::uint64_t serial, std::uint64_t successor = 0);
    // Those that took effect after this serial. Empty if some are forgotten.
    std::optional<std::vector<lookup::Amendment>> amends_after(std::uint64_t serial);
    void tell_cancellers(const Report& report, std::uint64_t replaces);
    const EndedOrder* find_ended(std::uint64_t serial);
    void add_foreign_cancel(const ForeignCancel& cancel);
    void on_late_fill(const Report& report);
    void settle_amend(const Report& report, OpenOrder amend);
    void send_mass_cancels();
    void on_mass_cancelled(Report report);
    void on_foreign_report(Report report);
    void carry_cancels_over();

    void on_answer(const Order& order, const Answer& answer) override;
    void on_acknowledged(std::uint64_t serial) override;
    void on_report(const Report& report) override;
    void on_venue_fields(const Report& report, std::string_view fields) override {
        venue_fields_ = {report.token.serial, std::string(fields)};
    }
    void on_restart(Incarnation incarnation) override;

    Backend& backend_;
    std::pair<std::uint64_t, std::string> venue_fields_;  // With the serial.
    DenialLog denials_{backend_};
    Incarnation incarnation_;
    bool known_to_shards_ = false;
    Incarnation given_up_{};  // The last that the shards knew, once it has ended.
    // A gateway's own numbers count up from the other end.
    std::uint32_t dead_number_ = DenialLog::no_connection - 1;
    std::uint32_t next_number_ = 0;  // A connection from here on may yet be opened.
    lookup::Shares places_;
    boost::unordered_flat_map<std::uint32_t, Trader> traders_;
    std::map<Connection, FormerTrader> former_traders_;
    // Not a hash map: one of millions stalls every client for a second when it grows.
    Slab<OpenOrder> orders_;
    std::unique_ptr<SerialMap> order_places_ = std::make_unique<SerialMap>();
    gateway::Successors successors_;
    // The serials in force of amended orders. Many a caller keeps an order under its first token.
    std::map<std::uint64_t, std::uint64_t> by_first_serial_;
    std::map<Key, Handling> handlings_;
    std::map<Key, Unanswered> unanswered_;
    // Apart, so that orders that never traded don't push out those whose fills may be corrected.
    gateway::EndedRing<EndedOrder> ended_unfilled_;
    gateway::EndedRing<EndedOrder> ended_filled_;
    std::set<Listener*> heirs_;
    std::multimap<std::uint64_t, Canceller> cancellers_;  // Of others' orders, by serial.
    // Waiting for room in the gateway's queue. Foreign ones go last, as anyone can make up tokens.
    std::deque<Cancel> cancels_;
    std::deque<Cancel> unsent_foreign_cancels_;
    std::deque<MassCancel> unsent_mass_cancels_;
    std::map<Token, MassCancel> mass_cancels_;
    lookup::Shares mass_shares_;
    lookup::Shares foreign_shares_;
    // By the token that was sent. Nobody may get the outcome of a request for another account, nor
    // wait for it, but a report names only the token. An exchange just repeats its unit charge, so
    // a second request for an order goes under a made-up one.
    std::map<Token, ForeignCancel> foreign_cancels_;
    // Of other incarnations' orders whose accounts have left their logins, as the records show.
    std::map<Token, const Permit*> proved_senders_;
    std::map<Token, Quantity> lots_cancelled_;
    std::deque<Token> cancelled_by_age_;
    std::int64_t made_up_charges_ = 0;
};

}  // namespace headroom::frontend
