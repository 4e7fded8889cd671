// One account's part of a shard's journaled state.
#pragma once

#include "records/shard_records.h"

namespace headroom::ledger {

using records::Seat;

// Fills that nobody approved can be charged any amount. A sum of charges stops here, which is
// above every limit and leaves room to add a few such sums.
inline constexpr Money spent_max{2 * money_max.micros};
constexpr Money capped(Money spent) { return std::min(spent, spent_max); }
constexpr Quantity capped(Quantity spent) { return spent; }

// The part of an escrow that the ledger knows to be spent, in money or in closable quantity.
template <class Amount>
struct Spent {
    Amount resting{};   // Open orders of a closed login.
    Amount fresh{};     // Fills that no run has seen.
    Amount snapshot{};  // Fills that only the run in progress has seen.

    [[nodiscard]] Amount total() const { return resting + fresh + snapshot; }
    void start_run() { snapshot = capped(snapshot + std::exchange(fresh, Amount{})); }
    Amount absorb() { return std::exchange(snapshot, Amount{}); }
    void end_resting(Amount amount) { resting -= std::min(resting, amount); }
    void take_over(const Spent& other) {
        resting = capped(resting + other.resting);
        fresh = capped(fresh + other.fresh);
        snapshot = capped(snapshot + other.snapshot);
    }
};

// What one seat has of the account's limit.
struct Stake {
    Total granted;
    Total returned;
    Money held;  // Granted, less returned, less absorbed.
    Spent<Money> spent;
};

// What one incarnation, or the ledger itself, has of a closable quantity.
struct ClosingStake {
    ClosingKey key;
    Incarnation incarnation{};
    Quantity granted = 0;
    Quantity returned = 0;
    Quantity absorbed = 0;
    Spent<Quantity> spent;

    [[nodiscard]] Quantity held() const {
        return incarnation == Incarnation{} ? spent.total() : granted - returned - absorbed;
    }
};

// Charged quantity in one instrument and side, kept so that its charge can be brought up to date.
struct Lot {
    InstrumentId instrument{};
    Side side = Side::buy;
    std::uint8_t padding[3]{};
    Quantity quantity = 0;
    double cost = 0;
    double charged = 0;
};

enum class Halt : std::uint8_t { none, stop, stop_and_cancel };

struct AccountBook {
    Money limit;       // Of the latest completed run, after transfers and the cap.
    Money leased;      // The sum of the stakes' `held`.
    Spent<Money> own;  // What the ledger has adopted or charged itself.
    Money unabsorbed;  // All fills, whoever holds them.
    Money unabsorbed_in_snapshot;
    std::vector<Stake> stakes;  // By seat. A missing one is empty.
    std::vector<ClosingStake> closings;

    std::uint8_t opened = 0;
    Halt halt = Halt::none;
    Money cash;  // Within cash_max. The Books keep any more.
    Money cap = money_max;
    Money transfers_since_snapshot;
    Money transfers_since_run;
    std::vector<Position> positions;  // By instrument, ascending, with no zeros.
    std::vector<Lot> resting_lots;    // Each list by instrument and side, ascending.
    std::vector<Lot> fresh_lots;
    std::vector<Lot> snapshot_lots;

    std::uint64_t run_started = 0;
    std::uint64_t run_completed = 0;
    Money snapshot_cash;
    Money run_cash;
    std::int64_t run_wall_ns = 0;
    Duration run_cpu{};
    model::Outcome outcome;

    [[nodiscard]] Money held() const { return capped(leased + own.total()); }
    Stake& stake(Seat seat);
    ClosingStake& closing_stake(const ClosingKey& key, Incarnation incarnation);

    void add_position(InstrumentId instrument, Quantity quantity);
    void start_run();
    void absorb();
    // Keeps what the seat has spent, and frees the rest.
    void adopt(Seat seat, Incarnation incarnation);
};

void add_to_lots(std::vector<Lot>& lots, const Lot& added);
// Takes the quantity out at the lot's average price and charge.
void take_from_lots(std::vector<Lot>& lots, const Lot& taken);

inline Money margin_of(const model::Outcome& outcome) { return outcome.equity - outcome.limit; }
// A cap bounds margin and exposure together, so the limit is min(equity, cap) less margin.
inline Money room_under(Money cap, const model::Outcome& outcome) {
    return cap == money_max ? money_max : cap - margin_of(outcome);
}

// How much of a position the outcome certifies as closable by orders on this side.
Quantity closable_of(const model::Outcome& outcome, const ClosingKey& key);

}  // namespace headroom::ledger
