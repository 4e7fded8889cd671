#include "protocol/placement.h"

#include <algorithm>

namespace headroom {

Placed Placement::row_of(AccountId id) const {
    const auto found = moves_.find(id);
    return {id, shard_of(id), found != moves_.end() ? found->second : 0};
}

std::vector<Placed> Placement::rows() const {
    std::vector<Placed> all;
    all.reserve(moves_.size());
    for (const auto& [id, moves] : moves_) all.push_back({id, shard_of(id), moves});
    return all;
}

std::vector<AccountId> Placement::accounts_on(std::uint32_t shard, std::size_t firm) const {
    std::vector<AccountId> all;
    for (std::uint32_t id = 0; id < firm; ++id) {
        if (shard_of(AccountId{id}) == shard) all.push_back(AccountId{id});
    }
    return all;
}

bool Placement::take(const Placed& row) {
    if (row.moves <= row_of(row.account).moves) return false;
    moves_[row.account] = row.moves;
    ++taken_;
    while (shards_.size() <= raw(row.account))
        shards_.push_back(first_shard_of(static_cast<AccountId>(shards_.size())));
    shards_[raw(row.account)] = row.shard;
    return true;
}

ShardPlaces::ShardPlaces(const Placement& placement, std::uint32_t shard)
    : shard_(shard), step_(placement.first_shards_), listed_ids_(placement.shards_.size()) {
    Lists lists{std::vector(listed_ids_, none), placement.accounts_on(shard, listed_ids_)};
    for (const AccountId id : lists.accounts) lists.places[raw(id)] = listed_places_++;
    shift_ = listed_places_ - steps_below(listed_ids_);
    lists_ = std::make_shared<const Lists>(std::move(lists));
}

std::size_t ShardPlaces::count_among(std::size_t firm) const {
    if (firm >= listed_ids_) return steps_below(firm) + shift_;
    const std::vector<AccountId>& all = lists_->accounts;
    return std::ranges::lower_bound(all, static_cast<AccountId>(firm)) - all.begin();
}

}  // namespace headroom
