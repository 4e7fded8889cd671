// What a shard remembers of its operators' commands. The journal has them all, and in full.
//
// Its size is bounded, since it goes into checkpoints and views, and a kill switch depends on both.
#pragma once

#include "protocol/operator.h"

namespace headroom::ledger {

// Of each of the two sorts, so that a morning's deposits don't push out what other shards copy.
inline constexpr std::size_t commands_kept_max = 1024;
inline constexpr std::size_t command_ids_max = 1 << 16;

struct CommandLog {
    struct Id {
        std::uint64_t id = 0;
        std::uint64_t meaning = 0;
    };

    std::vector<Command> for_all;  // As heads, oldest first.
    std::vector<Command> for_one;
    std::vector<Id> ids;
    CommandSpan span;

    void add(const Command& command);
    // The meaning_of() the command with this id, if it is remembered.
    [[nodiscard]] std::optional<std::uint64_t> find(std::uint64_t id) const;
    // It, or the kill for which it is a stopgap, is remembered.
    [[nodiscard]] bool has(const Command& command) const;
    // See is_stopgap().
    [[nodiscard]] bool has_stopgap_outlasting(const Command& revive) const;
    // Whether any from this number on has set the same cap, controls, kill or day, or may have.
    [[nodiscard]] bool has_rival(const Command& command, std::uint64_t number) const;
    // Oldest first.
    [[nodiscard]] std::vector<Command> kept_from(std::uint64_t number) const;
};

// Equal for a command and its repeat. Checkpoints store it.
std::uint64_t meaning_of(const Command& command);

}  // namespace headroom::ledger
