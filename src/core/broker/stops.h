// The accounts whose positions or open orders are in doubt at this venue. Their ledgers stop them
// on every exchange, and keep them stopped through any failover until they are told otherwise.
#pragma once

#include <map>
#include <set>

#include "venue/clearing.h"

namespace headroom::broker {

class Stops {
public:
    Stops(const Topology& topology, venue::Clearing& clearing)
        : topology_(topology), clearing_(clearing) {}

    // Each call that adds a cause must be matched by one that takes it away.
    void count(AccountId account, int causes) {
        if ((causes_[account] += causes) == 0) causes_.erase(account);
        changed_.insert(account);
    }
    [[nodiscard]] bool refuses(AccountId account) const { return told_.contains(account); }

    // Puts what has changed on the drop copies.
    void tell_ledgers() {
        for (const AccountId account : std::exchange(changed_, {})) {
            const bool stops = causes_.contains(account);
            if (stops ? !told_.insert(account).second : told_.erase(account) == 0) continue;
            clearing_.drop_copy(topology_.shard_of(account))
                .push({.account = account, .kind = stops ? DropKind::doubted : DropKind::cleared});
        }
    }

    [[nodiscard]] std::vector<AccountId> save() const { return {told_.begin(), told_.end()}; }
    // The causes are to be counted again.
    void restore(const std::vector<AccountId>& told) {
        changed_ = told_ = {told.begin(), told.end()};
    }

private:
    Topology topology_;
    venue::Clearing& clearing_;
    std::map<AccountId, int> causes_;
    std::set<AccountId> changed_;
    std::set<AccountId> told_;
};

}  // namespace headroom::broker
