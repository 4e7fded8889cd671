#include "journal/compactor.h"

namespace headroom::journal {

namespace {
constexpr Duration choice_interval = 500ms;
// Of a segment. Moving more would gain too little or, on a full disk, use up the reserve.
constexpr double share_max = 0.5;
constexpr double share_on_reserve_max = 0.125;
constexpr std::uint64_t backlog_bytes_max = 4 << 20;

bool is_last_of_gateway(const Copy& copy, const Run& run) {
    const CopyState& state = copy.state;
    return has_one_writer(copy.journal) && run.first.index > state.droppable() &&
           run.end().index <= state.saved + 1;
}
}  // namespace

Compactor::Compactor(Host& host, Disk& disk, Store& store)
    : disk_(disk),
      store_(store),
      fetches_(host, disk, store, [this](NodeId, const Fetched& read) { on_read(read); }) {}

void Compactor::on_tick(Instant now) {
    if (!segment_ && now >= choose_at_) {
        choose_at_ = now + choice_interval;
        choose_segment();
    }
    if (!segment_) return;
    fetches_.on_tick(now);
    while (!is_reading_ && !journals_.empty() &&
           store_.log(bulk_log).backlog() < backlog_bytes_max) {
        if (!read_next(store_.copy(*journals_.begin()))) journals_.erase(journals_.begin());
        fetches_.on_tick(now);
    }
    if (!journals_.empty() || !store_.has_synced(moved_)) return;
    segment_.reset();
    store_.spare_segment(std::nullopt);
}

void Compactor::choose_segment() {
    std::map<std::uint32_t, std::set<JournalId>> movable;
    std::set<std::uint32_t> awaiting_archive;
    for (const auto& [journal, copy] : store_.copies()) {
        for (const Run& run : copy.runs.all()) {
            if (run.log != bulk_log) continue;
            if (is_session(journal) || is_last_of_gateway(copy, run)) {
                movable[run.segment].insert(journal);
            } else {
                awaiting_archive.insert(run.segment);
            }
        }
    }
    double least = disk_.room() == Room::ample ? share_max : share_on_reserve_max;
    for (auto& [segment, journals] : movable) {
        if (awaiting_archive.contains(segment)) continue;
        std::set<JournalId> sessions = journals;
        std::erase_if(sessions, has_one_writer);
        const auto share = store_.log(bulk_log).share_of(segment, sessions);
        if (!share || *share >= least) continue;
        least = *share;
        segment_ = segment;
        journals_ = std::move(journals);
    }
    if (segment_) store_.spare_segment(segment_);
}

bool Compactor::read_next(Copy& copy) {
    const auto found = std::ranges::find_if(copy.runs.all(), [this](const Run& run) {
        return run.log == bulk_log && run.segment == segment_;
    });
    if (found == copy.runs.all().end()) return false;
    const Run run = *found;
    if (copy.state.lineage.contains(run.first) && run.first.index > copy.state.dropped) {
        is_reading_ = true;
        fetches_.on_fetch({},
                          {.journal = copy.journal, .first = run.first.index, .last = index_max});
    } else {
        // It is dropped, or a takeover has replaced it.
        copy.runs.erase(run.first, 1);
    }
    return true;
}

// What can't be read now counts as missing, and comes from a peer.
void Compactor::on_read(const Fetched& read) {
    is_reading_ = false;
    if (read.entries.empty()) return journals_.clear();
    Copy& copy = store_.copy(read.journal);
    const Index common = common_prefix(copy.state.lineage, read.state.lineage);
    Index index = read.first;
    for (const Buffer& entry : read.entries) {
        if (index > copy.state.dropped && index <= common) store_.fill(copy, index, entry);
        ++index;
    }
    moved_ = store_.mark();
    choose_at_ = {};
}

}  // namespace headroom::journal
