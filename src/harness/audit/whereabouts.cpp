#include "audit/whereabouts.h"

#include <algorithm>

namespace headroom::audit {
namespace {
constexpr std::int64_t moves_of_one_max = 1 << 20;
}

Whereabouts::Whereabouts(const Topology& topology) : start_(topology) {
    for (std::uint32_t shard = 0; shard < topology.shards; ++shard) unmoved_.push_back({shard});
}

void Whereabouts::take(const Trace& trace, std::int64_t time_ns) {
    const bool is_adoption = trace.kind == TraceKind::account_adopted;
    if (!is_adoption && trace.kind != TraceKind::account_released) return;
    const auto [shard, moves, unused, unused_too] = trace.values;
    if (shard < 0 || shard >= std::ssize(unmoved_) || moves < 1 || moves > moves_of_one_max) return;
    const AccountId account{trace.subject};
    std::vector<Stay>& stays = moved_[account];
    if (stays.empty()) stays.push_back(unmoved_[first_shard_of(account)]);
    const std::size_t place = is_adoption ? moves : moves - 1;
    if (place >= stays.size()) stays.resize(place + 1, {.from_ns = Stay{}.to_ns});
    stays[place].shard = static_cast<std::uint32_t>(shard);
    std::int64_t& known_ns = is_adoption ? stays[place].from_ns : stays[place].to_ns;
    known_ns = std::min(known_ns, time_ns);
}

std::span<const Whereabouts::Stay> Whereabouts::stays_of(AccountId account) const {
    const auto found = moved_.find(account);
    if (found != moved_.end()) return found->second;
    return {&unmoved_[first_shard_of(account)], 1};
}

std::uint32_t Whereabouts::shard_at(AccountId account, std::int64_t time_ns) const {
    const std::span stays = stays_of(account);
    std::size_t place = stays.size() - 1;
    while (place > 0 && stays[place].from_ns > time_ns) --place;
    return stays[place].shard;
}

std::uint64_t Whereabouts::moves() const {
    std::uint64_t count = 0;
    for (const auto& [account, stays] : moved_) count += stays.size() - 1;
    return count;
}

}  // namespace headroom::audit
