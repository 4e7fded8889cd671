// Between a gateway and the leader of a shard.
//
// They talk in sessions. Within one, each side numbers its messages and takes them only in order,
// so a renewal can never overtake a recall. On any gap the gateway starts a new session, whose
// first message in each direction carries the whole state. Money travels as running totals with
// one writer each, so saying it again does no harm.
#pragma once

#include <vector>

#include "protocol/node.h"
#include "protocol/reference.h"
#include "protocol/rules.h"
#include "protocol/settings.h"

namespace headroom {

// A sum that only grows. Levelling can pass a limit around many times a second, so it wraps, and
// only differences mean anything.
struct Total {
    std::uint64_t micros = 0;

    friend constexpr bool operator==(Total, Total) = default;
    constexpr Total& operator+=(Money amount) {
        micros += static_cast<std::uint64_t>(amount.micros);
        return *this;
    }
    friend constexpr Money operator-(Total a, Total b) {
        return {static_cast<std::int64_t>(a.micros - b.micros)};
    }
};

constexpr Money free_of(Total granted, Total returned, Total used) {
    return granted - Total{returned.micros + used.micros};
}

// A budget's cover is the price move, from the shard's reference prices, that it is good for.
inline constexpr double cover_step = 0.0025;
inline constexpr std::uint32_t cover_steps_max = 63;

// While the market runs one way, a shard's covers may lean that way. They are then good for no more
// than this move in the other direction.
enum class Lean : std::uint8_t { none, down, up };
inline constexpr double lean_against_max = 0.01;

// The move, as a fraction, if it goes against the lean. Otherwise zero or less.
constexpr double move_against(Lean lean, Price from, Price to) {
    if (lean == Lean::none || from.micros == 0) return 0;
    const double move = to_double(to) / to_double(from) - 1;
    return lean == Lean::down ? move : -move;
}

// Gateways watch prices by group: each sector's underlyings fall into four.
inline constexpr std::uint32_t price_groups = 48;
constexpr std::uint32_t price_group_of(InstrumentId underlying, std::uint32_t sector) {
    return (sector * 4 + raw(underlying) % 4) % price_groups;
}

// On what conditions an account's budgets may be spent. It is the same for all gateways.
struct Terms {
    std::uint64_t groups : price_groups = 0;  // The price groups that the account depends on.
    std::uint64_t cover : 8 = 0;              // In steps.
    Reason stop : 8 = Reason::recalled;       // Unless it is none, the answer to every order.

    friend constexpr bool operator==(const Terms&, const Terms&) = default;
};
static_assert(sizeof(Terms) == 8);

struct AccountTerms {
    AccountId account{};
    std::uint32_t padding = 0;
    Terms terms;
};

// A gateway reports once its use has changed by this part of what the ledger takes to be free
// there.
inline constexpr double report_band = 0.25;

// Amounts that are only advice travel as floats, and may be off by this part.
inline constexpr double float_error = 1e-6;

struct Budget {
    AccountId account{};
    float keep = -1;  // Unless it is negative, a recall: return at once what is free beyond this.
    Total granted;
    float room = 0;             // The whole account has no more room than this.
    std::uint32_t watched = 0;  // If set, report every change.
};

// The sums are over the charges of the orders since the last report, approved or not.
struct Usage {
    AccountId account{};
    std::uint32_t orders = 0;
    Total returned;
    Total used;  // Open and filled.
    float demand = 0;
    float demand_squares = 0;
    float wanted = 0;                  // The largest that was refused for want of budget.
    std::uint8_t waiting = 0;          // Some order is waiting for budget.
    std::uint8_t recalled = 0;         // It answers a recall.
    std::uint16_t retry_after_ms = 0;  // What the refusal told the caller.
};

// Closable quantity is escrowed like money, for one side of one instrument at a time.
struct ClosingKey {
    AccountId account{};
    InstrumentId instrument{};
    Side side = Side::buy;
    std::uint8_t padding[7]{};

    friend constexpr auto operator<=>(const ClosingKey&, const ClosingKey&) = default;
};
struct ClosingGrant {
    ClosingKey key;
    Quantity granted = 0;  // A total. One that has not grown says that no more can be closed.
};
struct ClosingUsage {
    ClosingKey key;
    Quantity returned = 0;  // A total.
    Quantity wanted = 0;
};

// A charge that is behind by less than this part is left alone. The ledger allows for it.
inline constexpr double rise_ignored = 0.03;
constexpr double rise_of(Money charged, Money needed) {
    const double rise = to_double(needed - charged);
    return rise > rise_ignored * to_double(charged) ? rise : 0;
}

// How much more an account's open orders would be charged at today's prices.
struct Rise {
    AccountId account{};
    float amount = 0;
};

struct ReferencePrice {
    InstrumentId underlying{};
    std::uint32_t padding = 0;
    Price price;
};

// A gateway that hears nothing asks all of the shard's nodes who leads.
struct LeaderProbe {
    static constexpr MessageType type = 100;
    std::uint32_t shard = 0;
    Incarnation incarnation{};
};

// From a leader: on taking office, to a probe, and to a report that it can't take.
struct Invitation {
    static constexpr MessageType type = 101;
    std::uint32_t shard = 0;
    Incarnation incarnation{};
    std::uint64_t epoch = 0;
    std::uint64_t broken_session = 0;
    std::uint8_t dead = 0;  // The incarnation has been given up, and must end.
};

struct BudgetReport {
    static constexpr MessageType type = 102;
    std::uint32_t shard = 0;
    Incarnation incarnation{};
    Incarnation predecessor{};  // Known for certain to approve nothing more.
    std::uint64_t session = 0;  // Ascending.
    std::uint64_t sequence = 0;
    std::uint64_t applied = 0;  // How many of the session's updates.
    std::uint8_t seated = 0;    // It has had an update from this shard, in any session.
    Instant lease_request;      // If set, the gateway's time of asking for a renewal.
    std::vector<Usage> usage;
    std::vector<ClosingUsage> closings;
    // If not negative, `rises` replaces the last list, and is as new as this odometer reading.
    double remarked_at = -1;
    std::vector<Rise> rises;
};

// Sent only once all that it rests on is saved.
struct BudgetUpdate {
    static constexpr MessageType type = 103;
    std::uint32_t shard = 0;
    Incarnation incarnation{};
    std::uint64_t session = 0;
    std::uint64_t sequence = 0;
    std::uint64_t journal_index = 0;
    Instant lease_renewed;  // If set, the request that this answers.
    double odometer = 0;    // The sum of the largest moves of the reference prices.
    Lean lean = Lean::none;
    std::vector<Rules> rules;  // One, if they have changed.
    std::vector<ReferencePrice> prices;
    std::vector<AccountTerms> terms;
    std::vector<Budget> budgets;
    std::vector<ClosingGrant> closings;

    // Whether the leader waits to hear that it was applied.
    [[nodiscard]] bool needs_confirming() const {
        return !rules.empty() || !prices.empty() || !terms.empty();
    }
};

}  // namespace headroom
