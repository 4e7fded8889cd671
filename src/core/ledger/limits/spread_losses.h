// What an open spread loses, for a ledger that has its legs from an exchange.
#pragma once

#include <map>

#include "model/losses.h"
#include "protocol/deficit.h"
#include "protocol/spread.h"

namespace headroom::ledger {

class Marks;
using SpreadLegs = ByLeg<RestingOrder>;

constexpr bool is_leg(const RestingOrder& order) {
    return order.legs_before != 0 || order.legs_after != 0;
}

class SpreadGatherer {
public:
    // Gives the spread once all its legs have come.
    const SpreadLegs* add(const RestingOrder& leg);

private:
    std::map<std::pair<Incarnation, std::uint64_t>, SpreadLegs> spreads_;  // By first token.
};

// It may be cancelled, so it gains nowhere.
void set_netted(const SpreadLegs& legs, const Reference& reference, const Marks& marks,
                model::Losses& losses);

// Takes off `use`, which has each leg alone, what they lose less together. A leg whose figures are
// in doubt or guessed may offset nothing.
void net_legs(const SpreadLegs& legs, const Reference& reference, const Marks& marks,
              model::Losses& use);

}  // namespace headroom::ledger
