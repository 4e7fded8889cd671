// Saved entries that are nowhere, as the keeper that outlived the others was still copying them.
//
// Readers would wait for them for ever. So `accept-loss` has a stand-in written for each. A reader
// of records passes over those as a loss, and a replica needs a checkpoint from beyond them.
#pragma once

#include "base/result.h"
#include "journal/lineage.h"
#include "journal/placement.h"

namespace headroom::journal {

class Store;

// No real entry begins with this byte, which would be its format.
inline constexpr std::array<std::uint8_t, 5> lost_entry{0xff, 'l', 'o', 's', 't'};

struct Entries {
    JournalId journal{};
    Index first = 0;
    Index last = 0;
};

// Asks a keeper or an archiver which of these it lacks. With none, a keeper names all its holes.
struct HolesQuery {
    static constexpr MessageType type = 221;
    std::uint64_t id = 0;
    std::vector<Entries> among;
    std::uint8_t gives_up = 0;  // A keeper first writes some stand-ins.
};
struct Holes {
    static constexpr MessageType type = 222;
    std::uint64_t id = 0;
    std::vector<Entries> lacking;
};

Holes holes_in(Store& store, const HolesQuery& query);
// Fails if a shard's books can't do without one of these. `checkpoints` has each shard's newest.
Result<> check_bridged(std::span<const Entries> lost, std::span<const Index> checkpoints);
// As many as the disk has time for.
void give_up(Store& store, std::span<const Entries> lost);

}  // namespace headroom::journal
