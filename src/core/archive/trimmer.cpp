#include "archive/trimmer.h"

namespace headroom::archive {

using journal::Index;
using journal::JournalId;

namespace {
// A node that has been silent for longer may have lost its disk.
constexpr Duration believed_for = 2s;
}  // namespace

Trimmer::Trimmer(Host& host, const Settings& settings, std::uint32_t index)
    : host_(host),
      settings_(settings),
      index_(index),
      client_(host.random()),
      peers_(settings.archivers),
      checkpoints_(settings.topology.shards) {}

bool Trimmer::on_message(Instant now, NodeId from, Frame frame) {
    const auto on_view = [&](const ArchiveView& view) {
        if (from.role != Role::archiver || from.index >= peers_.size()) return;
        Peer& peer = peers_[from.index] = {now};
        for (std::size_t at = 0; at < std::min(view.safe.size(), view.epochs.size()); ++at)
            peer.safe[view.safe[at].first] = {view.epochs[at], view.safe[at].second};
    };
    const auto on_checkpoint = [&](const journal::CheckpointPart& part) {
        const std::uint64_t shard = part.client - client_;
        if (shard < checkpoints_.size()) checkpoints_[shard][from] = {now, part.on_disk};
    };
    return host_.dispatch<ArchiveView>(frame, on_view) ||
           host_.dispatch<journal::CheckpointPart>(frame, on_checkpoint);
}

void Trimmer::survey() {
    for (std::uint32_t peer = 0; peer < settings_.archivers; ++peer) {
        if (peer != index_) host_.send({Role::archiver, peer}, ArchiveQuery{});
    }
    const Topology& topology = settings_.topology;
    for (std::uint32_t shard = 0; shard < topology.shards; ++shard) {
        for (std::uint32_t rank = 0; rank < topology.replicas(); ++rank) {
            host_.send({Role::ledger, topology.ledger_of(shard, rank)},
                       journal::CheckpointQuery{client_ + shard, shard});
        }
    }
}

void Trimmer::note_safe(Instant now, JournalId journal, Index last) {
    Progress& progress = progress_[journal];
    if (last <= progress.safe) return;
    progress.safe = last;
    progress.ripening.emplace_back(now + settings_.trim_after, last);
}

Index Trimmer::safe(JournalId journal) const {
    const auto found = progress_.find(journal);
    return found == progress_.end() ? 0 : found->second.safe;
}

// A leader takes no checkpoints, so the oldest doesn't count. A replica that is left behind takes
// a peer's, or else replays from the archive.
Index Trimmer::checkpointed(Instant now, std::uint32_t shard) const {
    if (shard >= checkpoints_.size()) return 0;  // It was added after this node started.
    std::vector<Index> indexes;
    for (const auto& [node, checkpoint] : checkpoints_[shard]) {
        if (now - checkpoint.heard_at <= believed_for) indexes.push_back(checkpoint.on_disk);
    }
    std::sort(indexes.begin(), indexes.end());
    return indexes.empty() ? 0 : indexes[std::min<std::size_t>(1, indexes.size() - 1)];
}

// A peer's word may be for entries that `accept-loss` has given up, and that a seal has replaced.
Index Trimmer::safe_at_peers(Instant now, JournalId journal, const Catalog& own) const {
    Index least = journal::index_max;
    for (std::uint32_t index = 0; index < peers_.size(); ++index) {
        if (index == index_) continue;
        const Peer& peer = peers_[index];
        const auto found = peer.safe.find(journal);
        if (found == peer.safe.end() || now - peer.heard_at > believed_for) return 0;
        const auto [epoch, last] = found->second;
        if (epoch != 0 && epoch < own.epoch_at(std::min(last, safe(journal)))) return 0;
        least = std::min(least, last);
    }
    return least;
}

void Trimmer::trim(Instant now, const journal::ListedJournal& listed, const Catalog& own,
                   bool hurry) {
    const JournalId journal = listed.journal;
    Progress& progress = progress_[journal];
    for (auto& ripening = progress.ripening; !ripening.empty(); ripening.pop_front()) {
        if (ripening.front().first > now) break;
        progress.ripe = ripening.front().second;
    }
    Index last = std::min(hurry ? progress.safe : progress.ripe, safe_at_peers(now, journal, own));
    if (journal::is_shard(journal)) last = std::min(last, checkpointed(now, raw(journal)));
    if (last <= listed.dropped) return;
    // An ended journal's last entry would hold on to a whole segment for ever. Shards ask for it
    // just after the seal, and a late one finds it in the archive.
    const bool wholly = listed.sealed != 0 && last >= listed.saved && progress.ripe >= last;
    const journal::Placement placement(settings_.topology, journal);
    for (std::size_t copy = 0; copy < placement.copies(); ++copy) {
        host_.send(placement.keeper(copy), journal::Drop{client_, journal, last, wholly});
    }
}

}  // namespace headroom::archive
