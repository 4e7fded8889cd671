// A reader's place in the stream: how far it has read each journal, and enough of what it has been
// given to know a repeat. The reader keeps it, so the cluster keeps nothing for any reader.
#pragma once

#include "base/result.h"
#include "journal/journal.h"

namespace headroom::stream {

// A set of numbers that mostly follow one another.
struct Numbers {
    struct Run {
        std::uint64_t first = 0;
        std::uint64_t count = 0;
    };
    std::vector<Run> runs;  // Ascending.

    [[nodiscard]] bool has(std::uint64_t number) const;
    // False if it had it.
    bool add(std::uint64_t number);
};

// A journal has an unbroken run of a ring's records. So all of `owner`'s answers with these serials
// have been read in it.
struct Span {
    std::uint64_t owner = 0;  // The bits in which it differs from the journal's own writer.
    std::uint64_t low = 0;
    std::uint64_t high = 0;
    std::int64_t earliest_ms = 0;  // They were decided between these two wall times.
    std::int64_t latest_ms = 0;
    Numbers voided;  // The latest. They come in no order.
};

struct GatewayPlace {
    Incarnation incarnation{};
    journal::Index next = 1;
    std::uint32_t sealed_by = 0;  // A bit for each shard whose record of that has been read.
    bool is_finished = false;
    std::vector<Span> spans;
    Numbers listed;  // The serials that were given from exchanges' lists.
};

struct ShardPlace {
    journal::Index next = 1;
    // An entry that it has read. After a restore from a backup, another has that index. The digest
    // is of its epoch or, from an earlier release, of its bytes.
    journal::Index witness = 0;
    std::uint32_t digest = 0;
    std::vector<Numbers> fills;  // By exchange.
};

struct Selection {
    bool decisions = true;
    bool fills = true;
    // It has the gateways and the shards whose numbers leave this remainder.
    std::uint32_t part = 0;
    std::uint32_t parts = 1;

    friend bool operator==(const Selection&, const Selection&) = default;
};

struct Cursor {
    std::uint64_t cluster = 0;
    Selection selection;
    std::vector<ShardPlace> shards;
    std::vector<GatewayPlace> gateways;  // The sealed ones are in the order of their sealing.

    // Leaves out the journals that can bring nothing more, not even a repeat.
    void forget_finished();
};

std::uint32_t digest_of(Bytes bytes);

// Letters, digits, `-` and `_`.
std::string text_of(const Cursor& cursor);
Result<Cursor> parse_cursor(std::string_view text);

}  // namespace headroom::stream
