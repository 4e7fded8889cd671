// The values that cross the gateway's interface.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <chrono>
#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace headroom {

using Duration = std::chrono::nanoseconds;

// Millionths of the firm's currency.
struct Money {
    std::int64_t micros = 0;

    friend constexpr auto operator<=>(Money, Money) = default;
    friend constexpr Money operator+(Money a, Money b) { return {a.micros + b.micros}; }
    friend constexpr Money operator-(Money a, Money b) { return {a.micros - b.micros}; }
    constexpr Money& operator+=(Money other) { return *this = *this + other; }
    constexpr Money& operator-=(Money other) { return *this = *this - other; }
};

// Millionths of the firm's currency for one unit, before the instrument's multiplier.
//
// A contract whose tick is finer also has *fine* prices below 1, such as a yen's 0.0066675. Those
// hold `fine_base` plus their billionths, with their sign. See price_of_billionths().
struct Price {
    static constexpr std::int64_t fine_base = 5'000'000'000'000'000'000;
    static constexpr std::int64_t fine_range = 1'000'000'000;

    std::int64_t micros = 0;

    [[nodiscard]] constexpr bool is_fine() const {
        // Every other real price has its two top bits alike.
        if ((micros ^ (micros << 1)) >= 0) [[likely]]
            return false;
        return micros > 0 ? micros > fine_base && micros < fine_base + fine_range
                          : micros < -fine_base && micros > -fine_base - fine_range;
    }
    // Only for a price within 9e9.
    [[nodiscard]] constexpr std::int64_t billionths() const {
        return !is_fine() ? micros * 1000 : micros > 0 ? micros - fine_base : micros + fine_base;
    }

    friend constexpr bool operator==(Price, Price) = default;
    friend constexpr std::strong_ordering operator<=>(Price a, Price b) {
        if (!a.is_fine() && !b.is_fine()) [[likely]]
            return a.micros <=> b.micros;
        const auto near_one = [](Price price) {
            constexpr std::int64_t one = 1'000'000;
            return price.is_fine() ? price.billionths()
                                   : std::clamp(price.micros, -one, one) * 1000;
        };
        return near_one(a) <=> near_one(b);
    }
};

// The nearest millionth. It is the price itself, unless that is fine.
constexpr Price in_millionths(Price price) {
    if (!price.is_fine()) return price;
    return {(price.billionths() + (price.micros < 0 ? -500 : 500)) / 1000};
}
// From 1 up, it is the nearest millionth.
constexpr Price price_of_billionths(std::int64_t count) {
    const std::int64_t sign = count < 0 ? -1 : 1;
    if (count % 1000 == 0 || sign * count >= Price::fine_range)
        return {(count + sign * 500) / 1000};
    return {sign * Price::fine_base + count};
}

// Treasuries tick in 128ths and 256ths, which have up to eight decimals. From 1 up, the millionth
// that is nearest to a 256th stands for it, and is shown and sent to a venue as that 256th.
constexpr Price price_of_256ths(std::int64_t count) {
    return {(count * 15'625 + (count < 0 ? -2 : 2)) / 4};
}
// How many 256ths the price stands for. Empty if its millionths are exact.
constexpr std::optional<std::int64_t> as_256ths(Price price) {
    constexpr std::int64_t one = 1'000'000;
    if (price.micros / one == 0 || price.micros / one / one / one != 0) return std::nullopt;
    const std::int64_t count = (4 * price.micros + (price.micros < 0 ? -2 : 2)) / 15'625;
    return count % 4 != 0 && price_of_256ths(count) == price ? std::optional(count) : std::nullopt;
}

// The price of an order that has no limit.
inline constexpr Price market_price{INT64_MIN};

using Quantity = std::int64_t;
inline constexpr Quantity order_quantity_max = 1'000'000'000;
inline constexpr std::size_t legs_max = 8;  // Of a spread.

// They are not consecutive. Look names up once, ahead of the orders.
enum class AccountId : std::uint32_t {};
enum class InstrumentId : std::uint32_t {};
inline constexpr AccountId any_account{UINT32_MAX};
inline constexpr InstrumentId any_instrument{UINT32_MAX};

// From find_venue(). See docs/routing.md.
enum class VenueId : std::uint8_t {};
// A new order then goes to its instrument's own exchange, and an amend to its order's venue.
inline constexpr VenueId usual_venue{0};

// An option, as it is after any split.
struct ListedOption {
    std::string symbol;
    bool is_call = false;
    std::optional<std::chrono::sys_days> last_day;  // Empty until the business date is known.
    // The one that it is named for, which for an option on a future may not be known.
    std::optional<std::chrono::year_month> month;
};

// One life of one gateway. Zero is none.
enum class Incarnation : std::uint64_t {};

enum class Side : std::uint8_t { buy, sell };
// How a sale is marked. It changes no charge, and goes into the records and to the exchange.
// It is no enum class, as g++ 12 can't convert braces to a struct with a bit-field of one.
namespace marks {
enum ShortSale : std::uint8_t { none, short_sale, exempt };
}
using marks::ShortSale;

// Names one approval. It travels with the order to the exchange and comes back on every fill.
struct Token {
    Incarnation incarnation{};
    std::uint64_t serial = 0;  // Ascending within an incarnation, with gaps.
    Money unit_charge;         // For one lot.

    friend constexpr auto operator<=>(const Token&, const Token&) = default;
};

// A client's numbering of its orders. It is valid only on the incarnation that opened it.
struct Connection {
    Incarnation incarnation{};
    std::uint32_t number = 0;

    friend constexpr auto operator<=>(const Connection&, const Connection&) = default;
};

struct OrderId {
    Connection connection;
    std::uint64_t sequence = 0;  // From 1, ascending within the connection. Gaps are fine.

    friend constexpr auto operator<=>(const OrderId&, const OrderId&) = default;
};

// The approved order that an amend replaces.
struct Replaced {
    Token token;  // Its latest token. Empty for a new order.
    Quantity quantity = 0;
};

// The numbers are stored and sent, so they never change.
enum class TimeInForce : std::uint8_t {
    day,
    good_till_cancelled,  // It outlives the close of the day.
    immediate_or_cancel,
    fill_or_kill,
    at_the_close,
    good_till_date,  // It outlives every close before that of Handling::last_day.
    at_the_open,
};

inline constexpr Price no_stop{INT64_MIN};

// How the exchange is to work an order. Whatever it says, the order is charged as if all of it
// could trade now at Answer::worst_price. An amend may change only its numbers and its last day.
struct Handling {
    static constexpr std::uint16_t last_day_max = 32'767;  // In September 2059.

    // The order waits until the market reaches this. With no limit, its worst price is the market
    // collar beyond the stop, or beyond the market if that has passed the stop already.
    Price stop_price = no_stop;
    std::int32_t display_quantity = 0;  // For an iceberg, the most that is shown at once.
    TimeInForce time_in_force = TimeInForce::day;
    bool post_only : 1 = false;  // The exchange rejects it if it would trade at once.
    // For a leg of a spread: how many of its legs come before this one, and how many after.
    std::uint8_t legs_before : 3 = 0;
    std::uint8_t legs_after : 3 = 0;
    std::uint8_t unused : 1 = 0;
    // It is cancelled when its gateway's incarnation ends, or its client leaves a standalone one.
    bool cancel_on_disconnect : 1 = false;
    std::uint16_t last_day : 15 = 0;  // In days since 1970, and only for good till date.

    [[nodiscard]] constexpr bool outlives_the_day() const {
        return time_in_force == TimeInForce::good_till_cancelled ||
               time_in_force == TimeInForce::good_till_date;
    }
    [[nodiscard]] constexpr bool may_rest() const {
        return time_in_force == TimeInForce::day || outlives_the_day();
    }
    [[nodiscard]] constexpr bool is_stop() const { return stop_price != no_stop; }
    [[nodiscard]] constexpr bool is_leg() const { return legs_before != 0 || legs_after != 0; }
    [[nodiscard]] constexpr bool is_plain() const {
        using Words = std::array<std::uint64_t, 2>;
        const auto words = std::bit_cast<Words>(*this);
        return ((words[0] ^ static_cast<std::uint64_t>(no_stop.micros)) | words[1]) == 0;
    }
    friend constexpr bool operator==(const Handling&, const Handling&) = default;
};

struct Order {
    OrderId id;
    AccountId account{};
    InstrumentId instrument{};
    Side side = Side::buy;
    Quantity quantity = 0;  // For an amend, the new total, including what has filled.
    Price price = market_price;
    std::uint64_t venue_data = 0;  // Passed to the exchange untouched.
    Replaced replaces;
    // Reduce-only. It is charged like any order, and blocked as would_open if it and the account's
    // other such orders are beyond the position. It is cancelled if other fills make them so. The
    // right to close takes a round trip to fetch, so give Gateway::submit some patience. An amend
    // with this mark may not grow, and must be of an order that has it.
    bool closes : 1 = false;
    // Only for Side::sell. An amend must repeat its order's mark.
    ShortSale short_sale : 7 = ShortSale::none;
    VenueId venue = usual_venue;  // An amend can't change it.
    Handling handling{};
};

enum class Verdict : std::uint8_t {
    approve,
    block,               // A rule or the limit says no.
    refuse_unavailable,  // This gateway can't tell now.
};

// The numbers are stored and sent, so they never change. Those from 64 on are refusals.
enum class Reason : std::uint8_t {
    none = 0,
    unknown_account = 1,
    unknown_instrument = 2,
    invalid_order = 3,
    no_headroom = 4,
    deficit = 5,
    kill_switch = 6,
    restricted = 7,
    order_too_large = 8,
    price_collar = 9,
    duplicate_order = 10,
    message_rate = 11,
    not_permitted = 12,
    no_price = 13,
    would_open = 14,         // A reduce-only order is beyond what is left of the position.
    position_limit = 15,     // With the account's other open orders, it could pass that limit.
    credit_limit = 16,       // Its group, its desk or the firm has too little margin left,
    daily_value_limit = 17,  // or one of these or the account too little of the day's gross value.
    close_only = 20,         // With the account's other open orders, it could do more than close.
    long_only = 21,          // Likewise, it could leave the account short.
    buying_power = 22,       // The account's margin class doesn't let it hold so much.
    execution_limit = 24,    // Its trader has reached that limit, and has not been revived since.
    not_long = 25,   // A sale that is not marked short is beyond what is left of the holding.
    no_locate = 26,  // A short sale is beyond what is left of the locate.
    off_tick = 28,   // Its limit or stop is no multiple of its contract's tick.
    budget_elsewhere = 64,
    lease_expired = 65,
    prices_stale = 66,
    price_move = 67,
    recalled = 68,
    journal_behind = 69,
    too_many_orders = 70,
    stale_connection = 71,
    id_too_old = 72,
    deadline_passed = 73,
    gateway_down = 74,
    exchange_unreachable = 75,
    no_adapter = 76,
};

constexpr Verdict verdict_of(Reason reason) {
    if (reason == Reason::none) return Verdict::approve;
    return reason < Reason::budget_elsewhere ? Verdict::block : Verdict::refuse_unavailable;
}

std::string_view name_of(Verdict verdict);
std::string_view name_of(Reason reason);
// "day", "gtc", "ioc", "fok", "close", "gtd" or "open".
std::string_view name_of(TimeInForce time_in_force);

struct Answer {
    Verdict verdict = Verdict::refuse_unavailable;
    Reason reason = Reason::gateway_down;
    bool repeated = false;             // The id was seen before, and this is its first answer.
    bool asked = false;                // The gateway asked a lender for this order.
    std::uint32_t retry_after_us = 0;  // If not zero, a retry under a new id may pass after this.
    Money charge;                      // What it took, or would have. For an amend, the extra.
    Token token;                       // A denial has only the unit charge.
    Price worst_price;                 // The order's limit, or the collar of a market order.
    std::int64_t decided_ns = 0;       // The check's own clock reading (CLOCK_BOOTTIME).
};

enum class ReportKind : std::uint8_t {
    fill,             // `quantity` traded at `price`. The order ends when all of it has.
    cancelled,        // The rest was cancelled or expired.
    rejected,         // The exchange did not take the order.
    amended,          // The amend with this token took effect.
    amend_rejected,   // The amend with this token did not; the old order stands, if it is open.
    cancel_rejected,  // Only for another incarnation's token: no such order is open.
    mass_cancelled,   // The answer to cancel_all. `quantity` is how many orders it found.
    // An earlier fill of `quantity` at `price` is undone. The order may have ended long ago. What
    // is left of it stays the same: the undone lots don't trade again.
    busted,
    corrected,  // Follows a `busted`: `quantity` at `price` takes the place of that fill.
};

// Why an order was cancelled. The numbers are stored and sent, so they never change.
enum class CancelCause : std::uint8_t {
    exchange,  // Nobody here asked: the exchange ended it, or its time in force did.
    request,
    mass_request,
    gateway_lost,  // It had `cancel_on_disconnect`.
    deficit,
    kill_switch,  // Or its account was closed.
    day_closed,
    date_passed,
    contract_changed,  // By an expiry, a split, a delisting or a load.
    position_closed,   // It was reduce-only, and other fills left too little.
    exchange_control,
    unrecorded,  // Its gateway had ended, or the record is an earlier release's.
};

std::string_view name_of(CancelCause cause);

// What an exchange says about an order, under the token that was in force at the exchange.
struct Report {
    Token token;
    Price price;
    std::int32_t quantity = 0;
    ReportKind kind = ReportKind::fill;
    // It is part of a correction, whose `corrected` is still to come. Lots that a correction adds
    // are a `fill` in between, as they use up what is left of the order.
    std::uint8_t continues = 0;
    std::uint16_t cause_number : 4 = 0;  // These two are only for `cancelled`.
    std::uint16_t asker : 12 = 0;        // The gateway that a request came through.

    [[nodiscard]] constexpr CancelCause cause() const {
        return static_cast<CancelCause>(cause_number);
    }
    // These three kinds may follow the end of their order.
    [[nodiscard]] constexpr bool is_trade() const {
        return kind == ReportKind::fill || kind >= ReportKind::busted;
    }
};

}  // namespace headroom
