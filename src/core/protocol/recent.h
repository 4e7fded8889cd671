// What the guards of a night rest on: the splits, renames, loads and days that files may have been
// cut before.
//
// The books keep it, as a busy day pushes the commands themselves out of a shard's log. It follows
// from their heads alone, so the journals and checkpoints of earlier releases give it too.
#pragma once

#include <string>
#include <vector>

#include "protocol/reference.h"

namespace headroom {

struct Command;

// The `amount` of an import of instruments whose files have a date, while the cluster has none.
Money dated_import(Date date, Extent before, Extent after);

// Until the cluster has a date, what such an import brought counts from a date of its own.
struct DatedImport {
    Date counted_to = Date::unknown;  // Each `open-day` since has added a day.
    Extent before;
    Extent after;
};

// Digests of what a load was given.
struct LoadedFiles {
    Money whole;
    std::uint32_t positions = 0;
    std::uint32_t padding = 0;
};

// The words of a change's later parts begin so, and the reason ends so in all but its last.
inline constexpr std::string_view instalment_verb = "part ";
inline constexpr std::string_view more_follows = " (more parts follow)";

// A change in parts whose last part has not come.
struct Unfinished {
    std::string words;
    Money files;                     // Their digest.
    std::vector<std::uint64_t> ids;  // Of its first part, each time that it was given.
    // Nothing else has revised the books since, so the checks that it passed stand.
    std::uint8_t is_undisturbed = 1;

    [[nodiscard]] bool is_load() const;
};

struct Recent {
    std::vector<Unfinished> unfinished;      // At most one load, and one other change.
    std::vector<std::uint64_t> abandoned;    // The ids of those whose place other files have taken.
    std::vector<std::string> split_tonight;  // Their present symbols.
    std::vector<std::pair<std::string, std::string>> renamed;  // Former symbols, and present ones.
    std::vector<std::string> closed_accounts;                  // Since the last `close-day`.
    std::int32_t night_days = 0;  // As in the Plan of tonight's last load, if any.
    // Of the last `open-day` or load. The first command stands for the founding.
    std::int64_t dated_wall_ns = 0;
    std::int64_t opened_wall_ns = 0;  // Of the last `open-day`.
    // One that knew no last business day took bare `expiry_days` as of its own date.
    std::uint8_t had_undated_load = 0;
    std::uint8_t is_closed = 0;  // An `open-day` changes nothing while the day is open.
    std::vector<DatedImport> imports;
    // The loads whose day has been opened. Only the last night's keep their positions' digest, as
    // a firm may well come back to those of an earlier one.
    std::vector<LoadedFiles> traded_since;
    std::vector<LoadedFiles> loaded_tonight;

    // Takes the head of each command that is for every shard, in order.
    void note(const Command& head, const Reference& reference);
    // The one whose place a change with these words would take, or null.
    [[nodiscard]] const Unfinished* unfinished_like(const std::string& words) const;
};

Result<> check_load_is_whole(const Recent& recent);

}  // namespace headroom
