#include "journal/holes.h"

#include "journal/store.h"

namespace headroom::journal {
namespace {

constexpr std::size_t stand_ins_per_call = 1 << 16;

// Up to what the copy knows to be saved.
void add_holes(const Copy& copy, const Entries& among, std::vector<Entries>& holes) {
    const Index last = std::min(among.last, copy.state.saved);
    for (auto hole = find_hole(copy, among.first); hole && hole->first <= last;
         hole = find_hole(copy, hole->last + 1)) {
        holes.push_back({copy.journal, hole->first, std::min(hole->last, last)});
    }
}

}  // namespace

// An adapter's books are of no use in part. One that is running writes them again.
Holes holes_in(Store& store, const HolesQuery& query) {
    Holes holes{query.id};
    for (const auto& [journal, copy] : store.copies()) {
        if (query.among.empty() && !is_adapters(journal))
            add_holes(copy, {journal, 1, index_max}, holes.lacking);
    }
    for (Entries each : query.among) {
        if (const Copy* copy = store.find(each.journal)) {
            add_holes(*copy, each, holes.lacking);
            each.first = std::max(each.first, copy->state.saved + 1);
        }
        if (each.first <= each.last) holes.lacking.push_back(each);
    }
    return holes;
}

Result<> check_bridged(std::span<const Entries> lost, std::span<const Index> checkpoints) {
    for (const auto& [journal, first, last] : lost) {
        if (raw(journal) >= checkpoints.size() || last <= checkpoints[raw(journal)]) continue;
        return failure(
            "the books of shard {} can't be rebuilt from what is left, as no keeper or archiver "
            "has its entries {} to {}, and no ledger a checkpoint from after them; put a keeper's "
            "folder back, or restore a backup",
            raw(journal), first, last);
    }
    return {};
}

void give_up(Store& store, std::span<const Entries> lost) {
    std::vector<Entries> holes;
    for (const Entries& each : lost) {
        if (const Copy* copy = store.find(each.journal)) add_holes(*copy, each, holes);
    }
    std::size_t left = stand_ins_per_call;
    for (const auto& [journal, first, last] : holes) {
        // A session is read from its last gap on, and its next holder knows to be cautious.
        if (is_session(journal)) {
            store.drop(store.copy(journal), last);
            continue;
        }
        for (Index index = first; index <= last; ++index) {
            if (left-- == 0 || store.backlogged(bulk_log)) return;
            store.fill(store.copy(journal), index, lost_entry);
        }
    }
}

}  // namespace headroom::journal
