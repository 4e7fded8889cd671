#include "broker/stops.h"

namespace headroom::broker {

void Stops::count(AccountId account, int causes) {
    if ((causes_[account] += causes) == 0) causes_.erase(account);
    changed_.insert(account);
}

void Stops::tell_ledgers() {
    for (const AccountId account : std::exchange(changed_, {})) {
        const bool stops = causes_.contains(account);
        if (stops ? !told_.insert(account).second : told_.erase(account) == 0) continue;
        const std::uint32_t shard = clearing_.shard_of(account);
        venue::DropCopy& copy = clearing_.drop_copy(shard);
        copy.push({.account = account, .kind = stops ? DropKind::doubted : DropKind::cleared});
        if (stops) unconfirmed_[shard] = copy.end();
    }
}

bool Stops::erase_confirmed(Ends& ends) const {
    return std::erase_if(ends, [&](const auto& each) {
               return clearing_.drop_copy(each.first).stream().first() >= each.second;
           }) != 0;
}

void Stops::on_tick(Instant now) {
    if (erase_confirmed(unconfirmed_)) bind_at_ = now + lease_term_;
    if (erase_confirmed(awaited_)) reached_at_ = now + lease_term_;
    if (std::exchange(is_in_step_anew_, false)) {
        awaited_ = unconfirmed_;
        awaited_until_ = now + 2 * lease_term_;
        reached_at_ = bind_at_;
    }
    if (now >= awaited_until_) awaited_.clear();
    if (told_.empty()) awaited_.clear(), reached_at_ = {};
}

void Stops::restore(const std::vector<AccountId>& told) {
    changed_ = told_ = {told.begin(), told.end()};
    for (std::uint32_t shard = 0; shard < topology_.shards; ++shard) {
        const venue::DropCopy& copy = clearing_.drop_copy(shard);
        if (std::ranges::count(copy.stream().unconfirmed(), DropKind::doubted, &DropEvent::kind) !=
            0)
            unconfirmed_[shard] = copy.end();
    }
}

}  // namespace headroom::broker
