// What a leader knows of how far the charges of open orders have fallen behind prices.
//
// Only gateways know open orders. Each sweeps its own after a step of the reference prices, and
// reports the rises by account. What has moved since its last report must be allowed for.
#pragma once

#include "ledger/books.h"

namespace headroom::ledger {

// For one account.
struct Marks {
    double rises = 0;
    double unswept = 0;  // How far prices have moved since the gateways that keep up last swept.
    // For those that don't, the sum of what each may have open times its own unswept move.
    double lagging = 0;
    double unmarked = 0;  // What those may have open that have never reported to this leader.
};

class OrderMarks {
public:
    explicit OrderMarks(const Books& books) : books_(books) {}

    // `odometer` is the reading that the sweep was as new as. A new gateway has no rises.
    void on_sweep(Instant now, Seat seat, double odometer, std::span<const Rise> rises);
    void on_reclaimed(Seat seat);
    // Call it after each step too. True if the first gateway has begun to lag, or the last has
    // ceased.
    bool on_tick(Instant now, double odometer);

    [[nodiscard]] Marks of(AccountId id) const;
    [[nodiscard]] double unswept() const { return odometer_ - swept_at_; }

private:
    struct Sweep {
        std::optional<double> odometer;
        Instant awaited_since;
        std::vector<Rise> rises;
    };

    const Books& books_;
    std::vector<Sweep> sweeps_;  // By seat.
    std::vector<double> rises_;  // By the account's place.
    std::vector<Seat> lagging_;
    double odometer_ = 0;
    double swept_at_ = 0;
};

}  // namespace headroom::ledger
