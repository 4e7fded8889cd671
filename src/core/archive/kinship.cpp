#include "archive/kinship.h"

namespace headroom::archive {

namespace {
constexpr Duration ask_interval = 50ms;
}

bool Kinship::on_message(Instant now, NodeId from, Frame frame) {
    for (auto& [shard, ballot] : ballots_) {
        if (ballot.on_message(now, from, frame)) return true;
    }
    return false;
}

// One match is enough: a pack from around a restore may have some entries that the keepers lack.
std::optional<bool> Kinship::is_ours(Instant now, const Contents& contents) {
    bool has_stranger = false;
    bool waits = false;
    for (const auto& [journal, share] : contents) {
        if (!journal::is_shard(journal)) continue;
        const std::optional<bool> verdict = is_ours(now, journal, share);
        if (verdict == true) return true;
        (verdict ? has_stranger : waits) = true;
    }
    return waits ? std::nullopt : std::optional(!has_stranger);
}

std::optional<bool> Kinship::is_ours(Instant now, JournalId shard, const Share& share) {
    if (raw(shard) >= topology_.shards) return false;
    journal::Ballot& ballot =
        ballots_.try_emplace(shard, host_, topology_, shard, ask_interval).first->second;
    ballot.on_tick(now);
    for (const journal::Vote& vote : ballot.votes()) {
        const auto is_known = [&](const Block& block) {
            return std::ranges::binary_search(vote.state.lineage.terms, block.epoch, {},
                                              &journal::Term::epoch);
        };
        if (std::ranges::any_of(share.blocks, is_known)) return true;
    }
    if (ballot.best_of_quorum([](const journal::Vote&) { return true; })) return false;
    return std::nullopt;
}

}  // namespace headroom::archive
