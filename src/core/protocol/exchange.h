// What gateways and ledgers say to an exchange, or to a firm's adapter in front of a real one.
//
// Each incarnation has one login at each exchange, opened by its first message. Each shard has a
// drop copy there: one numbered stream of all that the ledger must book for the shard's accounts.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "protocol/closing.h"
#include "protocol/node.h"
#include "protocol/settings.h"

namespace headroom {

enum class RequestKind : std::uint8_t {
    order,
    amend,
    cancel,
    // Cancels an order of another login, open or closed, if `account` is its own or any_account.
    // That login's owner is told as for any cancel. The asker gets one report too, under the token
    // that it named: cancelled or cancel_rejected.
    foreign_cancel,
    // Cancels the open orders of `account` in `instrument`, or in any_instrument, under every
    // login. Their owners are told as for any cancel. The asker gets one mass_cancelled report
    // under the request's serial, with the number of those orders as its quantity.
    mass_cancel,
};

// An order or amend that has not reached its exchange this long after its approval never trades.
inline Duration order_age_max(const Settings& settings) { return settings.lease_term / 2; }

// An expiry is a time on the exchange's clock, in milliseconds that wrap, or one of these two.
inline constexpr std::uint32_t never_expires = 0;
inline constexpr std::uint32_t withdrawn = 1;
constexpr std::uint32_t expiry_at(Instant time) {
    const auto millis = static_cast<std::uint32_t>(time.time_since_epoch() / 1ms);
    return millis > withdrawn ? millis : UINT32_MAX;
}
// No expiry lies much more than a lease ahead, unless it is from before the exchange's last boot.
constexpr bool has_expired(std::uint32_t expiry, Instant now, Duration lease_term) {
    if (expiry <= withdrawn) return expiry == withdrawn;
    const std::uint32_t left_ms = expiry - static_cast<std::uint32_t>(now.time_since_epoch() / 1ms);
    return left_ms == 0 || left_ms * 1ms > 2 * lease_term;
}

struct OrderRequest {
    static constexpr std::uint8_t market = 1;
    static constexpr std::uint8_t reduce_only = 2;  // An amend may drop it.
    // For a cancel: it may name any token that its order has had. Without it, as in the books of
    // earlier releases, only the two of the last amend count.
    static constexpr std::uint8_t any_token = 1;
    // For a mass cancel: it takes only orders of the gateway whose login `replaces` names, and of
    // that login only the serials up to `client_sequence`. Those being cancelled are left out.
    static constexpr std::uint8_t sweep = 1;
    // The other flags are the low bits of the account's generation. An adapter that has yet to hear
    // of that one would send the order under a former holder's name.
    static constexpr std::uint8_t flags_for(std::uint8_t generation) { return generation << 2; }

    std::uint64_t serial = 0;  // The token's. A cancel names the order's token here.
    std::uint64_t replaces =
        0;  // For an amend, the serial in force. For a foreign cancel, the login.
    Money unit_charge;
    Price price;  // A market order trades at the latest price, but never beyond this.
    std::uint64_t venue_data = 0;
    std::uint64_t client_sequence = 0;  // With `connection`, the client's order id.
    std::uint32_t connection = 0;
    AccountId account{};
    InstrumentId instrument{};
    std::int32_t quantity = 0;  // The total. An amend to no more than has filled is rejected.
    RequestKind kind = RequestKind::order;
    Side side = Side::buy;
    std::uint8_t flags = 0;
    ShortSale short_sale = ShortSale::none;  // An amend that would change it is rejected.
    // An order or amend that has expired when it first arrives is rejected.
    std::uint32_t expires = never_expires;
};
static_assert(sizeof(OrderRequest) == 72);

// Few orders have a handling, so it travels beside them. The worst price is always a limit: a stop
// with the `market` flag may not trade beyond `price` either.
struct PlacedHandling {
    std::uint64_t place = 0;  // Of its order or amend in the login's stream.
    Handling handling;
};

// Only a limit order that may rest can be an iceberg or post-only.
constexpr bool can_be_worked(const Order& order) {
    const Handling& handling = order.handling;
    const TimeInForce life = handling.time_in_force;
    if (life > TimeInForce::at_the_open || handling.is_leg()) return false;
    if ((life == TimeInForce::good_till_date) != (handling.last_day != 0)) return false;
    const bool in_auction = life == TimeInForce::at_the_close || life == TimeInForce::at_the_open;
    if (handling.is_stop() && (in_auction || handling.post_only)) return false;
    const bool rests = handling.may_rest() && order.price != market_price;
    return handling.display_quantity >= 0 &&
           (rests || (handling.display_quantity == 0 && !handling.post_only));
}

// An amend that doesn't fit its order's handling in this way is rejected.
constexpr bool may_amend(const Handling& order, const Handling& amend) {
    return order.time_in_force == amend.time_in_force && order.post_only == amend.post_only &&
           order.cancel_on_disconnect == amend.cancel_on_disconnect &&
           order.is_stop() == amend.is_stop() &&
           (order.display_quantity == 0) == (amend.display_quantity == 0);
}

// From every gateway, also one with no login. It is answered at once, and only while orders can be
// passed on.
struct ExchangePing {
    static constexpr MessageType type = 406;
    Instant sent;
};
struct ExchangePong {
    static constexpr MessageType type = 407;
    ExchangePing ping;
    Instant clock;  // The one that judges expiries.
    // Set by an adapter whose drop copies and CloseLogin also cover the orders that callers send
    // over exchange connections of their own.
    std::uint64_t sees_own_connections = 0;
};

// Two streams (see stream.h), each of which confirms the other. Also sent as a heartbeat.
struct OrderBatch {
    static constexpr MessageType type = 400;
    Incarnation login{};
    std::uint64_t reports_wanted = 0;
    std::uint64_t first = 0;
    std::vector<OrderRequest> requests;
    std::vector<PlacedHandling> handlings;  // Ascending. The other requests are plain.

    // For requests[place - first].
    [[nodiscard]] Handling handling_at(std::uint64_t place) const {
        const auto found = std::partition_point(
            handlings.begin(), handlings.end(),
            [place](const PlacedHandling& each) { return each.place < place; });
        return found != handlings.end() && found->place == place ? found->handling : Handling{};
    }
};
struct PlacedLabels {
    std::uint64_t place = 0;
    std::string packed;
};
// In place of an OrderBatch, if some of its orders have labels for the venue. It is a message of
// its own because an exchange's books hold messages as they came.
struct LabelledBatch {
    static constexpr MessageType type = 429;
    OrderBatch batch;
    std::vector<PlacedLabels> labels;  // Ascending.
};
struct ReportBatch {
    static constexpr MessageType type = 401;
    Incarnation login{};
    std::uint8_t closed = 0;  // The login takes nothing more, ever.
    std::uint64_t requests_wanted = 0;
    std::uint64_t first = 0;
    std::vector<Report> reports;
};

enum class DropKind : std::uint8_t {
    // A trade. A bust is a new fill on the other side with no token, so order doesn't matter.
    fill,
    // The answer to CloseLogin follows all of the login's earlier fills. It is these three:
    unsaved,       // each order or amend that it ever got with a serial above `saved_serial`,
    resting,       // each open order, under its token in force, with its open quantity,
    login_closed,  // and then this, with only the token's incarnation set.
    // After login_closed: the open quantity of a resting order was cancelled or expired.
    released,
    // The answer to SumLogin has these two between `unsaved` and `resting`:
    resting_sum,  // open orders of one account, instrument and side, at their mean price and
                  // charge,
    sums_ended,   // and then this, which frees the budget. The ledger only keeps the list after it.
    // These have only the account. It is stopped from the first until the second, as the exchange
    // has a report that it can't book, or an order that isn't charged.
    doubted,
    cleared,
    // These only tell the order's owner what the fills with no token were for, and nothing is
    // booked from them. Each has the token in force, and the quantity and price of its Report.
    busted,
    superseded,  // As `busted`, but it begins a correction. Any lots that this adds are a fill,
    corrected,   // and then this ends it.
    // The venue still holds an amend when its login closes. Its order is listed, and goes on, under
    // the former token. These have the amend's, and one of the last two follows the first.
    amend_pending,
    amended,
    amend_rejected,
    named,  // It is blank, and holds the place of a NamedEvent.
    // Only for shard 0: a trader with a limit on executions has had a fill, in any shard. `id` is
    // its key. The token has only an incarnation, and none if the fill's login was closed.
    executed,
    // Lots that no fill has counted as a trade, such as those that an operator has booked. They use
    // the day's value and, with `short_sale`, a locate. It has no token, and moves no position.
    counted,
    switched,  // See SwitchAccounts.
};

// What a fill stands for. Earlier releases called each one a trade.
enum class FillRole : std::uint8_t {
    trade,
    further_part,  // Of the trade in the fill just before it.
    reversal,      // A bust or correction takes a trade back,
    rebooking,     // and a correction books its lots again.
    // These come in sets that add up to nothing. They settle an order's charge with a trade that is
    // in the position already.
    transfer,
};

constexpr bool is_doubt(DropKind kind) {
    return kind == DropKind::doubted || kind == DropKind::cleared;
}
constexpr bool only_tells(DropKind kind) { return kind >= DropKind::busted; }

constexpr bool closes_login(DropKind kind) {
    return kind == DropKind::login_closed || kind == DropKind::sums_ended;
}

struct DropEvent {
    Token token;
    Price price;
    // A fill: its id, from 1 with no gaps within the stream. The same fill may be sent again, or
    // after later ones. An unsaved order: the client's sequence.
    std::uint64_t id = 0;
    AccountId account{};
    InstrumentId instrument{};
    std::int32_t quantity = 0;
    // For an unsaved order. A fill or a release has 1 here if its order was reduce-only. What
    // rests has `ordinary` if it is known not to be.
    std::uint32_t connection = 0;
    DropKind kind = DropKind::fill;
    Side side = Side::buy;
    ShortSale short_sale = ShortSale::none;
    // For a release, as in its Report. A `busted` or `superseded` has its Report's `asker` too.
    CancelCause cause = CancelCause::unrecorded;
    std::uint16_t asker = 0;
    // These four are a fill's notes, which are read and set below.
    std::uint8_t generation_number = 0;  // One more than the generation, if that is stated.
    bool surplus : 1 = false;
    bool for_operator : 1 = false;
    // A fill of a spread's leg, which must be booked with the next event or not at all.
    bool awaits_next : 1 = false;
    bool is_leg : 1 = false;  // What rests is a spread's leg. In a sum, some of it is.
    std::uint8_t unused : 4 = 0;
    Quantity lots_before = -1;
    std::uint64_t replaces = 0;  // For an unsaved amend, the serial that it named.

    static constexpr std::uint32_t ordinary = 2;
    // A sum of reduce-only stops. Its price is the most that a unit pays beyond its stop.
    static constexpr std::uint32_t protective = 3;

    // A fill has its role above the low byte of `connection`. So has a `busted` or `superseded`
    // whose reversal has one.
    void set_role(FillRole role) {
        connection = (connection & ~0xff00U) | std::uint32_t{raw(role)} << 8;
    }
    [[nodiscard]] FillRole role() const { return static_cast<FillRole>(connection >> 8); }
    // A rebooking at a higher price: so many parts of its value, of `value_parts`, are new.
    static constexpr std::uint32_t value_parts = UINT16_MAX;
    void set_new_parts(std::uint16_t parts) { connection |= std::uint32_t{parts} << 16; }
    [[nodiscard]] std::uint32_t new_parts() const {
        return role() <= FillRole::further_part ? value_parts : connection >> 16;
    }
    [[nodiscard]] std::uint32_t closing_mark() const { return connection & 0xff; }

    // An adapter says which holder of the account's place a fill means, as it hears of a new one
    // before or after the shard does.
    void set_generation(std::uint8_t generation) { generation_number = generation + 1; }
    [[nodiscard]] std::optional<std::uint8_t> generation() const {
        if (kind != DropKind::fill || generation_number == 0) return std::nullopt;
        return static_cast<std::uint8_t>(generation_number - 1);
    }
    // What its order had filled before, under all of its tokens and with any busted lots. So a
    // reader needs none of the earlier fills to know its place. Earlier releases didn't say.
    void set_filled_before(Quantity lots) { lots_before = lots; }
    [[nodiscard]] std::optional<Quantity> filled_before() const {
        return kind == DropKind::fill && lots_before >= 0 ? std::optional(lots_before)
                                                          : std::nullopt;
    }
    // It is beyond what its closed login had open, so its token only names it, and frees nothing.
    void mark_surplus() { surplus = true; }
    [[nodiscard]] bool is_surplus() const { return kind == DropKind::fill && surplus; }
    [[nodiscard]] DropEvent as_booked() const {
        DropEvent event = *this;
        if (is_surplus()) event.token = {.unit_charge = token.unit_charge};
        return event;
    }
    // The shard's leader marks a fill that only an operator can book.
    void leave_to_operator() { for_operator = true; }
    [[nodiscard]] bool is_left_to_operator() const {
        return kind == DropKind::fill && for_operator;
    }

    // The shard's leader notes on a `login_closed` how many exchanges it waits for, and which of
    // them are venues. Earlier releases left both zero.
    void note_exchanges(std::uint32_t count, std::uint32_t venues) {
        quantity = static_cast<std::int32_t>(count);
        connection = venues;
    }
    [[nodiscard]] std::uint32_t exchanges() const { return quantity; }
    [[nodiscard]] std::uint32_t venues() const { return connection; }

    // A sum has no serial and no id. They hold the range of its orders' prices instead.
    [[nodiscard]] Price lowest_price() const { return {static_cast<std::int64_t>(token.serial)}; }
    [[nodiscard]] Price highest_price() const { return {static_cast<std::int64_t>(id)}; }
    void set_prices(Price lowest, Price highest) {
        token.serial = static_cast<std::uint64_t>(lowest.micros);
        id = static_cast<std::uint64_t>(highest.micros);
    }
};
static_assert(sizeof(DropEvent) == 80);

// From the shard's leader, whenever more is saved and as a heartbeat. The exchange sends to the
// sender with the highest `epoch`, and starts again from `saved` when that changes.
struct DropConfirm {
    static constexpr MessageType type = 402;
    std::uint32_t shard = 0;
    std::uint64_t epoch = 0;
    std::uint64_t saved = 0;
};
// Sent at least this often, empty if need be, so that a leader can tell a quiet stream from a cut.
inline constexpr Duration drop_heartbeat = 5ms;  // Well within `price_grace`.
inline constexpr Duration drop_silence_max = 400ms;
// What a real venue calls an order or a trade.
struct VenueIds {
    static constexpr std::size_t bytes_max = 128;  // Of each.

    std::string cl_ord_id;
    std::string order_id;
    std::string exec_id;
    std::string exec_ref_id;  // For a bust or correction.
    std::string fields;       // Of a trade. See adapter::Event::venue_fields.
};
struct NamedEvent {
    std::uint64_t place = 0;  // In its drop copy.
    // A copy of the fill that has that place. Or of kind `named`: an order or amend that has been
    // sent, or has been given an OrderID. Either has its account's full id.
    DropEvent event;
    VenueIds ids;
};
// The events before `position` were confirmed, and are no longer kept. The fills among them have
// the ids up to `fills`, except for those in `kept`.
struct DropsGone {
    std::uint64_t position = 0;
    std::uint64_t fills = 0;
    std::vector<std::uint64_t> kept;  // Ascending.
};
struct DropBatch {
    static constexpr MessageType type = 403;
    std::uint32_t shard = 0;
    std::uint64_t first = 0;
    std::vector<DropEvent> events;
    Instant clock;                  // The exchange's, by which the leader dates its cancels.
    std::vector<NamedEvent> names;  // Ascending, for those of `events` that have any.
    DropsGone gone;  // Only for a leader that keeps asking for those, as after `accept-loss`.
};

// Closes the login for good, even one never seen, and answers once in this shard's drop copy. Its
// orders that have `cancel_on_disconnect` are cancelled.
struct CloseLogin {
    static constexpr MessageType type = 404;
    // As `saved_serial`: the shard reclaimed the login before it counted this exchange. It wants no
    // answer, and the login is closed only if it has had no order.
    static constexpr std::uint64_t uncounted = UINT64_MAX;

    std::uint32_t shard = 0;
    Incarnation login{};
    std::uint64_t saved_serial = 0;
};

// Comes just before each CloseLogin, and may be ignored. It asks for the same, with sums first: a
// list of millions of orders takes seconds to save, and neither the budget nor fills need wait for
// that. So the list may come in parts, each with what is still open then.
struct SumLogin {
    static constexpr MessageType type = 408;
    CloseLogin close;
};

// The login's lease has run out, but the leader can't tell whose fault that is, as when the last
// gateway dies. If the exchange doesn't hear it either, its orders that have `cancel_on_disconnect`
// are cancelled. It stays open.
struct LoginSilent {
    static constexpr MessageType type = 434;
    Incarnation login{};
};

// Cancels an account's open orders, newest first, until they free `charge`, sparing those with no
// charge. With money_max it cancels all of them.
struct AccountCancel {
    AccountId account{};
    // Unless it is zero, the only cause is the close of the day, which spares orders that outlive
    // it. It is the last Date that is over, or 1 if that isn't known.
    std::uint32_t day_closes = 0;
    Money charge;
};
struct MassCancel {
    static constexpr MessageType type = 405;
    std::vector<AccountCancel> accounts;
    std::vector<std::uint32_t> gateways;  // All open orders that came through these.

    static constexpr std::uint32_t any_gateway = UINT32_MAX;
};

// Only the stored inputs of earlier releases have this. It cancels as MassCancel does, but spares
// the oldest orders that are within one of `spared`.
struct DeficitCancel {
    static constexpr MessageType type = 414;
    AccountCancel cancel;
    std::vector<Closable> spared;
};

// Cancels the reduce-only orders that are beyond these quantities. The oldest that fit stay.
struct TrimReduceOnly {
    static constexpr MessageType type = 409;
    std::vector<Closable> limits;
};

// Carries a MassCancel or a TrimReduceOnly, which may be held up for any time. It touches no order
// that arrived after `decided`, as that may have been approved once its cause was over. So its
// sender repeats it for as long as the cause stands.
struct DatedCancel {
    static constexpr MessageType type = 433;
    // On the exchange's clock, and never too late if it is known.
    Instant decided = Instant::max();
    MessageType cancel_type = 0;
    Buffer cancel;
};

// From a tool that is about to change books or contracts on a closed day, while good-till-cancelled
// orders rest. Those in `ending`, which are to expire or be split, are cancelled. It is repeated.
struct RestQuery {
    static constexpr MessageType type = 417;
    std::uint64_t id = 0;              // Zero if nothing is to change but the day.
    std::vector<InstrumentId> ending;  // Ascending.
};
struct RestAnswer {
    static constexpr MessageType type = 418;
    std::uint64_t id = 0;
    // Open orders, other than those that stay, and drop copy events that no ledger has yet saved.
    // An adapter adds one while its venue may have a trade that is not booked.
    std::uint64_t unsettled = 0;
    std::string cause;             // Why that is not zero, in words that follow the node's name.
    std::uint64_t day_orders = 0;  // Open ones that end with the day, and have no cancel standing.
};

}  // namespace headroom
