// What a leader has learned of where an account trades, and how it last split its room.
#pragma once

#include "ledger/allocation/flow.h"
#include "ledger/allocation/wants.h"
#include "ledger/books/account_book.h"
#include "ledger/tuning.h"

namespace headroom::ledger {

// See Audience.
enum class Telling : std::uint8_t { to_greet, told, to_dismiss, dismissed };

struct SeatState {
    // These two follow from the seat's stake and its last report. With them here, a pass over the
    // gateways reads one small array.
    Money free;
    float used = 0;
    float reserved = 0;              // As in a Usage.
    float keep = -1;                 // It goes out as a Budget, and is negative until set.
    float low = 0;                   // With more free than this, a report needs no answer.
    float visits = 0;                // The account's recent ones here. See Sample.
    float free_max = -1;             // As in a Budget.
    float spare_told = NAN;          // The account's, as the gateway now reckons it.
    std::uint32_t active_ms = 0;     // When it last had an order.
    std::uint32_t dismissed_by = 0;  // So many of its session's updates.
    Telling telling = Telling::to_greet;
    bool is_leaving = false;      // It takes no part in splits.
    Coarse gap_max;               // As in a Budget, while the account is counted whole,
    Coarse gap_told;              // and what it was last told,
    bool converts = false;        // if anything.
    bool reported : 1 = false;    // `free` is known.
    bool changed : 1 = false;     // Its budget goes out with the next update.
    bool is_advised : 1 = false;  // It has the plain advice,
    bool knows_room : 1 = false;  // or the sharp.
    bool watched : 1 = false;     // It reports every change.
    bool recalling : 1 = false;   // A recall has not been answered yet.
    bool blocked : 1 = false;     // It has told a client the room, since that was last checked.
};
static_assert(sizeof(BySeat<SeatState>::Entry) <= 64);

// For a gateway that counts the account by scenario.
struct ScenarioSeat {
    Probes open{};
    float overheld = 0;  // As in a Usage.
};

// How much of an account's room moves by scenario.
enum class Counting : std::uint8_t {
    money,  // None.
    slack,  // What some scenarios have beyond the least.
    whole,  // All, as it is nearly full. Gateways hold by scenario what their open orders use.
};

enum class Habit : std::uint8_t {
    everywhere,  // Its shard is small, and every gateway holds it.
    regular,     // Its holders have stocks.
    casual,      // Each order borrows, and what is free goes back at once.
};

// The last split of an account, which stands until something has changed enough.
struct LastSplit {
    bool settled = false;  // No order waits, and no gateway has reported being low.
    std::uint64_t roster = 0;
    double spare = 0;
    double pool_min = 0;
    double pool_max = 0;
};

// Gateways block an order that loses more than they are advised that there is room for.
struct Advice {
    std::optional<Probes> plain;  // With no order open.
    Probes sharp{};               // For those that have refused an order which can't fit.
    ScenarioRoom other;           // The same, where no probe shows that.
    float spare = 0;              // The room, less all open orders.
    float spare_checked = 0;      // What that was when gateways' figures were last checked.
    Instant check_due;
    // While any has the sharp advice, all report every change in their use.
    bool watching = false;
    Instant released_at;
    Instant exact_from;
    Instant watch_until;
};

struct Allocation {
    WideMicros free = 0;  // The sum over the seats that have reported.
    double reserved = 0;  // Likewise.
    Money allotted;       // To this term's lender, and not known to be lent.
    Money allotted_min;   // With less, it needs a levelling.
    std::array<double, probe_count> open{};
    double overheld = 0;
    // The part of `open` whose gateways are overdue. Those orders may have ended since.
    Probes unheard{};
    BySeat<SeatState> seats;
    BySeat<ScenarioSeat> scenario_seats;
    bool has_debts = false;
    bool has_surged = false;  // Some gateway's use has changed much since the last levelling.
    Counting counting = Counting::money;
    Habit habit = Habit::everywhere;
    Coarse pad;               // As in a Budget.
    std::uint8_t orders = 0;  // Since it was last quiet, as far as that matters.
    // Stocks that could not be granted need this much of the room for money, and of slope.
    double wanted_money = 0;
    double wanted_slope = 0;
    Instant stocks_due;
    Instant refused_at;  // When a gateway was last short.
    Flow flow;
    Instant flow_at;
    Sample unlearned;
    LastSplit split;
    Wants wants;
    Advice advice;

    // The least that gateways' open orders lose there.
    [[nodiscard]] double proved_in(std::size_t probe, const AccountBook& book) const {
        return proved_of(open[probe] - unheard[probe], book);
    }
    [[nodiscard]] double proved_of(double reported, const AccountBook& book) const {
        const double needed = reported - overheld - to_double(book.counted_twice);
        return std::max(0.0, needed) * (1 - tuning::overcharge_part);
    }
    // The part of `claimed` that is not known to be free.
    [[nodiscard]] double used_of(double claimed) const {
        return claimed - to_double(free + allotted.micros);
    }
};

}  // namespace headroom::ledger
