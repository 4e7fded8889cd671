// What a tool has learnt of one shard's commands.
#pragma once

#include <map>
#include <set>

#include "protocol/operator.h"

namespace headroom::operate {

struct History {
    std::map<std::uint64_t, Command> heads;  // By number.
    std::set<std::uint64_t> ids;
    std::set<std::uint64_t>
        shared_ids;  // Of those for every shard. One of its own may have the same.
    // Older ones, oldest first, that have no sure numbers as some before them are in no archive.
    std::vector<Command> unnumbered;
    // As the shard's, but its two first marks say from where on this has no gaps.
    CommandSpan span;

    void add(Command head);
    // Takes the answer to a query for the commands from its last one on.
    void add(std::vector<Command> newer, const CommandSpan& kept);
    // False if a shard with these commands has lost some that this has.
    [[nodiscard]] bool leads_to(const std::vector<Command>& newer, const CommandSpan& kept) const;
    // Takes all that a journal has before span.all_from. False if that is too few.
    bool add_older(std::vector<Command> older);
    // The commands for every shard that come after the last one that `other` has, oldest first.
    // Empty if a gap may hide some of them.
    [[nodiscard]] std::optional<std::vector<Command>> lacking_in(const History& other) const;
    // Those that only this shard has, as shard 0 has lost them. Oldest first.
    [[nodiscard]] std::vector<Command> lost_by(const History& first) const;
    // The imports and revisions that `other` lacks, while it has their ids for commands of its own.
    // Earlier releases passed over those.
    [[nodiscard]] std::vector<Command> mistaken_in(const History& other) const;
    // The kills that this lacks, and for which `other` has a stopgap that no revive has ended.
    [[nodiscard]] std::vector<Command> kills_only_in(const History& other) const;
};

}  // namespace headroom::operate
