#include "journal/store.h"

#include <utility>

#include "base/invariant.h"

namespace headroom::journal {

namespace {
constexpr Duration set_aside_for = 1s;
}

std::optional<Hole> find_hole(const Copy& copy, Index from) {
    const Lineage& lineage = copy.state.lineage;
    from = std::max(from, copy.state.dropped + 1);
    while (from <= lineage.last) {
        const Stamp stamp{lineage.epoch_at(from), from};
        const Index term_end = lineage.term_end(from);
        const auto run = copy.runs.find(stamp);
        if (!run) return Hole{from, std::min(term_end, copy.runs.next_held(stamp) - 1)};
        from = std::min(run->end().index, term_end + 1);
    }
    return std::nullopt;
}

Holdings Copy::remembered() const {
    Holdings most = holdings.value_or(Holdings{});
    for (std::size_t place = 0; place < copies_max; ++place) {
        most[place] = std::min(most[place], extent(state.saved, synced_holdings[place] != 0));
    }
    return most;
}

Store::Store(Host& host, Disk& disk, KeeperSizes sizes)
    : sizes_(sizes), logs_{Log(host, disk, ledger_log, sizes), Log(host, disk, bulk_log, sizes)} {}

Copy& Store::copy(JournalId journal) {
    Copy& copy = copies_[journal];
    copy.journal = journal;
    return copy;
}

const Copy* Store::find(JournalId journal) const {
    const auto found = copies_.find(journal);
    return found == copies_.end() ? nullptr : &found->second;
}

bool Store::backlogged(std::uint32_t log) const {
    return logs_[log].backlog() >= sizes_.backlog_bytes;
}

Store::Mark Store::mark() const {
    return {logs_[ledger_log].appended(), logs_[bulk_log].appended()};
}

bool Store::has_synced(const Mark& mark) const {
    return logs_[ledger_log].durable() >= mark[ledger_log] &&
           logs_[bulk_log].durable() >= mark[bulk_log];
}

void Store::promise(Copy& copy, Epoch epoch) {
    if (epoch <= copy.state.promised) return;
    copy.state.promised = epoch;
    put_state(copy);
}

// The mark reaches the disk with the next entry. After a seal there will be none.
void Store::mark_saved(Copy& copy, Index saved) {
    if (saved <= copy.state.saved) return;
    INVARIANT(saved <= copy.state.lineage.last);
    copy.state.saved = saved;
    copy.changed = ++changes_;
    if (has_one_writer(copy.journal) && copy.state.sealed()) put_state(copy);
}

void Store::note_holding(Copy& copy, std::size_t peer, Index on_disk) {
    if (copy.holdings && on_disk <= (*copy.holdings)[peer]) return;
    if (!copy.holdings) copy.holdings.emplace();
    (*copy.holdings)[peer] = on_disk;
    unwritten_holdings_[home_log(copy.journal)].insert(copy.journal);
    // A first start waits for this one.
    if (on_disk != 0 && is_shard(copy.journal) && copy.state.saved == 0) put_state(copy);
}

// They go with a write that is due anyway, if there is one.
void Store::put_holdings(Instant now, std::uint32_t id) {
    if (!logs_[id].can_write() && !logs_[id].is_idle(now)) return;
    for (const JournalId journal : std::exchange(unwritten_holdings_[id], {})) {
        Copy& own = copy(journal);
        put(own, id, {.kind = RecordKind::holdings, .journal = journal},
            encode_holdings(own.holdings.value_or(Holdings{})));
    }
}

Merged Store::merge(Copy& copy, const Lineage& source, Index saved,
                    std::span<const Buffer> entries) {
    CopyState& state = copy.state;
    saved = std::max(saved, state.dropped);
    const Index first = source.last + 1 - entries.size();
    const Index common = common_prefix(state.lineage, source);
    if (source.last == common || first - 1 > std::max(common, saved)) {
        mark_saved(copy, std::min(saved, common));
        return source.last == common ? Merged::nothing_new : Merged::gap;
    }
    if (common < state.saved) return Merged::conflict;

    const bool only_extends =
        first - 1 <= common && source.end().epoch == state.lineage.end().epoch;
    state.lineage = source;
    state.saved = std::max(state.saved, std::min(saved, source.last));
    copy.whole = std::min(copy.whole, common);
    if (!only_extends) put_state(copy);
    for (Index index = std::max(first, common + 1); index <= source.last; ++index) {
        put(copy, home_log(copy.journal),
            {.kind = RecordKind::entry,
             .journal = copy.journal,
             .epoch = source.epoch_at(index),
             .index = index,
             .saved = std::min(state.saved, index)},
            entries[index - first]);
    }
    await_write(copy);
    return Merged::written;
}

void Store::fill(Copy& copy, Index index, Bytes entry) {
    put(copy, bulk_log,
        {.kind = RecordKind::entry,
         .journal = copy.journal,
         .epoch = copy.state.lineage.epoch_at(index),
         .index = index},
        entry);
}

void Store::forget(Copy& copy, Stamp first, std::uint32_t count) {
    copy.runs.erase(first, count);
    copy.whole = std::min(copy.whole, first.index - 1);
    const auto hole = find_hole(copy, copy.state.saved + 1);
    if (!hole) return;
    // Perhaps no other copy has this entry, and then all would wait for it for ever.
    copy.state.lineage.truncate(hole->first - 1);
    copy.synced = {};
    for (Writing& writing : writing_[home_log(copy.journal)]) {
        if (writing.copy == &copy) writing.end = {};
    }
    put_state(copy);
    ++tails_lost_;
}

void Store::set_aside(Instant now, Copy& copy, Stamp first, std::uint32_t count) {
    auto run = copy.runs.find(first);
    if (!run || first.index > copy.state.saved) return;
    run->count = std::min<Index>({run->count, count, copy.state.saved + 1 - first.index});
    copy.unreadable.add(*run);
    copy.runs.erase(first, run->count);
    copy.whole = std::min(copy.whole, first.index - 1);
    take_back_at_ = std::min(take_back_at_, now + set_aside_for);
}

// What a peer has supplied meanwhile keeps its new place.
void Store::take_back_unreadable() {
    take_back_at_ = Instant::max();
    for (auto& [journal, copy] : copies_) {
        if (copy.unreadable.all().empty()) continue;
        for (const Run& run : copy.runs.all()) copy.unreadable.add(run);
        copy.runs = std::exchange(copy.unreadable, {});
    }
}

void Store::drop(Copy& copy, Index last) {
    // Beyond what it knows to be saved, this copy may not be the journal that was archived.
    last = std::max(copy.state.dropped, std::min(last, copy.state.saved));
    if (last == 0) return;
    copy.runs.erase_up_to(last);
    copy.unreadable.erase_up_to(last);
    dropped_ = true;
    if (last <= copy.state.dropped) return;
    copy.state.dropped = last;
    put_state(copy);
}

void Store::spare_segment(std::optional<std::uint32_t> number) {
    if (std::exchange(spared_, number)) dropped_ = true;
}

void Store::retire_segments(std::uint32_t id) {
    std::set<std::uint32_t> needed;
    if (spared_ && id == bulk_log) needed.insert(*spared_);
    for (const auto& [journal, copy] : copies_) {
        for (const Runs* runs : {&copy.runs, &copy.unreadable}) {
            for (const Run& run : runs->all()) {
                if (run.log == id) needed.insert(run.segment);
            }
        }
    }
    for (const JournalId journal : logs_[id].retire_segments(needed)) {
        if (home_log(journal) != id) continue;
        put_state(copy(journal));
        unwritten_holdings_[id].insert(journal);
    }
}

void Store::put_state(Copy& copy) {
    if (!copy.holdings) {
        copy.holdings.emplace();
        unwritten_holdings_[home_log(copy.journal)].insert(copy.journal);
    }
    put(copy, home_log(copy.journal), {.kind = RecordKind::state, .journal = copy.journal},
        wire::encode(copy.state));
    await_write(copy);
}

void Store::put(Copy& copy, std::uint32_t log, const RecordHeader& header, Bytes payload) {
    if (const auto run = logs_[log].append(header, payload)) copy.runs.add(*run);
    copy.bytes += sizeof header + payload.size();
}

void Store::await_write(Copy& copy) {
    copy.changed = ++changes_;
    if (!std::exchange(copy.unwritten, true)) unwritten_[home_log(copy.journal)].push_back(&copy);
}

const std::vector<Copy*>& Store::on_tick(Instant now) {
    synced_.clear();
    if (now >= take_back_at_) take_back_unreadable();
    const bool dropped = std::exchange(dropped_, false);
    for (std::uint32_t id = 0; id < log_count; ++id) {
        if (dropped) retire_segments(id);
        if (logs_[id].finish_write(now)) {
            for (const Writing& written : writing_[id]) {
                written.copy->fenced = written.promised;
                written.copy->synced = written.end;
                written.copy->synced_holdings = written.holdings;
                written.copy->changed = ++changes_;
                synced_.push_back(written.copy);
            }
            writing_[id].clear();
        }
        put_holdings(now, id);
        if (logs_[id].can_write()) write(now, id);
        logs_[id].tend_segments(now);
    }
    return synced_;
}

void Store::write(Instant now, std::uint32_t id) {
    for (Copy* copy : unwritten_[id]) {
        copy->unwritten = false;
        writing_[id].push_back({copy, copy->state.promised, copy->state.lineage.end(),
                                copy->holdings.value_or(Holdings{})});
    }
    unwritten_[id].clear();
    Log& log = logs_[id];
    log.write(now);
    if (log.full()) log.close_segment(states_in(log.open_segment()));
}

Log::States Store::states_in(const SegmentImage& segment) const {
    Log::States states;
    for (const auto& [journal, table] : segment.tables) {
        if (home_log(journal) != segment.log) continue;
        const Copy& copy = *find(journal);
        states.of_copies.emplace_back(journal, copy.state);
        if (copy.holdings) states.of_peers.emplace_back(journal, *copy.holdings);
    }
    return states;
}

}  // namespace headroom::journal
