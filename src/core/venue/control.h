// What tools say to the simulated exchanges and feed. Repeat a request until it is answered.
#pragma once

#include <vector>

#include "prices/protocol.h"
#include "protocol/node.h"

namespace headroom::venue {

// What an exchange does wrong on its drop copies. Each chance counts for one fill.
struct Mischief {
    double repeat_chance = 0;    // It is sent again, `delay` later.
    double late_chance = 0;      // It is sent `delay` late, and so after later ones.
    double bust_chance = 0;      // It is undone; half of these busts come before their fill.
    double no_token_chance = 0;  // A like fill comes with it, from no order of ours.
    Duration delay = 20ms;
};

// Trades that no open quantity covers, reported to the gateway and on the drop copy alike. They
// come up to Mischief::delay after the order's end, unless its login has been closed by then.
struct Overtrading {
    double after_cancel_chance = 0;  // Some of what was cancelled, or expired, fills all the same.
    double overfill_chance = 0;      // An order that has filled whole fills up to as much again.
};

enum class ExchangeAction : std::uint32_t {
    query,
    cancel_all,
    set_mischief,
    stall_fills,  // The drop copies send nothing for `stall`. Zero ends a stall.
};

struct ExchangeControl {
    static constexpr MessageType type = 450;
    std::uint64_t id = 0;  // Returned in the answer. Every action is safe to repeat.
    ExchangeAction action = ExchangeAction::query;
    std::uint32_t with_net_fills = 0;
    Mischief mischief;
    Duration stall{};
    Overtrading overtrading;  // For set_mischief.
};

// A fill from no order of ours, as of a trade by telephone. It is answered like a query. A repeat
// takes effect once, unless the exchange has been restored from its saved books in between.
struct OutsideTrade {
    static constexpr MessageType type = 452;
    std::uint64_t id = 0;
    Price price;
    AccountId account{};
    InstrumentId instrument{};
    std::int32_t quantity = 0;
    Side side = Side::buy;
    std::uint8_t padding[3]{};
};

struct NetFill {
    AccountId account{};
    InstrumentId instrument{};
    Quantity quantity = 0;  // Bought less sold. Never zero.

    friend constexpr auto operator<=>(const NetFill&, const NetFill&) = default;
};

struct ExchangeView {
    static constexpr MessageType type = 451;
    std::uint64_t id = 0;
    std::uint64_t orders = 0;  // All that it ever got.
    std::uint64_t open_orders = 0;
    std::uint64_t fills = 0;            // Busts included, repeats not.
    std::uint64_t drop_backlog = 0;     // Drop copy events that no ledger has yet saved.
    std::uint64_t report_backlog = 0;   // Reports that open logins have not yet confirmed.
    std::vector<NetFill> net_fills;     // Sorted.
    std::uint64_t cancels_waiting = 0;  // Orders whose cancel a real venue has yet to confirm.
};

// Later ticks of a moved underlying are scaled by the same factor, so the move lasts.
struct MovePrices {
    static constexpr MessageType type = 460;
    std::uint64_t id = 0;                   // Random. A repeat takes effect once.
    double factor = 1;                      // 0.95 is a fall of 5%.
    std::vector<InstrumentId> underlyings;  // Those that `factor` moves. If empty, all.
    std::vector<prices::Tick> set;          // Then these prices are set.
};

struct PricesMoved {
    static constexpr MessageType type = 461;
    std::uint64_t id = 0;
    std::uint64_t ticks = 0;  // All that the feed has played.
};

}  // namespace headroom::venue
