// The accounts whose positions or open orders are in doubt at this venue. Their ledgers stop them
// on every exchange, and keep them stopped through any failover until they are told otherwise.
#pragma once

#include <map>
#include <set>

#include "venue/clearing.h"

namespace headroom::broker {

class Stops {
public:
    Stops(const Settings& settings, venue::Clearing& clearing)
        : topology_(settings.topology), lease_term_(settings.lease_term), clearing_(clearing) {}

    // Each call that adds a cause must be matched by one that takes it away.
    void count(AccountId account, int causes);
    [[nodiscard]] bool refuses(AccountId account) const { return told_.contains(account); }

    // Puts what has changed on the drop copies.
    void tell_ledgers();

    // The venue is in step again. Gateways must go on refusing its orders until they know of the
    // stops that catching up has brought, or one of those accounts would get an approval first.
    void on_in_step() { is_in_step_anew_ = true; }
    // After tell_ledgers().
    void on_tick(Instant now);
    [[nodiscard]] bool have_reached_gateways(Instant now) const {
        return !is_in_step_anew_ && awaited_.empty() && now >= reached_at_;
    }

    [[nodiscard]] std::vector<AccountId> save() const { return {told_.begin(), told_.end()}; }
    // After the drop copies. The causes are to be counted again.
    void restore(const std::vector<AccountId>& told);

private:
    // By shard, where its drop copy ends with its latest stop.
    using Ends = std::map<std::uint32_t, std::uint64_t>;

    // True if there were any.
    bool erase_confirmed(Ends& ends) const;

    Topology topology_;
    Duration lease_term_;
    venue::Clearing& clearing_;
    std::map<AccountId, int> causes_;
    std::set<AccountId> changed_;
    std::set<AccountId> told_;
    Ends unconfirmed_;
    Instant bind_at_;  // Each lease from before a confirmed stop has ended by then.
    // The same two, for the stops up to the moment at which it last got in step.
    Ends awaited_;
    Instant reached_at_;
    Instant awaited_until_;  // A shard that is down must not hold up the others.
    bool is_in_step_anew_ = false;
};

}  // namespace headroom::broker
