#include "archive/bases.h"

namespace headroom::archive {

namespace {
constexpr Duration search_interval = 500ms;
}

Bases::Bases(Host& host, journal::Disk& disk, const Settings& settings, std::uint32_t archiver) {
    for (std::uint32_t shard = 0; shard < settings.topology.shards; ++shard) {
        shards_.emplace_back(host, disk, settings.topology, shard)
            .checkpoints.widen_search(settings, {Role::archiver, archiver});
    }
}

bool Bases::on_message(Instant now, NodeId from, Frame frame) {
    return std::ranges::any_of(
        shards_, [&](Shard& shard) { return shard.checkpoints.on_message(now, from, frame); });
}

void Bases::on_tick(Instant now) {
    for (auto& [checkpoints, wanted, search_at, is_void] : shards_) {
        if (is_void) is_void = !checkpoints.discard();
        if (is_void) continue;
        checkpoints.finish_reading(now);
        if (checkpoints.on_disk() >= wanted) continue;
        if (now >= search_at && !checkpoints.saving()) {
            search_at = now + search_interval;
            checkpoints.search();
        }
        checkpoints.save_next();
        checkpoints.on_tick(now);
    }
}

bool Bases::cover(std::uint32_t shard, journal::Index entry) {
    if (shard >= shards_.size())
        return shard >= shards_max;  // An added one must wait for a restart.
    shards_[shard].wanted = std::max(shards_[shard].wanted, entry);
    return shards_[shard].checkpoints.on_disk() >= entry;
}

bool Bases::rewind(std::uint32_t shard, journal::Index last) {
    Shard& own = shards_[shard];
    own.wanted = 0;
    if (own.checkpoints.index() > last) own.is_void = true;
    return !own.is_void;
}

}  // namespace headroom::archive
