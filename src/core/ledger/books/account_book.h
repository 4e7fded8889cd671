// One account's part of a shard's journaled state.
#pragma once

#include "base/short_float.h"
#include "ledger/books/by_seat.h"

namespace headroom::ledger {

using records::Seat;

// What one seat has of the account's room.
struct Stake {
    Total granted;
    Total returned;
    Money debt;  // How far its open orders were beyond its budget, less what it was granted since.
    Money in_transit;     // Fills that have left its budget, and not yet reached the books,
    Money counted_twice;  // and the other way round.

    [[nodiscard]] Money budget() const { return granted - returned; }
    [[nodiscard]] Money claim() const {
        return std::clamp(budget() + debt, {}, cash_max) + in_transit;
    }
};

// A seat's fills at their tokens' charges: as the gateway has reported them, and as booked. Only
// those of one exchange reach both in the same order, so only they may be set against each other.
struct FillTotals {
    Seat seat = 0;
    std::uint32_t exchange = 0;
    Total reported;
    Total booked;
    Total risen;             // What the reported ones held beyond their charges,
    Money risen_in_transit;  // and the part of that since the books last had them all.
};

// What one incarnation has of a right to close or to trade. That of no incarnation is the most
// that adopted orders hold, or for Right::sell_short, the short sales among all that are listed.
struct ClosingStake {
    ClosingKey key;
    Incarnation incarnation{};
    Quantity granted = 0;
    Quantity returned = 0;

    [[nodiscard]] Quantity held() const { return granted - returned; }
    [[nodiscard]] bool is_out() const { return key.right != Right::bid && held() != 0; }
};

struct Holding {
    InstrumentId instrument{};
    std::uint32_t run_volatility = 0;  // In millionths. Zero stands for the contract's.
    Quantity quantity = 0;
    Quantity in_snapshot = 0;  // What the run in progress sees,
    Quantity in_run = 0;       // and what the latest completed one saw,
    Price run_price;           // with its underlying at this price.
};

// The seat of orders whose gateway has been reclaimed.
inline constexpr Seat adopted_seat = UINT32_MAX;

// Open orders of a closed login, in one instrument and side. A bid is a buy's price, or a sale's
// with its sign turned, so that a higher one always risks more.
struct Lot {
    Seat seat = adopted_seat;
    InstrumentId instrument{};
    Side side = Side::buy;
    std::uint8_t is_protective : 1 = 0;  // Reduce-only stops, which are kept apart.
    std::uint8_t has_legs : 7 = 0;       // Some may be of spreads, which truly lose far less.
    ShortFloat charged{};       // At least all their tokens' charges. Zero if that is unknown.
    std::int32_t ordinary = 0;  // At least so many are not reduce-only. Unused once adopted.
    Quantity quantity = 0;
    double bids = 0;  // Summed over the lots. For stops, the most that a unit pays beyond its stop.
    double bid_min = 0;
    double bid_max = 0;
};

enum class Halt : std::uint8_t { none, stop, stop_and_cancel };

// What the firm puts behind an account beside its equity.
struct Backing {
    Money amount;
};

struct AccountBook {
    Money limit;  // Of the latest completed run, after transfers and the cap.

    BySeat<Stake> stakes;
    Money allotted;             // The most that lenders have, or have lent unrecorded.
    WideMicros claimed = 0;     // That, and the stakes' claims.
    WideMicros in_transit = 0;  // These two are sums over the stakes.
    WideMicros counted_twice = 0;
    std::vector<FillTotals> fills;       // By seat and exchange, ascending.
    Slack ceiling;                       // As in a CeilingSet.
    std::vector<ClosingStake> closings;  // By key, ascending.
    std::vector<Lot> resting;            // By seat, instrument and side, ascending.

    std::uint8_t opened = 0;
    Halt halt = Halt::none;
    std::uint8_t closed = 0;
    Money cash;  // Within cash_max. The Books keep any more.
    Money cap = money_max;
    Backing backing;
    Money transfers_since_snapshot;
    Money transfers_since_run;
    double proceeds_since_snapshot = 0;  // The cash from fills.
    double proceeds_since_run = 0;
    std::vector<Holding> holdings;  // By instrument, ascending.

    std::uint64_t run_started = 0;
    std::uint64_t run_completed = 0;
    std::uint64_t first_valid_run = 0;  // Earlier ones saw other contracts or positions.
    std::uint8_t overnight = 0;         // That change was made between two days.
    Money snapshot_cash;
    Money run_cash;
    std::int64_t run_wall_ns = 0;
    Duration run_cpu{};
    model::Outcome outcome;

    // What it has beyond the equity of its latest run, or of the one in progress.
    [[nodiscard]] Money added_since_run() const { return transfers_since_run + backing.amount; }
    [[nodiscard]] Money added_since_snapshot() const {
        return transfers_since_snapshot + backing.amount;
    }

    [[nodiscard]] Stake stake_of(Seat seat) const { return stakes[seat]; }
    void set_stake(Seat seat, const Stake& stake);
    // About where the seat's `fills` are. It is at most their number.
    [[nodiscard]] std::size_t fills_near(Seat seat) const {
        return fills.empty() ? 0 : fills.size() * stakes.rank(seat) / std::max(stakes.count(), 1UL);
    }
    [[nodiscard]] FillTotals fills_of(Seat seat, std::uint32_t exchange) const;
    [[nodiscard]] Total fills_reported(Seat seat, std::uint32_t exchange) const {
        return fills_of(seat, exchange).reported;
    }
    // Unless the drop copy `is_in_order`, a later fill may have made up the sum for one that is
    // missing.
    void add_fills(Seat seat, std::uint32_t exchange, bool is_in_order, Money reported,
                   Money booked, Money risen = {});
    ClosingStake& closing_stake(const ClosingKey& key, Incarnation incarnation);
    [[nodiscard]] ClosingStake stake_of(const ClosingKey& key, Incarnation incarnation) const;
    [[nodiscard]] Bid bid_of(const ClosingKey& cover, Incarnation incarnation) const {
        const ClosingStake stake = stake_of(cover.with(Right::bid), incarnation);
        return {stake.granted, stake.returned};
    }
    // Those of every right in its instrument and side.
    [[nodiscard]] std::span<const ClosingStake> closings_beside(ClosingKey key) const;
    [[nodiscard]] Quantity resting_in(Seat seat, InstrumentId instrument, Side side) const;
    [[nodiscard]] Quantity adopted_in(const ClosingKey& key) const {
        return resting_in(adopted_seat, key.instrument, key.side);
    }

    [[nodiscard]] std::vector<Position> positions() const;
    [[nodiscard]] Quantity position_in(InstrumentId instrument) const;
    Holding& holding(InstrumentId instrument);

    // So many more of the `resting` sales are marked short, or fewer.
    void list_short(const ClosingKey& key, Quantity lots);
    void add_resting(const Lot& added);
    void end_resting(const Lot& ended, bool was_reduce_only, bool is_fill);

    void start_run();
    void complete_run(const records::RunCompleted& run, const Reference& reference);
    // Keeps the seat's resting orders, and frees the rest.
    void adopt(Seat seat, Incarnation incarnation);
};

inline Money margin_of(const model::Outcome& outcome) { return outcome.equity - outcome.limit; }

// A cap bounds margin and exposure together, as if the account had no more equity than that.
Money limit_of(const model::Outcome& outcome, Money transfers, Money cap);

Price price_in(const records::RunCompleted& run, InstrumentId underlying);

}  // namespace headroom::ledger
