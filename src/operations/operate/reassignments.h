// New accounts take the places of closed ones, but only once `additions_max` has no others left.
// Until then a closed account can be looked at and reopened.
#pragma once

#include <map>

#include "operate/session.h"

namespace headroom::operate {

// How many accounts can still get a place that none has had.
std::size_t unused_places(const Session& session);

// Turns the revision's new accounts beyond those into reassignments. `books` are by place, and were
// read after `revision.commands_seen`. No account that is in `stated` leaves.
Result<> find_places(const Session& session, Revision& revision,
                     std::span<const AccountDetail> books, const Reference& stated,
                     const Recent& recent);

std::string describe(const Reassignment& reassignment);

// A shard's journal names an account by its place. This follows who holds each.
class Generations {
public:
    // For each entry, ahead of its other records.
    Result<> follow(Bytes entry);
    [[nodiscard]] AccountId full_id_at(AccountId place) const;
    friend bool operator==(const Generations&, const Generations&) = default;

private:
    std::map<AccountId, std::uint8_t> generations_;
};

}  // namespace headroom::operate
