#include "venue/known_positions.h"

namespace headroom::venue {
namespace {

constexpr std::size_t orders_without_rest_max = 256;
constexpr Duration rest_per_order = 5us;

}  // namespace

void KnownPositions::on_told(Instant now, const HeldPositions& told) {
    if (heard_at_.contains(told.shard)) on_shard_heard(now, told.shard);
    if (now >= sweep_at_) {
        sweep_at_ = now + positions_believed_for;
        std::erase_if(known_, [&](const auto& each) { return !of(now, each.first); });
    }
    // Such a time is from before this machine's last boot.
    if (told.read_at > now) return;
    const auto unbooked = clearing_.drop_copy(told.shard).fills_after(told.fills_through);
    if (!unbooked) return;
    std::map<Key, Quantity> since;
    for (const DropEvent& fill : *unbooked) {
        since[{fill.account, fill.instrument}] += signed_quantity(fill.side, fill.quantity);
    }
    for (const auto& [account, instrument, quantity] : told.positions) {
        const Key key{account, instrument};
        Known& known = known_[key];
        if (std::tie(told.edition, told.read_at) < std::tie(known.edition, known.read_at)) continue;
        if (std::exchange(known.rests_as_inherited, false)) known.rests_until = {};
        known.edition = told.edition;
        known.shard = told.shard;
        known.read_at = told.read_at;
        known.less_net_fills = quantity + since[key] - clearing_.net_fills_of(account, instrument);
        due_.insert(key);
    }
}

void KnownPositions::on_corrections(const CorrectionsInUse& used) {
    for (const AccountId id : used.accounts) editions_[id] = std::max(editions_[id], used.edition);
}

std::optional<Quantity> KnownPositions::of(Instant now, const Key& key) const {
    const auto known = known_.find(key);
    if (known == known_.end()) return {};
    const auto heard = heard_at_.find(known->second.shard);
    if (heard != heard_at_.end()) now = std::min(now, heard->second);
    if (known->second.read_at < now - positions_believed_for) return {};
    if (known->second.edition < edition_) return {};
    const auto own = editions_.find(key.first);
    if (own != editions_.end() && known->second.edition < own->second) return {};
    return known->second.less_net_fills + clearing_.net_fills_of(key.first, key.second);
}

std::vector<KnownPositions::Key> KnownPositions::take_due(Instant now) {
    std::vector<Key> keys;
    std::erase_if(due_, [&](const Key& key) {
        if (is_resting(now, key)) return false;
        keys.push_back(key);
        return true;
    });
    return keys;
}

bool KnownPositions::is_resting(Instant now, const Key& key) const {
    const auto known = known_.find(key);
    return known != known_.end() && now < known->second.rests_until;
}

void KnownPositions::rest_after_look(Instant now, const Key& key, std::size_t orders) {
    if (orders <= orders_without_rest_max) return;
    known_.at(key).rests_until = now + static_cast<std::int64_t>(orders) * rest_per_order;
}

std::vector<KnownPositions::Saved> KnownPositions::save(Instant now) const {
    std::vector<Saved> all = believed(now);
    std::erase_if(all, [&](const Saved& each) {
        return known_.at({each.account, each.instrument}).rests_as_inherited;
    });
    return all;
}

std::vector<KnownPositions::Saved> KnownPositions::believed(Instant now) const {
    std::vector<Saved> all;
    for (const auto& [key, known] : known_) {
        if (of(now, key))
            all.push_back(
                {key.first, key.second, known.less_net_fills, known.read_at, known.edition});
    }
    return all;
}

void KnownPositions::restore(Instant now, std::span<const Saved> saved, bool outlast_silence) {
    for (const Saved& each : saved) {
        if (each.read_at > now) continue;  // It is from before this machine's last boot.
        const Key key{each.account, each.instrument};
        known_[key] = {
            each.less_net_fills, each.read_at, {}, static_cast<std::uint32_t>(each.edition)};
        due_.insert(key);
        if (!outlast_silence) continue;
        Instant& heard_at = heard_at_[known_[key].shard = clearing_.shard_of(each.account)];
        heard_at = std::max(heard_at, each.read_at);
    }
}

void KnownPositions::inherit(Instant now, std::span<const Saved> saved, Duration rest) {
    const Instant oldest = now - positions_believed_for;
    for (const Saved& each : saved) {
        const Key key{each.account, each.instrument};
        const std::uint32_t shard = clearing_.shard_of(each.account);
        known_[key] = {each.less_net_fills,
                       oldest,
                       now + rest,
                       static_cast<std::uint32_t>(each.edition),
                       shard,
                       rest != Duration{}};
        heard_at_[shard] = oldest;
        due_.insert(key);
    }
}

}  // namespace headroom::venue
