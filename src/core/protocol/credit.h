// The escrow of limits above the account. For each key, the shard that is their home keeps to
//
//   what the shards have booked + what gateways claim  <=  the limit
//
// A gateway's claim is its purse: open orders, fills that are not known to be booked, and what is
// free. The home polls the shards. Each statement says what its sums include, so an old one is as
// safe as a new one, and nothing leaves a claim until a statement has it.
#pragma once

#include "protocol/credit_tree.h"
#include "protocol/node.h"
#include "protocol/total.h"

namespace headroom {

inline constexpr std::uint32_t credit_home = 0;

// A gateway reports once its purse has changed by this part of what the home takes to be free.
inline constexpr std::int64_t credit_band_one_in = 4;

struct CreditUsage {
    CreditKey key;
    std::uint16_t is_frozen = 0;  // These two are as in a grant.
    std::uint16_t is_watched = 0;
    Money change;  // Of the purse, other than by grants. A session's first report has all of it.
    Money used;
    Money open;    // The part of that for open orders.
    Money wanted;  // By an order that was refused a moment ago.
};
// Part of a BudgetReport.
struct CreditReport {
    std::uint32_t edition = 0;
    std::uint8_t is_whole = 0;  // No fill is on its way from before it had a tree.
    std::vector<CreditUsage> usage;
};

struct CreditGrant {
    CreditKey key;
    std::uint16_t is_frozen = 0;   // Whatever is free, or becomes so, goes back.
    std::uint16_t is_watched = 0;  // Every change is to be reported.
    Money added;
    Money keep = unlimited;      // What is free beyond this goes back at once.
    Money open_max = unlimited;  // If the gateway's open orders came to more, the limit is passed.
};
// As in a CreditSeat. Accounts take their fills along, so it holds only after so many of the
// shard's moves.
struct BookedTotal {
    Total total;
    std::uint32_t moves = 0;
    std::uint16_t exchange = 0;
    std::uint16_t shard = 0;

    friend bool operator==(BookedTotal, BookedTotal) = default;
};
// Part of a BudgetUpdate.
struct CreditUpdate {
    std::uint32_t edition = 0;
    std::vector<CreditGrant> grants;
    std::vector<BookedTotal> booked;  // Empty if no news.
};

struct CreditPoll {
    static constexpr MessageType type = 150;
    std::uint32_t shard = 0;
    std::uint32_t is_roll_call = 0;  // Only a leader that can still save may answer.
    std::uint64_t epoch = 0;         // The home's.
    std::uint64_t number = 0;
};

// From a shard's leader that is not being polled. While ledgers are added, the home may not know of
// it, or it of the home, so each looks for the other.
struct CreditCall {
    static constexpr MessageType type = 152;
    std::uint64_t shard = 0;
    std::uint64_t epoch = 0;
};

// An incarnation whose orders the shard has not adopted.
struct CreditSeat {
    Incarnation incarnation{};
    std::uint32_t joined_in = 0;  // It approved nothing there before it had this edition.
    std::vector<Total> booked;    // By exchange: its fills that the sums have, at their charges.
};
// A trade may add to margin or take from it, which only the account's next valuation tells.
struct Booked {
    Money most;
    Money least;
};
struct CreditStatement {
    static constexpr MessageType type = 151;
    CreditPoll poll;
    std::uint64_t epoch = 0;  // Its sender's.
    std::uint32_t gaps = 0;   // One bit for each exchange whose fills are booked out of order.
    std::uint32_t edition = 0;
    std::uint8_t has_prices = 0;  // Margins are at recent ones.
    std::vector<Booked> sums;     // By the place of each key.
    std::vector<CreditSeat> seats;
    // Those that it has adopted, with fills of which the sums have only the margin.
    std::vector<Incarnation> unvalued;
    std::uint32_t moves = 0;  // These two are as in a MoveBook.
    std::uint64_t move_balance = 0;
};

// From an operator to the home.
struct CreditQuery {
    static constexpr MessageType type = 650;
    std::uint32_t shard = credit_home;
};
struct CreditUse {
    ByKind booked;  // The margin of holdings, or the day's trades, with ended gateways' orders.
    ByKind open;    // As gateways last reported it.
    ByKind held;    // What silent or ended ones hold besides, which no order can have.
};
struct CreditView {
    static constexpr MessageType type = 651;
    std::vector<CreditRow> rows;
    std::vector<CreditUse> uses;  // Of each row, where it has a limit.
    std::uint8_t is_whole = 0;    // Every shard has stated its part.
};

}  // namespace headroom
