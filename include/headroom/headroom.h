// The C interface of the embedded gateway. It mirrors headroom/gateway.h, which has the full rules.
//
// One thread makes all calls on a gateway. Money and prices are in millionths.
#ifndef HEADROOM_HEADROOM_H
#define HEADROOM_HEADROOM_H

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

#define HEADROOM_ABI_VERSION 1
#define HEADROOM_MARKET_PRICE INT64_MIN
#define HEADROOM_ANY_INSTRUMENT UINT32_MAX

// The last two are sales with a short mark. An amend must repeat its order's side.
enum { HEADROOM_BUY, HEADROOM_SELL, HEADROOM_SELL_SHORT, HEADROOM_SELL_SHORT_EXEMPT };
enum { HEADROOM_APPROVE, HEADROOM_BLOCK, HEADROOM_REFUSE_UNAVAILABLE };
enum {
    HEADROOM_FILL,
    HEADROOM_CANCELLED,
    HEADROOM_REJECTED,
    HEADROOM_AMENDED,
    HEADROOM_AMEND_REJECTED,
    HEADROOM_CANCEL_REJECTED,
    HEADROOM_MASS_CANCELLED,
    HEADROOM_BUSTED,
    HEADROOM_CORRECTED
};
enum {
    HEADROOM_DAY,
    HEADROOM_GOOD_TILL_CANCELLED,
    HEADROOM_IMMEDIATE_OR_CANCEL,
    HEADROOM_FILL_OR_KILL,
    HEADROOM_AT_THE_CLOSE,
    HEADROOM_GOOD_TILL_DATE,
    HEADROOM_AT_THE_OPEN
};
// Why an order was cancelled, as headroom::CancelCause.
enum {
    HEADROOM_CAUSE_EXCHANGE,
    HEADROOM_CAUSE_REQUEST,
    HEADROOM_CAUSE_MASS_REQUEST,
    HEADROOM_CAUSE_GATEWAY_LOST,
    HEADROOM_CAUSE_DEFICIT,
    HEADROOM_CAUSE_KILL_SWITCH,
    HEADROOM_CAUSE_DAY_CLOSED,
    HEADROOM_CAUSE_DATE_PASSED,
    HEADROOM_CAUSE_CONTRACT_CHANGED,
    HEADROOM_CAUSE_POSITION_CLOSED,
    HEADROOM_CAUSE_EXCHANGE_CONTROL,
    HEADROOM_CAUSE_UNRECORDED
};
enum { HEADROOM_ON_ANSWER, HEADROOM_ON_ACKNOWLEDGED, HEADROOM_ON_REPORT, HEADROOM_ON_RESTART };
// Flags for headroom_open. The last is Gateway::look_up_at_once.
enum {
    HEADROOM_OWN_EXCHANGE_CONNECTION = 1,
    HEADROOM_NO_REPORTS = 2,
    HEADROOM_SHADOW = 4,
    HEADROOM_LOOK_UP_AT_ONCE = 8
};

typedef struct headroom_gateway headroom_gateway;

typedef struct {
    uint64_t incarnation;
    uint64_t serial;
    int64_t unit_charge;
} headroom_token;

typedef struct {
    uint64_t incarnation;
    uint32_t number;
} headroom_connection;

typedef struct {
    headroom_connection connection;
    uint64_t sequence;  // From 1, ascending within the connection.
    uint32_t account;
    uint32_t instrument;
    int64_t quantity;
    int64_t price;
    uint64_t venue_data;
    headroom_token replaces;  // Zeros for a new order.
    int64_t replaces_quantity;
    uint8_t side;
    bool closes;  // Reduce-only, as Order::closes. Send it with headroom_submit and some patience.
} headroom_order;

// As headroom::Handling. Zeros make a plain order. An event's order comes without it.
typedef struct {
    int64_t stop_price;  // Zero unless `is_stop` is set.
    int32_t display_quantity;
    uint8_t time_in_force;
    bool is_stop;
    bool post_only;
    bool cancel_on_disconnect;
    uint32_t last_day;  // In days since 1970. It is read only for HEADROOM_GOOD_TILL_DATE.
} headroom_handling;

typedef struct {
    headroom_token token;
    int64_t charge;
    int64_t worst_price;
    uint32_t retry_after_us;
    uint8_t verdict;
    uint8_t reason;
    bool repeated;
} headroom_answer;

typedef struct {
    headroom_token token;
    int64_t price;
    int32_t quantity;
    uint8_t kind;
    // headroom_pass_report reads neither of these.
    uint8_t cause;   // For HEADROOM_CANCELLED.
    bool continues;  // It is part of a correction, whose HEADROOM_CORRECTED is still to come.
} headroom_report;

// As headroom::Standing: how the order that an amend replaces stands.
typedef struct {
    int64_t filled;       // As reported so far, under any of its tokens.
    int64_t worst_price;  // From its answer, or HEADROOM_MARKET_PRICE if that isn't kept.
} headroom_standing;

typedef struct {
    uint8_t kind;
    uint64_t value;          // ON_ACKNOWLEDGED: the serial. ON_RESTART: the new incarnation.
    headroom_order order;    // ON_ANSWER.
    headroom_answer answer;  // ON_ANSWER.
    headroom_report report;  // ON_REPORT.
} headroom_event;

// The HEADROOM_ABI_VERSION that the library was built with.
uint32_t headroom_abi_version(void);
const char* headroom_verdict_name(uint8_t verdict);
const char* headroom_reason_name(uint8_t reason);

// Joins the cluster as gateway `index`. On failure returns NULL and puts the cause in `error`.
headroom_gateway* headroom_open(const char* cluster_file, uint32_t index, uint32_t flags,
                                char* error, size_t error_size);
void headroom_close(headroom_gateway* gateway);
bool headroom_wait_until_ready(headroom_gateway* gateway, int64_t timeout_ns);
// With HEADROOM_LOOK_UP_AT_ONCE, call it before you look up the names of a mass cancel. It waits
// for every ledger, and is false if none has been heard.
bool headroom_wait_for_names(headroom_gateway* gateway, int64_t timeout_ns);

bool headroom_find_account(headroom_gateway* gateway, const char* name, uint32_t* account);
bool headroom_find_instrument(headroom_gateway* gateway, const char* symbol, uint32_t* instrument);
bool headroom_open_connection(headroom_gateway* gateway, headroom_connection* connection);
void headroom_close_connection(headroom_gateway* gateway, const headroom_connection* connection);

// Names the person or algorithm behind the order with this sequence, just before its check. With a
// sequence of zero it does so for all of the connection's. False if the queue is full: call again.
bool headroom_name_trader(headroom_gateway* gateway, const headroom_connection* connection,
                          uint64_t sequence, const char* trader);

// Sends the next order that is checked or submitted to this venue. False if there is none of that
// name, and that order is then blocked as invalid. See docs/routing.md.
bool headroom_name_venue(headroom_gateway* gateway, const char* venue);

void headroom_check(headroom_gateway* gateway, const headroom_order* order,
                    headroom_answer* answer);
// False if the answer will come as an event.
bool headroom_submit(headroom_gateway* gateway, const headroom_order* order, int64_t patience_ns,
                     headroom_answer* answer);
// As those two, for an order that isn't plain.
void headroom_check_with(headroom_gateway* gateway, const headroom_order* order,
                         const headroom_handling* handling, headroom_answer* answer);
bool headroom_submit_with(headroom_gateway* gateway, const headroom_order* order,
                          const headroom_handling* handling, int64_t patience_ns,
                          headroom_answer* answer);
// As those two, for an amend. Through the others it is charged for lots that have filled too.
void headroom_check_amend(headroom_gateway* gateway, const headroom_order* amend,
                          const headroom_handling* handling, const headroom_standing* replaced,
                          headroom_answer* answer);
bool headroom_submit_amend(headroom_gateway* gateway, const headroom_order* amend,
                           const headroom_handling* handling, const headroom_standing* replaced,
                           int64_t patience_ns, headroom_answer* answer);
// As headroom_submit_with, for the leg with this index, from 0, of a spread of `count` legs. Submit
// them in turn, each with the spread's net price. See headroom/spread.h.
bool headroom_submit_leg(headroom_gateway* gateway, const headroom_order* leg,
                         const headroom_handling* handling, uint32_t index, uint32_t count,
                         int64_t patience_ns, headroom_answer* answer);
// As Gateway::room_left. False unless the order was blocked for lack of room.
bool headroom_room_left(headroom_gateway* gateway, const headroom_order* order,
                        const headroom_answer* answer, int64_t* room);
// As Gateway::limit_named. The text is valid until the next such call.
const char* headroom_limit_named(headroom_gateway* gateway, const headroom_order* order,
                                 const headroom_answer* answer);
// These three are false if the gateway's queue is full: call again.
bool headroom_cancel_all(headroom_gateway* gateway, uint32_t account, uint32_t instrument,
                         headroom_token* token);
bool headroom_cancel(headroom_gateway* gateway, const headroom_token* token);
bool headroom_pass_report(headroom_gateway* gateway, const headroom_report* report);
// As Gateway::follow, for an order of an incarnation that has ended: the reports after the `heard`
// ones come as events. On failure it is false, and puts the cause in `error`.
bool headroom_follow(headroom_gateway* gateway, const headroom_order* order,
                     const headroom_answer* answer, const headroom_report* heard,
                     size_t heard_count, char* error, size_t error_size);
// False if there is no event now. It never waits.
bool headroom_next_event(headroom_gateway* gateway, headroom_event* event);
// As Listener::on_venue_fields, for the last event, or "". It is valid until the next event.
const char* headroom_venue_fields(headroom_gateway* gateway);

#ifdef __cplusplus
}
#endif

#endif
