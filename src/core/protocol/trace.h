// What nodes tell a recorded history about events that no client or exchange can see.
#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace headroom {

// Events marked "saved" come from every replica of a shard once the record is saved, and again
// when a replica replays it, so a reader keeps the earliest. The leader traces them before it
// sends anything that rests on them. A run is named by its account and its id, which ascends.
enum class TraceKind : std::uint32_t {
    // Saved. subject: account. values: run id. The run sees exactly the fills traced before it by
    // the same replica; fill_saved also names it.
    run_started = 1,
    // Saved. subject: account. values: run id, underlying, the price that the run rests on.
    // One for each underlying that the account holds, just before run_completed.
    run_price = 2,
    // Leader only: a result has arrived. subject: account. values: run id, limit.
    run_computed = 3,
    // Saved. subject: account. values: run id, limit, CPU nanoseconds (0 for an opening run),
    // cash. Also traced, with the same run id, when an operator's command changes the limit.
    run_completed = 4,
    // Saved. subject: account. values: run id, instrument, signed quantity that may be closed.
    run_closable = 5,
    // Saved. subject: account. values: exchange, fill id, id of the account's last started run
    // (every later run sees the fill), what the ledger itself charged (for a fill with no token).
    fill_saved = 6,
    // Leader only. subject: shard. values: incarnation, the gateway's own time of the request.
    lease_renewed = 7,
    // Saved. subject: shard. values: incarnation, exchanges still awaited. Its budget is free.
    reclaimed = 8,
    // Leader only. subject: shard. values: ledger node. It has read a first report.
    leading = 9,
    // Gateway. subject: shard. values: incarnation, index of the shard's journal that the applied
    // update rests on. It orders approvals after ledger events without comparing clocks.
    update_applied = 10,
    // Saved. subject: shard. values: index of the journal entry that the next events come from.
    entry_applied = 11,
    // Saved. subject: account. values: a deposit, or a withdrawal if negative.
    transfer_saved = 12,
    // Gateway, if its process lives on. subject: gateway. values: incarnation, the last serial that
    // the keepers had told it was saved.
    incarnation_ended = 13,
    // Saved. subject: account. values: the shard that has saved it, the account's number of moves.
    account_released = 14,
    account_adopted = 15,
    // Saved. subject: shard. values: a TracedTerm.
    term_saved = 30,
    // Leader only. subject: shard. values: the version of client terms that all gateways go by.
    terms_in_force = 31,
    // Any node, after a turn in which news may have waited for its thread. values: nanoseconds
    // since
    // the turn before, and how many of those it was busy or had no core.
    stalled = 32,
};

// One value of one row of client terms. See TermsKey.
struct TracedTerm {
    std::uint64_t scope : 4 = 0;
    std::uint64_t layer : 2 = 0;
    std::uint64_t reach : 3 = 0;
    std::uint64_t yields_to_close : 1 = 0;
    std::uint64_t kind : 2 = 0;
    std::uint64_t term : 4 = 0;
    std::uint64_t version : 48 = 0;
    std::uint32_t owner = 0;  // For a desk, its traced_name().
    std::uint32_t instrument = 0;
    std::int64_t until = 0;
    std::int64_t value = 0;
};

constexpr std::uint32_t traced_name(std::string_view name) {
    std::uint32_t hash = 2166136261;
    for (const unsigned char c : name) hash = (hash ^ c) * 16777619;
    return hash;
}

struct Trace {
    TraceKind kind{};
    std::uint32_t subject = 0;
    std::array<std::int64_t, 4> values{};
};

// Takes ids and integers of any type.
template <class Subject, class... Values>
Trace make_trace(TraceKind kind, Subject subject, Values... values) {
    return {kind, static_cast<std::uint32_t>(subject), {static_cast<std::int64_t>(values)...}};
}

}  // namespace headroom
