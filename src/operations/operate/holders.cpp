#include "operate/holders.h"

#include "archive/topics.h"
#include "operate/journals.h"

namespace headroom::operate {

Result<> Holders::read_changes(std::uint32_t shard) {
    Shard& known = shards_[shard];
    const std::uint32_t edition = session_.reference()->edition();
    if (known.edition == edition) return {};
    const auto visit = [&](const journal::Entry& entry) {
        known.next = entry.index + 1;
        known.has_loss = known.has_loss || entry.follows_loss;
        return for_each<Command>(entry.bytes, [&](const Command& command) {
            for (const Revision& revision : command.revision) {
                for (const Reassignment& each : revision.reassignments)
                    known.changes[each.place()][entry.index] = each.generation();
            }
        });
    };
    return read_from(session_, journal::journal_of_shard(shard), known.next, visit, {},
                     {archive::about_reassignments()})
        .map([&] { known.edition = edition; });
}

Result<AccountId> Holders::of(const DropEvent& event, std::uint32_t shard, journal::Index entry) {
    const AccountId place = event.account;
    // An adapter says whom it means.
    if (const auto stated = event.generation()) return full_id(place, *stated);
    const std::uint8_t present = session_.reference()->generation_at(place);
    if (present == 0) return place;
    return read_changes(shard).map([&] {
        const auto& changes = shards_[shard].changes[place];
        const auto later = changes.upper_bound(entry);
        if (later != changes.end()) return full_id(place, later->second - 1);
        if (shards_[shard].has_loss) return full_id(place, present);
        // The shard may have yet to learn of the present holder.
        return changes.empty() ? place : full_id(place, changes.rbegin()->second);
    });
}

Result<records::Record> Holders::approval_of(const DropEvent& event, std::uint32_t shard,
                                             journal::Index entry) {
    return of(event, shard, entry).map([&](AccountId account) {
        records::Record approval = records::approval_of(event);
        approval.account = account;
        return approval;
    });
}

}  // namespace headroom::operate
