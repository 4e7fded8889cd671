// What an account's older terms bind the ledger to, for as long as some gateway may still use them.
//
// A gateway that hears no shard takes the allowance to be unleased, and all that its sheet lacks to
// be within `unlisted`. So both must stay true until it has confirmed other terms or lost its
// lease.
#pragma once

#include <array>
#include <cmath>

#include "protocol/terms.h"

namespace headroom::ledger {

struct Pledge {
    double allowance = 0;
    double unlisted = HUGE_VAL;  // Beside the newest sheet.

    static Pledge of(Terms terms) {
        return terms.lets_trade() ? Pledge{terms.allowance.value(), terms.unlisted.value()}
                                  : Pledge{};
    }
    [[nodiscard]] Pledge with(Pledge other) const {
        return {std::max(allowance, other.allowance), std::min(unlisted, other.unlisted)};
    }
};

// Terms may change faster than gateways confirm them, so all but the oldest are kept as one.
class Pledges {
public:
    struct Versions {
        std::uint64_t confirmed = 0;
        std::uint64_t next = 0;
    };

    // The next version replaces it.
    void add(Pledge pledge, Versions versions) {
        for (int turn = 0; turn < 2 && kept_[0].until <= versions.confirmed; ++turn)
            kept_ = {kept_[1], {}};
        Kept& last = kept_[kept_[0].until == 0 ? 0 : 1];
        last = {last.pledge.with(pledge), versions.next};
    }
    // A new sheet has so much slope that the older ones lack.
    void on_listed(double slope) {
        for (Kept& each : kept_) each.pledge.unlisted -= slope;
    }
    [[nodiscard]] Pledge binding(std::uint64_t confirmed) const {
        Pledge all;
        for (const Kept& each : kept_) all = each.until > confirmed ? all.with(each.pledge) : all;
        return all;
    }

private:
    struct Kept {
        Pledge pledge;
        std::uint64_t until = 0;
    };

    std::array<Kept, 2> kept_;
};

}  // namespace headroom::ledger
