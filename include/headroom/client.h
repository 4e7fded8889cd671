// A client of the standalone gateways, over their binary protocol. It fails over between them.
//
// Every order ends in exactly one of these, whatever happens to the connection:
//   on_answer(a denial)                       it is not live, and never will be;
//   on_answer(approve), then on_acknowledged  the approval is saved;
//   on_answer(approve), then on_lost          the approval died with its gateway, unsent.
// An order that was in flight when a connection broke is *in doubt*. It is never sent again and
// never refused on a guess: its answer waits until the cluster's records give it.
// An order's reports go on after its gateway has ended. They then come from the records.
//
// One thread makes all calls. It must poll at least once a second to keep its connection.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "headroom/outcome.h"

namespace headroom {

struct ClientOptions {
    std::vector<std::string> gateways;  // "host:port", in order of preference.
    std::string name;
    std::string secret;
    Duration silence_max = std::chrono::seconds(1);  // A gateway silent for longer is given up.
    // Send each account's orders to its home gateway, once an answer has named that. Far fewer are
    // then refused if the ledgers are far. It is off because it overrides the order of preference:
    // turn it on if all gateways are about as near. See journal/home-gateway.md.
    bool follows_homes = false;
    // Its orders are copies, for a shadow cluster. Either kind of cluster refuses the other's.
    bool shadow = false;
};

class ClientListener {
public:
    virtual ~ClientListener() = default;
    // An answer that came from the records has `repeated` set.
    virtual void on_answer(const Order& /*order*/, const Answer& /*answer*/) {}
    virtual void on_acknowledged(const Order& /*order*/, const Answer& /*answer*/) {}
    // Hands back an approval that was never acknowledged. It reached no exchange and holds no
    // budget, so the order may be sent again.
    virtual void on_lost(const Order& /*order*/, const Answer& /*answer*/) {}
    virtual void on_report(const Report& /*report*/) {}
    virtual void on_cancel_refused(const Token& /*token*/, Reason /*reason*/) {}
    // What became of an order: the reply to Client::inquire.
    virtual void on_outcome(const OrderId& /*id*/, const Outcome& /*outcome*/) {}
};

class Client {
public:
    // Throws std::runtime_error if an address or the name is malformed. It connects while polled.
    Client(const ClientOptions& options, ClientListener& listener);
    ~Client();
    Client(const Client&) = delete;
    Client& operator=(const Client&) = delete;

    [[nodiscard]] bool connected() const;
    // Polls until the most preferred gateway that is up has taken the login. If none does in time,
    // last_error() says why.
    [[nodiscard]] bool wait_until_connected(Duration timeout);
    [[nodiscard]] const std::string& last_error() const;

    // These poll until a gateway replies, and throw std::runtime_error if none does in time.
    // An account that the client may not trade is not found. Ids are the same on every gateway.
    [[nodiscard]] std::optional<AccountId> find_account(std::string_view name);
    [[nodiscard]] std::optional<InstrumentId> find_instrument(std::string_view symbol);
    [[nodiscard]] std::optional<VenueId> find_venue(std::string_view name);  // For Order::venue.

    // Queues a new order or, with `replaces.token` set, an amend, and returns the id that it gave
    // it. The gateway may wait up to `patience` for budget that is elsewhere, and at least half
    // a second for a reduce-only order. Empty if there is no
    // connection or too much is unanswered: nothing was sent, and no answer will come.
    [[nodiscard]] std::optional<OrderId> submit(const Order& order, Duration patience = {});
    // Likewise, for a person or an algorithm. The name is cut to 64 bytes. See docs/traders.md.
    [[nodiscard]] std::optional<OrderId> submit(const Order& order, Duration patience,
                                                std::string_view trader);
    // Goes to the gateway that approved the order or, if that is gone, to any other. Another
    // gateway needs the order's account, unless the client may trade every account. The outcome is
    // a report or on_cancel_refused, and until then it is sent again after each break. False if no
    // gateway is connected.
    [[nodiscard]] bool cancel(const Token& token, AccountId account = any_account);
    // Cancels the account's orders, whoever sent them and through whichever gateway. The outcome is
    // a `mass_cancelled` report or on_cancel_refused, under the token that this returns. After a
    // break that is `gateway_down`, and any number of them may be cancelled: ask again. Empty if no
    // gateway is connected.
    [[nodiscard]] std::optional<Token> cancel_all(AccountId account,
                                                  InstrumentId instrument = any_instrument);
    // Call it from on_answer. It is Gateway::room_left, but empty if the answer is a repeat.
    [[nodiscard]] std::optional<Money> room_left(const OrderId& id) const;
    // Likewise Gateway::limit_named.
    [[nodiscard]] std::string limit_named(const OrderId& id) const;
    // Asks, until it is known, what became of an order.
    void inquire(const OrderId& id, AccountId account);
    // For an order that an earlier process sent, with the reports that it had under that token. The
    // rest come from the records. Give an amended order's versions oldest first.
    void follow(const Order& order, const Answer& answer, std::span<const Report> heard = {});

    // Sends what is queued, waits up to `timeout` for input, and calls the listener, which may
    // call submit, cancel and inquire. Returns how many messages it handled. Call it several times
    // a second: a login over TLS takes three polls, and a gateway gives each step 2 s.
    std::size_t poll(Duration timeout = {});
    // How many orders have not yet reached one of their three ends.
    [[nodiscard]] std::size_t unsettled() const;

private:
    class Parts;
    std::unique_ptr<Parts> parts_;
};

}  // namespace headroom
