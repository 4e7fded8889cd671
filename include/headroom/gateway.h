// The margin check, for linking into an order gateway.
//
// An approval has two moments. Its *answer* comes from check(): the record is then in shared
// memory and survives a crash of the process. Its *acknowledgement* comes later, through poll():
// the record is then synced on two machines and survives the loss of either.
//
// One thread, the check thread, makes all calls. The gateway runs one more thread of its own. A
// forked child has no such thread, so there it refuses every order and takes no other request.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "headroom/labels.h"
#include "headroom/types.h"

namespace headroom {

class Listener {
public:
    virtual ~Listener() = default;
    // The answer to an order that submit() could not answer at once.
    virtual void on_answer(const Order& /*order*/, const Answer& /*answer*/) {}
    // Every approval of the present incarnation whose serial is at most `serial` is saved.
    virtual void on_acknowledged(std::uint64_t /*serial*/) {}
    virtual void on_report(const Report& /*report*/) {}
    // Just before on_report, if a real venue has said more: "30=ARCX|851=1|12=0.35" of a fill or a
    // correction, or "58=..." of a rejection. See docs/venues.md.
    virtual void on_venue_fields(const Report& /*report*/, std::string_view /*fields*/) {}
    // The cluster gave the last incarnation up for dead and adopted its resting orders. Its
    // connections are void, and its orders report nothing more unless you follow them. Open new
    // connections. Its approvals that are not acknowledged by now never will be, and only the
    // records say whether they left. Its cancels stand: repeat one to hear how it went. Repeat a
    // cancel_all that has had no report too.
    virtual void on_restart(Incarnation /*incarnation*/) {}
};

// How the order that an amend replaces stands. Without it, the amend is charged for lots that have
// filled, and for what prices have added to the old order's charge. One that it has undercharged
// gets an `amend_rejected` report.
struct Standing {
    Quantity filled = 0;               // As reported so far.
    Price worst_price = market_price;  // From its answer.
};

struct GatewayOptions {
    std::string cluster_file;
    std::uint32_t index = 0;
    // The caller sends approved orders to the exchanges itself, and calls report(). The cluster's
    // exchange nodes must be adapters that see those orders, or all are refused with no_adapter.
    bool own_exchange_connection = false;
    // Pass the built-in connection's reports to Listener::on_report. The caller must then poll.
    bool deliver_reports = true;
    // Its orders are copies, for a shadow cluster. Either kind of cluster refuses the other's.
    bool shadow = false;
};

class Gateway {
public:
    // Joins the cluster. Throws std::runtime_error, with the cause, if it can't start.
    explicit Gateway(const GatewayOptions& options);
    ~Gateway();
    Gateway(const Gateway&) = delete;
    Gateway& operator=(const Gateway&) = delete;

    // From now on the gateway's own thread never sleeps, and sends each order and cancel on at
    // once, not at its next tick. That takes a whole core, so it pays only where one is spare.
    // Throws std::runtime_error if the thread can't be moved to `cpu`.
    void spin_agent(std::optional<int> cpu = {});

    // True while it has fresh prices and a lease from every shard. In its first second, every
    // exchange must have answered too.
    [[nodiscard]] bool ready() const;
    // As ready(), whatever the prices. That is enough to cancel, and to know every name.
    [[nodiscard]] bool has_leases() const;
    // Its key has been revoked, so it will never be ready again. Send orders to another gateway.
    [[nodiscard]] bool is_revoked() const;
    [[nodiscard]] bool wait_until_ready(Duration timeout) const;
    [[nodiscard]] Incarnation incarnation() const;

    // An id never comes to mean another account or instrument. A name that comes back gets a new
    // one. The first look-up waits up to 30 s for the ledgers, and nothing is found without them.
    [[nodiscard]] std::optional<AccountId> find_account(std::string_view name);
    [[nodiscard]] std::optional<InstrumentId> find_instrument(std::string_view symbol);
    // For Order::venue. It is known once the gateway is ready. See docs/routing.md.
    [[nodiscard]] std::optional<VenueId> find_venue(std::string_view name) const;
    // For a caller that keeps no id, and looks up each order's names afresh. No look-up then waits.
    // While no order can be approved yet, it may give the id of a name's former holder.
    void look_up_at_once();
    // It changes whenever a name or a desk may have.
    [[nodiscard]] std::uint64_t names_version();
    // Empty for an unknown account. Valid until the next of these look-ups.
    [[nodiscard]] std::string_view desk_of(AccountId account);
    // So too for these. An account has the name of its place's present holder.
    [[nodiscard]] std::string_view name_of(AccountId account);
    [[nodiscard]] std::string_view symbol_of(InstrumentId instrument);
    // The gateway that the account's orders are best sent to. Empty for an unknown account.
    [[nodiscard]] std::optional<std::uint32_t> home_of(AccountId account);
    // "stock", "future", "call" or "put". Empty for an unknown instrument.
    [[nodiscard]] std::string_view kind_of(InstrumentId instrument);
    // The units in one lot. Zero for an unknown instrument.
    [[nodiscard]] double multiplier_of(InstrumentId instrument);
    // The options with this strike that still trade, on a stock or a future. An option stands for
    // itself alone. The first call after a change of contracts takes a pass over all of them.
    [[nodiscard]] std::vector<ListedOption> find_options(InstrumentId underlying, Price strike);
    // Empty until the cluster has been given one.
    [[nodiscard]] std::optional<std::chrono::sys_days> business_date();

    // Allocates, so call it ahead of the orders. Empty if all connections are in use.
    [[nodiscard]] std::optional<Connection> open_connection();
    void close_connection(Connection connection);

    // Call these just before the check or the cancel that the labels belong to. They allocate, and
    // are false if the gateway's queue is full or Labels::fields can't be passed on. An id with a
    // sequence of zero names the client and the trader of those of its connection's orders that
    // name none.
    [[nodiscard]] bool label(const OrderId& id, const Labels& labels);
    [[nodiscard]] bool label_cancel(const Token& token, const Labels& labels);
    [[nodiscard]] bool label_cancel_all(AccountId account, InstrumentId instrument,
                                        const Labels& labels);

    // The exchange node that has a listed instrument's orders. Any thread may call it.
    [[nodiscard]] std::optional<std::uint32_t> exchange_of(InstrumentId instrument) const;

    // Whether `headroom kill login` stands for this name. Close its connections while it does.
    [[nodiscard]] bool is_killed(std::string_view login) const;
    // False until a ledger has been heard. Take no login before that.
    [[nodiscard]] bool knows_kills() const;
    // poll() asks `review` before it approves an order that has waited, and denies the order for
    // any reason that it gives. Test there whether the order's login still holds.
    void review_waiting(std::function<Reason(const Order&)> review);
    // Why a trader's orders in this account can't be amended, or Reason::none. The check sees only
    // an amend's own trader, so without this the amend is approved and then rejected. `trader` is
    // from key_of_trader().
    [[nodiscard]] Reason stop_of(std::uint64_t trader, AccountId account) const;
    [[nodiscard]] static std::uint64_t key_of_trader(std::string_view name);
    // All the logins that you take. With them, `headroom kill login` can refuse a mistyped name.
    void list_logins(std::vector<std::string> logins);

    // The check records its own denials, unless the gateway's queue is full. This is false then.
    [[nodiscard]] bool can_record();
    // Records an order that you denied yourself, `age` ago, or one that you denied because it could
    // not be recorded. Its id needs a sequence, and must not be checked too. Use any_account and
    // any_instrument for what it didn't name rightly. False if the queue is full: call again.
    [[nodiscard]] bool record_denial(const Order& order, Reason reason, const Labels& labels,
                                     Duration age = {});

    // Checks a new order or an amend, with no lock or allocation. If its budget is elsewhere, it
    // asks for a loan and spins for up to `loan_wait`. Only asking for budget calls the system.
    // Under the stricter answer settings it spins until the record is safe or the deadline passes.
    [[nodiscard]] Answer check(const Order& order);
    [[nodiscard]] Answer check(const Order& amend, const Standing& replaced);

    // Like check(), but never spins, and waits up to `patience` for budget that is elsewhere.
    // If it returns nothing, as any order that asks for a loan does, the answer comes through
    // Listener::on_answer. It also takes the legs of a spread: see headroom/spread.h.
    [[nodiscard]] std::optional<Answer> submit(const Order& order, Duration patience = {});
    [[nodiscard]] std::optional<Answer> submit(const Order& amend, Duration patience,
                                               const Standing& replaced);

    // A hint, for a caller that has more orders waiting: name the next before you check this one,
    // and its memory is fetched meanwhile. It changes no answer, and the order need never come.
    void expect(const Order& order) const;

    // For an order that has just been blocked as no_headroom or deficit, and needed
    // `answer.charge`: the most that its account has left, on all gateways, where that order loses.
    // Otherwise empty. It takes about a microsecond, which is why it is not part of every answer.
    [[nodiscard]] std::optional<Money> room_left(const Order& order, const Answer& answer) const;
    // For an order that has just been blocked as credit_limit or daily_value_limit: whose limit it
    // is, such as "group FUNDS". Otherwise empty. room_left() gives what that limit has left.
    [[nodiscard]] std::string limit_named(const Order& order, const Answer& answer) const;
    // No loan serves an order that lacks only this gateway's share of such a limit. That takes a
    // few milliseconds to fetch, and such an order is given at least this patience. At first it is
    // zero.
    void set_credit_patience(Duration patience);

    // For a caller that must save something of its own before an order may trade. From the first
    // call for a connection, its orders are answered as ever, but leave only once their sequences
    // are at most `last`'s. So begin with a sequence of zero, and end with the largest. One that
    // waits for half a lease term is rejected. False if the gateway's queue is full: call again.
    [[nodiscard]] bool send_through(const OrderId& last);
    // For such a caller, before an order's check. That one needn't wait, except behind another of
    // its connection in the same instrument. Name them in the order of their ids.
    [[nodiscard]] bool send_ahead(const OrderId& id);
    // For such a caller. Once the second has caught up with a reading of the first, the orders that
    // had been let go by then are at their exchanges, unless those are slow or out of reach.
    [[nodiscard]] std::uint64_t requests_made() const;
    [[nodiscard]] std::uint64_t requests_passed() const;

    // Asks the exchange to cancel. No rule blocks it, and it frees nothing until the exchange
    // confirms. An amended order's first token will always do, as will its latest 256. False only
    // if the gateway's queue is full: call again.
    //
    // The token may be another incarnation's, dead or alive. That order is cancelled only if it
    // belongs to `account`. One report says
    // how it went: cancelled or, once no such order can arrive any more, cancel_rejected. Such a
    // cancel needs no lease, but waits until this incarnation has heard from a ledger once.
    [[nodiscard]] bool cancel(const Token& token, AccountId account = any_account);

    // Asks the exchanges to cancel every order of the account, that any gateway has approved by
    // now. Each is reported to its own sender. One `mass_cancelled` report follows under the token
    // that this returns. It takes no later order of this gateway, nor of another once that has
    // heard of it. Empty if the gateway's queue is full: call again.
    [[nodiscard]] std::optional<Token> cancel_all(AccountId account,
                                                  InstrumentId instrument = any_instrument);

    // With own_exchange_connection: passes on each report once, in the exchange's order.
    // False if the gateway's queue is full: call again.
    [[nodiscard]] bool report(const Report& report);

    // For an order of an incarnation that has ended, also an earlier process's, with the reports
    // that you have had under its token. The rest come through poll(), from the records. Give an
    // amended order's versions oldest first. Its account may be any_account. It allocates, and so
    // does poll() from then on. The first call starts a thread, and throws std::runtime_error if it
    // can't.
    void follow(const Order& order, const Answer& answer, std::span<const Report> heard = {});

    // Delivers a bounded batch of events, and returns how many. It also keeps the check's data in
    // the cache, so checks are fastest on a thread that polls whenever it has no order.
    std::size_t poll(Listener& listener);

private:
    struct Parts;
    std::unique_ptr<Parts> parts_;
};

}  // namespace headroom
