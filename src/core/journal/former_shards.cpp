#include "journal/former_shards.h"

namespace headroom::journal {

namespace {
constexpr Duration kept_for = 60s;
}

bool FormerShards::on_message(Instant now, NodeId from, Frame frame) {
    if (frame.type != CheckpointQuery::type) return false;
    const auto query = wire::decode<CheckpointQuery>(frame.body);
    if (!query || query->shard >= topology_.shards) return false;
    const auto shard = static_cast<std::uint32_t>(query->shard);
    if (topology_.rank_of(shard, node_)) return false;
    asked_at_ = now;
    const auto found = shards_.try_emplace(shard, host_, disk_, topology_, node_, shard).first;
    return found->second.on_message(now, from, frame);
}

void FormerShards::on_tick(Instant now) {
    if (now - asked_at_ > kept_for) shards_.clear();
    for (auto& [shard, checkpoints] : shards_) checkpoints.finish_reading(now);
}

}  // namespace headroom::journal
