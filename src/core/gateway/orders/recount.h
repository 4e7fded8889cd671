// A pass over the open orders of some accounts that takes many turns, as there may be millions.
#pragma once

#include <set>

#include "gateway/orders/claims.h"

namespace headroom::gateway {

class Recount {
public:
    // About a millisecond of work.
    static constexpr std::size_t steps_per_turn = 4096;

    // An account that is under way is gone through again.
    void add(std::span<const AccountId> accounts, const Claims& claims) {
        for (const AccountId account : accounts) {
            if (claims.count_of(account) != 0) accounts_.insert(accounts_.end(), account);
        }
    }
    [[nodiscard]] bool is_done() const { return accounts_.empty() && places_.empty(); }

    // Calls visit(place) for the next few. An order may have left its place, or given it to
    // another.
    void take_turn(const Claims& claims, const auto& visit) {
        for (std::size_t steps = 0; steps < steps_per_turn && !is_done(); ++steps) {
            if (places_.empty()) {
                places_ = claims.places_of(accounts_.extract(accounts_.begin()).value());
                continue;
            }
            visit(places_.back());
            places_.pop_back();
        }
    }

private:
    std::set<AccountId> accounts_;
    std::vector<Claims::Place> places_;  // Of the account that is under way.
};

}  // namespace headroom::gateway
