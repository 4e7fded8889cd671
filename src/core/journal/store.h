// A keeper's copies of journals, and the two logs that hold them.
//
// A copy's lineage says what the journal is; its runs say which of those entries are here. Saved
// entries may be missing, after a skip or damage, and the copy still counts: other copies have
// them, and no takeover can change them. Unsaved entries are always present.
#pragma once

#include "journal/log.h"
#include "journal/quorum.h"

namespace headroom::journal {

// How much a copy has, as Holdings count it. One with no entry has something too once its keeper
// has joined, which tells a lost disk from a new one.
inline constexpr Index joined_extent = 1;
constexpr Index extent(Index last, bool has_joined) {
    return last != 0 || has_joined ? joined_extent + last : 0;
}

struct Copy {
    JournalId journal{};
    CopyState state;  // It runs ahead of the disk.
    Epoch fenced = 0;
    Stamp synced;
    Runs runs;
    Runs unreadable;  // Saved entries that are missing for now, and whose segments must stay.
    Index whole = 0;  // No entry up to here is missing.
    std::uint64_t bytes = 0;
    std::uint64_t changed = 0;  // The store's count of changes, when the state last changed.
    bool unwritten = false;
    // What the peers have reported, and in its own place whether this keeper has joined. Empty in a
    // copy that an earlier release left.
    std::optional<Holdings> holdings;
    Holdings synced_holdings{};

    [[nodiscard]] Index saved_on_disk() const {
        return state.lineage.contains(synced) ? std::min(state.saved, synced.index) : 0;
    }
    // No more than this copy has itself, so a peer that has caught up with it owes nothing.
    // That a keeper has joined is left out until it is synced.
    [[nodiscard]] Holdings remembered() const;
};

struct Hole {
    Index first = 0;
    Index last = 0;
};
// The first stretch of the lineage whose entries are not here, at or after `from`.
std::optional<Hole> find_hole(const Copy& copy, Index from);

enum class Merged : std::uint8_t {
    written,
    nothing_new,
    gap,       // The entries neither follow on from the copy, nor from a saved entry.
    conflict,  // They contradict a saved entry, so more disks were lost than three copies allow.
};

class Store {
public:
    // A moment in both logs.
    using Mark = std::array<std::uint64_t, log_count>;

    Store(Host& host, Disk& disk, KeeperSizes sizes);

    Copy& copy(JournalId journal);  // An empty one, if the journal is new here.
    [[nodiscard]] const Copy* find(JournalId journal) const;
    [[nodiscard]] std::map<JournalId, Copy>& copies() { return copies_; }
    [[nodiscard]] Log& log(std::uint32_t id) { return logs_.at(id); }
    [[nodiscard]] std::uint64_t changes() const { return changes_; }
    // How often forget() has shortened a copy, which is as bad as a restart from an older disk.
    [[nodiscard]] std::uint64_t tails_lost() const { return tails_lost_; }
    [[nodiscard]] bool can_save() const { return std::ranges::none_of(logs_, &Log::is_failing); }
    [[nodiscard]] bool backlogged(std::uint32_t log) const;
    [[nodiscard]] Mark mark() const;
    // All that was stored before the mark is on the disk.
    [[nodiscard]] bool has_synced(const Mark& mark) const;

    void promise(Copy& copy, Epoch epoch);
    void mark_saved(Copy& copy, Index saved);
    // A copy has had this extent on its disk.
    void note_holding(Copy& copy, std::size_t peer, Index on_disk);
    // Makes the copy follow `source`, whose last entries are given, dropping any that differ. The
    // caller has checked that the source is the current writer's, or ends later than the copy.
    Merged merge(Copy& copy, const Lineage& source, Index saved, std::span<const Buffer> entries);
    // Stores an entry of the copy's lineage that was missing.
    void fill(Copy& copy, Index index, Bytes entry);
    // These entries can't be read back. If they may be unsaved, the copy now ends before them.
    void forget(Copy& copy, Stamp first, std::uint32_t count);
    // A read of these entries failed. Those that are saved count as missing for a while, so that
    // they are copied from a peer if one has them, and are tried again if not.
    void set_aside(Instant now, Copy& copy, Stamp first, std::uint32_t count);

    // Gives up the saved entries up to `last`, and any segment that this leaves unused.
    void drop(Copy& copy, Index last);
    // This segment of the bulk log stays, used or not, until the next call.
    void spare_segment(std::optional<std::uint32_t> number);

    // Tends the logs, and returns the copies of which more has just become durable.
    const std::vector<Copy*>& on_tick(Instant now);
    // The states of the journals that have their home in this segment's log, and are in it.
    [[nodiscard]] Log::States states_in(const SegmentImage& segment) const;

private:
    struct Writing {
        Copy* copy = nullptr;
        Epoch promised = 0;
        Stamp end;
        Holdings holdings{};
    };

    void put_state(Copy& copy);
    void put_holdings(Instant now, std::uint32_t id);
    void put(Copy& copy, std::uint32_t log, const RecordHeader& header, Bytes payload);
    void await_write(Copy& copy);
    void write(Instant now, std::uint32_t id);
    void retire_segments(std::uint32_t id);
    void take_back_unreadable();

    KeeperSizes sizes_;
    std::array<Log, log_count> logs_;
    std::map<JournalId, Copy> copies_;
    std::array<std::vector<Copy*>, log_count> unwritten_;
    std::array<std::vector<Writing>, log_count> writing_;
    std::array<std::set<JournalId>, log_count> unwritten_holdings_;
    std::vector<Copy*> synced_;
    std::uint64_t changes_ = 1;
    std::uint64_t tails_lost_ = 0;
    bool dropped_ = false;
    std::optional<std::uint32_t> spared_;
    Instant take_back_at_ = Instant::max();
};

}  // namespace headroom::journal
