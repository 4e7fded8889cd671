// What the archive's marks say about entries, and so what a reader can sift by. Packs store these
// numbers, and their blocks have only the topics that were known when they were written.
#pragma once

#include "base/result.h"
#include "journal/placement.h"
#include "journal/sieve.h"

namespace headroom::archive {

using journal::Mark;

// In a gateway's journal: the answer to an order.
constexpr Mark about_order(const OrderId& id) {
    return {1, id.connection.number, raw(id.connection.incarnation), id.sequence, id.sequence};
}
// In either kind: every record of these serials, but for an exchange's list of unsaved orders.
constexpr Mark about_serials(Incarnation incarnation, std::uint64_t low, std::uint64_t high) {
    return {2, 0, raw(incarnation), low, high};
}
constexpr Mark about_token(const Token& token) {
    return about_serials(token.incarnation, token.serial, token.serial);
}
// In a gateway's journal.
constexpr Mark about_voidings(Incarnation incarnation) { return {3, 0, raw(incarnation)}; }
constexpr Mark about_amends(Incarnation incarnation) { return {4, 0, raw(incarnation)}; }
// The rest are in a shard's. The incarnation's joining, sealing, closed logins and unsaved orders.
constexpr Mark about_life(Incarnation incarnation) { return {5, 0, raw(incarnation)}; }
constexpr Mark about_joinings(std::uint32_t gateway) { return {6, 0, gateway}; }
constexpr Mark about_commands() { return {7}; }
// Completed runs, by the wall time of their snapshots.
constexpr Mark about_runs(std::uint64_t from_ms, std::uint64_t to_ms) {
    return {8, 0, 0, from_ms, to_ms};
}

// In shard 0's: the revisions with which these instruments gave their places back.
constexpr Mark about_departures(InstrumentId low, InstrumentId high) {
    return {9, 0, 0, raw(low), raw(high)};
}

// In a shard's: the revisions with which closed accounts left their places to others.
constexpr Mark about_reassignments() { return {10}; }

// In a shard's: the commands that retired exchanges.
constexpr Mark about_retirements() { return {11}; }

// In a shard's: releases and adoptions of accounts.
constexpr Mark about_moves() { return {12}; }

// Gathers the marks of one block.
class Marker {
public:
    // Fails for an entry that this build can't read.
    Result<> add(journal::JournalId journal, Bytes entry);
    // Condensed. The marker is then empty.
    std::vector<Mark> take();

private:
    Result<> add_gateway_entry(Bytes entry);
    Result<> add_shard_entry(Bytes entry);
    void add(const Mark& mark);

    std::vector<Mark> marks_;
    // Where a mark with the same key and nearby values may be, by a hash.
    static constexpr int place_bits = 10;
    std::array<std::uint32_t, 1 << place_bits> places_{};
};

// For each key. Old orders that trade late make a block's serials ragged.
inline constexpr std::size_t ranges_per_key_max = 8;

}  // namespace headroom::archive
