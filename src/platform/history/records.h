// The fixed-size records of a history. Changing one changes history::format_version.
//
// Every time is in nanoseconds on the clock of the log that holds it: CLOCK_BOOTTIME on a real
// machine. A simulator records true time everywhere, so it converts Answer::decided_ns and the
// request time in a lease_renewed trace from the gateway's drifting clock.
#pragma once

#include "protocol/node.h"

namespace headroom::history {

enum class RecordType : std::uint32_t {
    order = 1,
    mark = 2,
    order_event = 3,
    fill = 4,
    tick = 5,
    trace = 6,
    fault = 7,
    approval = 8,
    document = 9,
};

// One scheduled order and its answer. ClientLog writes these.
struct OrderRecord {
    static constexpr RecordType type = RecordType::order;
    static constexpr std::uint8_t sell = 1, market = 2, repeated = 4, amend = 8;
    static constexpr std::uint8_t asked = 16;  // The gateway asked another node before it answered.
    static constexpr std::uint8_t closes = 32;
    // The legs of a spread follow each other. One that was not priced counts as `market`.
    static constexpr std::uint8_t has_legs_before = 64, has_legs_after = 128;

    std::int64_t decided_ns = 0;
    std::uint64_t serial = 0;
    Money unit_charge;
    Price price;  // The worst price, or the order's own if the answer had none.
    // Distances from decided_ns. They saturate at 4.29 s.
    std::uint32_t intended_before_ns = 0;
    std::uint32_t called_before_ns = 0;
    std::uint32_t answered_after_ns = 0;
    AccountId account{};
    InstrumentId instrument{};
    std::int32_t quantity = 0;
    std::uint32_t life_us = 0;
    std::int32_t fill_quantity = 0;
    std::uint32_t sequence = 0;  // The low half of the client's.
    std::uint16_t connection = 0;
    Reason reason = Reason::none;
    std::uint8_t flags = 0;

    [[nodiscard]] bool has(std::uint8_t flag) const { return (flags & flag) != 0; }
    [[nodiscard]] Side side() const { return has(sell) ? Side::sell : Side::buy; }
};
static_assert(sizeof(OrderRecord) == 72);

// What is too rare to take room in every OrderRecord. ClientLog writes these too.
enum class MarkKind : std::uint64_t {
    incarnation,   // first: the incarnation of the tokens from order number `order` on.
    amend,         // first: the serial that order number `order` replaces. second: its charge.
    acknowledged,  // first: the highest serial acknowledged. second: the time.
    routed,        // Order number `order` is the first that names its venue.
};
struct Mark {
    static constexpr RecordType type = RecordType::mark;
    MarkKind kind{};
    std::uint64_t order = 0;
    std::uint64_t first = 0;
    std::int64_t second = 0;
};

enum class OrderEventKind : std::uint8_t {
    accepted,        // quantity: the order's.
    rejected,        // Also for an order that came to a closed login.
    cancelled,       // Or expired. Under the token in force. quantity: the unfilled part.
    amended,         // Under the new token. quantity: the new total.
    amend_rejected,  // Under the new token.
};

// What an exchange did with an order, other than fill it.
struct OrderEvent {
    static constexpr RecordType type = RecordType::order_event;
    std::int64_t time_ns = 0;
    Incarnation incarnation{};
    std::uint64_t serial : 56 = 0;
    OrderEventKind kind : 8 = OrderEventKind::accepted;
    AccountId account{};
    std::int32_t quantity = 0;
};
static_assert(sizeof(OrderEvent) == 32);

// A trade, recorded once however often it is sent. A bust is a fill with no token.
struct FillRecord {
    static constexpr RecordType type = RecordType::fill;
    std::int64_t time_ns = 0;
    Token token;
    Price price;
    std::uint64_t id = 0;  // As in the drop copy of the account's shard.
    AccountId account{};
    InstrumentId instrument{};
    std::int32_t quantity = 0;
    std::uint16_t exchange = 0;
    Side side = Side::buy;
    std::uint8_t padding = 0;
};
static_assert(sizeof(FillRecord) == 64);

// A price of an underlying, at the time when the feed sent it.
struct TickRecord {
    static constexpr RecordType type = RecordType::tick;
    std::int64_t time_ns = 0;
    Price price;
    InstrumentId underlying{};
    // In the workload, from 1. A second feed plays the same ticks, and so does a restarted one.
    std::uint32_t number = 0;
};

// One log for each life of a node.
struct TraceRecord {
    static constexpr RecordType type = RecordType::trace;
    std::int64_t time_ns = 0;
    Trace trace;
};
constexpr bool is_about_account(const Trace& trace) {
    return (trace.kind >= TraceKind::run_started && trace.kind <= TraceKind::fill_saved) ||
           trace.kind == TraceKind::transfer_saved;
}

enum class FaultTarget : std::uint8_t {
    gateway,
    ledger,
    keeper,
    risk,
    prices,
    etcd,
    exchange,
    feed
};
enum class FaultAction : std::uint8_t {
    kill,  // The process dies. Its machine, with the shared memory, survives.
    start,
    pause,
    resume,
    cut,         // Wholly, partly or one way.
    heal,        // Ends a cut and a degradation.
    wipe,        // The machine is lost with its disk.
    rollback,    // The machine is lost, and its disk is an older copy.
    power_loss,  // The machine is lost, and its disk keeps what was synced.
    degrade,     // A slow or full disk, a slow link, a drifting clock, a stalled fill stream.
};

// Stamp a fault just before it is applied, and its repair just after. Name the real node.
struct FaultRecord {
    static constexpr RecordType type = RecordType::fault;
    std::int64_t time_ns = 0;
    std::uint32_t index = 0;
    FaultTarget target{};
    FaultAction action{};
    std::uint16_t padding = 0;
};

// An approval found in the keepers' journals after the run. A token may be found more than once.
struct ApprovalRecord {
    static constexpr RecordType type = RecordType::approval;
    Token token;
    AccountId account{};
    std::int32_t quantity = 0;
    std::uint32_t sequence = 0;  // The low half of the client's.
    std::uint32_t connection = 0;
};
static_assert(sizeof(ApprovalRecord) == 40);

}  // namespace headroom::history
