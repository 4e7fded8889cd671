#include <cstdio>
#include <map>
#include <thread>
#include <utility>
#include <vector>

#include "base/units.h"
#include "headroom/gateway.h"
#include "headroom/headroom.h"
#include "protocol/spread.h"

namespace {

using namespace headroom;

static_assert(HEADROOM_SELL == raw(Side::sell));
static_assert(HEADROOM_SELL_SHORT == HEADROOM_SELL + raw(ShortSale::short_sale));
static_assert(HEADROOM_SELL_SHORT_EXEMPT == HEADROOM_SELL + raw(ShortSale::exempt));
static_assert(HEADROOM_REFUSE_UNAVAILABLE == raw(Verdict::refuse_unavailable));
static_assert(HEADROOM_CORRECTED == raw(ReportKind::corrected));
static_assert(HEADROOM_AT_THE_OPEN == raw(TimeInForce::at_the_open));
static_assert(HEADROOM_CAUSE_UNRECORDED == raw(CancelCause::unrecorded));
static_assert(HEADROOM_ANY_INSTRUMENT == raw(any_instrument));
static_assert(HEADROOM_MARKET_PRICE == market_price.micros);
// Compiled programs rely on these layouts.
static_assert(sizeof(headroom_order) == 96 && sizeof(headroom_answer) == 48);
static_assert(sizeof(headroom_report) == 40 && sizeof(headroom_event) == 200);
static_assert(sizeof(headroom_handling) == 24);

Token from_c(const headroom_token& token) {
    return {Incarnation{token.incarnation}, token.serial, Money{token.unit_charge}};
}

Connection from_c(const headroom_connection& connection) {
    return {Incarnation{connection.incarnation}, connection.number};
}

// A side that is none of the four stays as it is, which makes an invalid order.
Order from_c(const headroom_order& order) {
    const bool short_sale =
        order.side == HEADROOM_SELL_SHORT || order.side == HEADROOM_SELL_SHORT_EXEMPT;
    return {.id = {from_c(order.connection), order.sequence},
            .account = AccountId{order.account},
            .instrument = InstrumentId{order.instrument},
            .side = short_sale ? Side::sell : Side{order.side},
            .quantity = order.quantity,
            .price = Price{order.price},
            .venue_data = order.venue_data,
            .replaces = {from_c(order.replaces), order.replaces_quantity},
            .closes = order.closes,
            .short_sale = static_cast<ShortSale>(short_sale ? order.side - HEADROOM_SELL : 0)};
}

constexpr TimeInForce invalid_time_in_force{UINT8_MAX};

// A stop price without `is_stop`, or the reverse, must not trade at once. It is made invalid.
Order from_c(const headroom_order& order, const headroom_handling& handling) {
    const bool has_price = handling.stop_price != (handling.is_stop ? no_stop.micros : 0);
    const bool is_dated = handling.time_in_force == HEADROOM_GOOD_TILL_DATE &&
                          handling.last_day <= Handling::last_day_max;
    Order whole = from_c(order);
    whole.handling = {.stop_price = handling.is_stop ? Price{handling.stop_price} : no_stop,
                      .display_quantity = handling.display_quantity,
                      .time_in_force = has_price == handling.is_stop
                                           ? TimeInForce{handling.time_in_force}
                                           : invalid_time_in_force,
                      .post_only = handling.post_only,
                      .cancel_on_disconnect = handling.cancel_on_disconnect,
                      .last_day = static_cast<std::uint16_t>(is_dated ? handling.last_day : 0)};
    return whole;
}

Standing from_c(const headroom_standing& standing) {
    return {standing.filled, Price{standing.worst_price}};
}

Answer from_c(const headroom_answer& answer) {
    return {.verdict = Verdict{answer.verdict},
            .reason = Reason{answer.reason},
            .charge = {answer.charge},
            .token = from_c(answer.token),
            .worst_price = {answer.worst_price}};
}

Report from_c(const headroom_report& report) {
    return {.token = from_c(report.token),
            .price = Price{report.price},
            .quantity = report.quantity,
            .kind = ReportKind{report.kind}};
}

void tell(const std::exception& cause, char* error, size_t error_size) {
    if (error != nullptr) std::snprintf(error, error_size, "%s", cause.what());
}

headroom_token to_c(const Token& token) {
    return {raw(token.incarnation), token.serial, token.unit_charge.micros};
}

headroom_connection to_c(Connection connection) {
    return {raw(connection.incarnation), connection.number};
}

headroom_order to_c(const Order& order) {
    return {.connection = to_c(order.id.connection),
            .sequence = order.id.sequence,
            .account = raw(order.account),
            .instrument = raw(order.instrument),
            .quantity = order.quantity,
            .price = order.price.micros,
            .venue_data = order.venue_data,
            .replaces = to_c(order.replaces.token),
            .replaces_quantity = order.replaces.quantity,
            .side = static_cast<std::uint8_t>(raw(order.side) + raw(order.short_sale)),
            .closes = order.closes};
}

headroom_answer to_c(const Answer& answer) {
    return {.token = to_c(answer.token),
            .charge = answer.charge.micros,
            .worst_price = answer.worst_price.micros,
            .retry_after_us = answer.retry_after_us,
            .verdict = raw(answer.verdict),
            .reason = raw(answer.reason),
            .repeated = answer.repeated};
}

// Holds one batch from Gateway::poll, and hands it out an event at a time.
class EventQueue final : private Listener {
public:
    bool next(Gateway& gateway, headroom_event& event) {
        if (taken_ == events_.size()) {
            events_.clear();
            venue_fields_.clear();
            taken_ = 0;
            gateway.poll(*this);
        }
        if (events_.empty()) return false;
        event = events_[taken_++];
        return true;
    }
    // Of the last event that was taken.
    [[nodiscard]] const char* venue_fields() const {
        const auto found = venue_fields_.find(taken_ - 1);
        return found != venue_fields_.end() ? found->second.c_str() : "";
    }

private:
    void on_venue_fields(const Report& /*report*/, std::string_view fields) override {
        venue_fields_[events_.size()] = fields;
    }
    void on_answer(const Order& order, const Answer& answer) override {
        events_.push_back(
            {.kind = HEADROOM_ON_ANSWER, .order = to_c(order), .answer = to_c(answer)});
    }
    void on_acknowledged(std::uint64_t serial) override {
        events_.push_back({.kind = HEADROOM_ON_ACKNOWLEDGED, .value = serial});
    }
    void on_report(const Report& report) override {
        events_.push_back(
            {.kind = HEADROOM_ON_REPORT,
             .report = {to_c(report.token), report.price.micros, report.quantity, raw(report.kind),
                        raw(report.cause()), report.continues != 0}});
    }
    void on_restart(Incarnation incarnation) override {
        events_.push_back({.kind = HEADROOM_ON_RESTART, .value = raw(incarnation)});
    }

    std::vector<headroom_event> events_;
    std::map<std::size_t, std::string> venue_fields_;  // By the event's place.
    std::size_t taken_ = 0;
};

}  // namespace

struct headroom_gateway {
    Gateway gateway;
    EventQueue events;
    std::string limit_named;
    VenueId next_venue = usual_venue;

    Order routed(Order order) {
        order.venue = std::exchange(next_venue, usual_venue);
        return order;
    }
};

uint32_t headroom_abi_version() { return HEADROOM_ABI_VERSION; }

// The names are string literals, so they end in a zero.
const char* headroom_verdict_name(uint8_t verdict) { return name_of(Verdict{verdict}).data(); }
const char* headroom_reason_name(uint8_t reason) { return name_of(Reason{reason}).data(); }

headroom_gateway* headroom_open(const char* cluster_file, uint32_t index, uint32_t flags,
                                char* error, size_t error_size) {
    try {
        const GatewayOptions options{
            .cluster_file = cluster_file != nullptr ? cluster_file : "",
            .index = index,
            .own_exchange_connection = (flags & HEADROOM_OWN_EXCHANGE_CONNECTION) != 0,
            .deliver_reports = (flags & HEADROOM_NO_REPORTS) == 0,
            .shadow = (flags & HEADROOM_SHADOW) != 0};
        auto* opened = new headroom_gateway{Gateway(options), {}};
        if ((flags & HEADROOM_LOOK_UP_AT_ONCE) != 0) opened->gateway.look_up_at_once();
        return opened;
    } catch (const std::exception& cause) {
        tell(cause, error, error_size);
        return nullptr;
    }
}

void headroom_close(headroom_gateway* gateway) { delete gateway; }

bool headroom_wait_for_names(headroom_gateway* gateway, int64_t timeout_ns) {
    constexpr Duration nap = std::chrono::milliseconds(1);
    for (Duration left{timeout_ns}; left > Duration{} && !gateway->gateway.has_leases();
         left -= nap)
        std::this_thread::sleep_for(nap);
    return gateway->gateway.knows_kills();
}

bool headroom_wait_until_ready(headroom_gateway* gateway, int64_t timeout_ns) {
    return gateway->gateway.wait_until_ready(Duration{timeout_ns});
}

bool headroom_find_account(headroom_gateway* gateway, const char* name, uint32_t* account) {
    const auto found = gateway->gateway.find_account(name);
    if (found) *account = raw(*found);
    return found.has_value();
}

bool headroom_find_instrument(headroom_gateway* gateway, const char* symbol, uint32_t* instrument) {
    const auto found = gateway->gateway.find_instrument(symbol);
    if (found) *instrument = raw(*found);
    return found.has_value();
}

bool headroom_open_connection(headroom_gateway* gateway, headroom_connection* connection) {
    const auto opened = gateway->gateway.open_connection();
    if (opened) *connection = to_c(*opened);
    return opened.has_value();
}

void headroom_close_connection(headroom_gateway* gateway, const headroom_connection* connection) {
    gateway->gateway.close_connection(from_c(*connection));
}

bool headroom_name_trader(headroom_gateway* gateway, const headroom_connection* connection,
                          uint64_t sequence, const char* trader) {
    return gateway->gateway.label({from_c(*connection), sequence},
                                  {.trader = trader != nullptr ? trader : ""});
}

bool headroom_name_venue(headroom_gateway* gateway, const char* venue) {
    const auto found = gateway->gateway.find_venue(venue != nullptr ? venue : "");
    gateway->next_venue = found.value_or(VenueId{UINT8_MAX});
    return found.has_value();
}

void headroom_check(headroom_gateway* gateway, const headroom_order* order,
                    headroom_answer* answer) {
    *answer = to_c(gateway->gateway.check(gateway->routed(from_c(*order))));
}

bool headroom_submit(headroom_gateway* gateway, const headroom_order* order, int64_t patience_ns,
                     headroom_answer* answer) {
    const headroom_handling plain{};
    return headroom_submit_with(gateway, order, &plain, patience_ns, answer);
}

void headroom_check_with(headroom_gateway* gateway, const headroom_order* order,
                         const headroom_handling* handling, headroom_answer* answer) {
    *answer = to_c(gateway->gateway.check(gateway->routed(from_c(*order, *handling))));
}

bool headroom_submit_with(headroom_gateway* gateway, const headroom_order* order,
                          const headroom_handling* handling, int64_t patience_ns,
                          headroom_answer* answer) {
    const headroom_standing unknown{.worst_price = HEADROOM_MARKET_PRICE};
    return headroom_submit_amend(gateway, order, handling, &unknown, patience_ns, answer);
}

void headroom_check_amend(headroom_gateway* gateway, const headroom_order* amend,
                          const headroom_handling* handling, const headroom_standing* replaced,
                          headroom_answer* answer) {
    *answer =
        to_c(gateway->gateway.check(gateway->routed(from_c(*amend, *handling)), from_c(*replaced)));
}

bool headroom_submit_amend(headroom_gateway* gateway, const headroom_order* amend,
                           const headroom_handling* handling, const headroom_standing* replaced,
                           int64_t patience_ns, headroom_answer* answer) {
    const auto given = gateway->gateway.submit(gateway->routed(from_c(*amend, *handling)),
                                               Duration{patience_ns}, from_c(*replaced));
    if (given) *answer = to_c(*given);
    return given.has_value();
}

bool headroom_submit_leg(headroom_gateway* gateway, const headroom_order* leg,
                         const headroom_handling* handling, uint32_t index, uint32_t count,
                         int64_t patience_ns, headroom_answer* answer) {
    Order order = gateway->routed(from_c(*leg, *handling));
    if (count >= 2 && count <= legs_max && index < count) {
        order.handling = as_leg(order.handling, index, count);
    } else {
        order.handling.time_in_force = invalid_time_in_force;
    }
    const auto given = gateway->gateway.submit(order, Duration{patience_ns});
    if (given) *answer = to_c(*given);
    return given.has_value();
}

bool headroom_room_left(headroom_gateway* gateway, const headroom_order* order,
                        const headroom_answer* answer, int64_t* room) {
    const auto left = gateway->gateway.room_left(from_c(*order), from_c(*answer));
    if (left) *room = left->micros;
    return left.has_value();
}

const char* headroom_limit_named(headroom_gateway* gateway, const headroom_order* order,
                                 const headroom_answer* answer) {
    gateway->limit_named = gateway->gateway.limit_named(from_c(*order), from_c(*answer));
    return gateway->limit_named.c_str();
}

bool headroom_cancel_all(headroom_gateway* gateway, uint32_t account, uint32_t instrument,
                         headroom_token* token) {
    const auto given = gateway->gateway.cancel_all(AccountId{account}, InstrumentId{instrument});
    if (given) *token = to_c(*given);
    return given.has_value();
}

bool headroom_cancel(headroom_gateway* gateway, const headroom_token* token) {
    return gateway->gateway.cancel(from_c(*token));
}

bool headroom_pass_report(headroom_gateway* gateway, const headroom_report* report) {
    return gateway->gateway.report(from_c(*report));
}

bool headroom_follow(headroom_gateway* gateway, const headroom_order* order,
                     const headroom_answer* answer, const headroom_report* heard,
                     size_t heard_count, char* error, size_t error_size) {
    try {
        std::vector<Report> reports;
        for (const auto& report : std::span(heard, heard_count)) reports.push_back(from_c(report));
        gateway->gateway.follow(from_c(*order), from_c(*answer), reports);
        return true;
    } catch (const std::exception& cause) {
        tell(cause, error, error_size);
        return false;
    }
}

const char* headroom_venue_fields(headroom_gateway* gateway) {
    return gateway->events.venue_fields();
}

bool headroom_next_event(headroom_gateway* gateway, headroom_event* event) {
    return gateway->events.next(gateway->gateway, *event);
}
