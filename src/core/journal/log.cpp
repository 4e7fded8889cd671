#include "journal/log.h"

#include <fmt/core.h>

#include <charconv>
#include <utility>

#include "base/invariant.h"

namespace headroom::journal {

namespace {

constexpr Duration retry_interval = 100ms;
constexpr Duration idle_after = 100ms;
constexpr Duration slow_write = 20ms;
constexpr Duration alarming_write = 1s;
constexpr Duration warning_interval = 10s;

std::string_view name_of(std::uint32_t log) { return log == ledger_log ? "ledger" : "bulk"; }

}  // namespace

bool StubbornJob::finish(Instant now) {
    if (!job_ || !job_->done()) return false;
    if (job_->error.empty()) {
        if (std::exchange(failing_, false)) {
            host_.log(Severity::info, fmt::format("{} can be written again", job_->file));
        }
        job_.reset();
        return true;
    }
    if (!std::exchange(failing_, true)) {
        host_.log(Severity::alert,
                  fmt::format("Can't save, and will keep trying: {}", job_->error));
    }
    if (now >= retry_at_) {
        retry_at_ = now + retry_interval;
        start(std::move(*job_));
    }
    return false;
}

Log::Log(Host& host, Disk& disk, std::uint32_t id, KeeperSizes sizes)
    : host_(host),
      disk_(disk),
      id_(id),
      sizes_(sizes),
      write_(host, disk),
      summarizing_(host, disk) {}

std::string Log::segment_file(std::uint32_t number) const {
    return fmt::format("{}-{:010}.log", name_of(id_), number);
}

std::string Log::summary_file(std::uint32_t number) const {
    return fmt::format("{}-{:010}.summary", name_of(id_), number);
}

std::optional<std::uint32_t> Log::segment_number(const std::string& file) const {
    const std::size_t digits_at = std::min(name_of(id_).size() + 1, file.size());
    std::uint32_t number = 0;
    std::from_chars(file.data() + digits_at, file.data() + file.size(), number);
    if (file != segment_file(number)) return std::nullopt;
    return number;
}

void Log::add_summarized(std::uint32_t number, const SegmentSummary& summary) {
    auto& tables = tables_[number];
    tables.reserve(summary.rows.size());
    for (const auto& row : summary.rows)
        tables.push_back({row.journal, row.table_offset, row.bytes});
}

void Log::add_scanned(SegmentImage image, States states) {
    closed_.push_back({std::move(image),
                       {.states = std::move(states.of_copies)},
                       std::move(states.of_peers),
                       Stage::synced});
}

void Log::open(std::uint32_t number) {
    open_ = {.log = id_, .number = number, .bytes = std::move(spare_)};
    open_.bytes.clear();
    open_.bytes.reserve(sizes_.image_bytes());
    written_ = blocks_end_ = 0;
}

std::optional<Run> Log::append(const RecordHeader& header, Bytes payload) {
    const std::size_t offset = open_.bytes.size();
    put_record(open_.bytes, header, payload);
    INVARIANT(open_.bytes.size() <= std::numeric_limits<std::uint32_t>::max());
    appended_ += open_.bytes.size() - offset;
    return open_.note(header, {static_cast<std::uint32_t>(offset),
                               static_cast<std::uint32_t>(open_.bytes.size() - offset)});
}

// The segment grows past its size rather than wait for the next one's file.
bool Log::full() const {
    return open_.bytes.size() >= sizes_.segment_bytes && (!reserving_ || reserving_->done());
}

bool Log::is_idle(Instant now) const {
    return !write_.busy() && now - write_began_at_ >= idle_after + 10 * last_write_took_;
}

// A sync after a write to fresh blocks must commit the file system's journal too, which takes
// several operations more. So on a slow disk a write is filled up with zeros for the next ones to
// replace, as far as that takes no further operation. A fast disk runs out of bandwidth first, and
// gets none. See journal/slow-disks.md.
std::uint64_t Log::end_of_write(std::uint64_t offset) const {
    const std::uint64_t end = round_up_to_block(open_.bytes.size());
    if (end <= blocks_end_ || last_write_took_ < slow_write) return end;
    return std::max(end, std::min(offset + piece_bytes, round_up_to_block(sizes_.segment_bytes)));
}

// The last block is written again with the same bytes and more, so that small writes waste no room.
void Log::write(Instant now) {
    INVARIANT(can_write());
    const std::uint64_t offset = written_ / block_bytes * block_bytes;
    const Bytes bytes = Bytes(open_.bytes).subspan(offset);
    const std::uint64_t end = end_of_write(offset);
    Buffer data;
    data.reserve(end - offset);
    data.assign(bytes.begin(), bytes.end());
    data.resize(end - offset);
    blocks_end_ = std::max(blocks_end_, end);
    write_began_at_ = now;
    writing_bytes_ = unwritten();
    removed_after_write_ = std::exchange(retired_, {});
    written_ = open_.bytes.size();
    write_.start({.lane = id_ == ledger_log ? Lane::urgent : Lane::bulk,
                  .action = DiskAction::write,
                  .file = segment_file(open_.number),
                  .offset = offset,
                  .data = std::move(data)});
}

void Log::close_segment(States states) {
    INVARIANT(unwritten() == 0);
    const std::uint32_t next = open_.number + 1;
    closed_.push_back(
        {std::move(open_), {.states = std::move(states.of_copies)}, std::move(states.of_peers)});
    reserving_.reset();
    open(next);
}

bool Log::finish_write(Instant now) {
    if (!write_.finish(now)) {
        if (write_.failing()) empty_retired_segments();
        return false;
    }
    emptied_.clear();
    writing_bytes_ = 0;
    last_write_took_ = now - write_began_at_;
    if (last_write_took_ >= alarming_write && now >= warn_after_) {
        warn_after_ = now + warning_interval;
        host_.log(Severity::warning,
                  fmt::format("The disk took {} ms to save to the {} log; is it capped, or shared?",
                              last_write_took_ / 1ms, name_of(id_)));
    }
    for (const std::uint32_t number : removed_after_write_) {
        disk_.start({.action = DiskAction::remove, .file = summary_file(number)});
        disk_.start({.action = DiskAction::remove, .file = segment_file(number)});
    }
    if (!closed_.empty() && closed_.back().stage == Stage::syncing) {
        closed_.back().stage = Stage::synced;
    }
    return true;
}

// On a full disk the write that would let them go can't succeed until they have gone. Their
// summaries stay meanwhile, so a restart still finds every journal's state.
void Log::empty_retired_segments() {
    for (const auto* numbers : {&retired_, &removed_after_write_}) {
        for (const std::uint32_t number : *numbers) {
            if (!emptied_.insert(number).second) continue;
            disk_.start({.action = DiskAction::reserve, .file = segment_file(number)});
        }
    }
}

void Log::tend_segments(Instant now) {
    const bool half_full = open_.bytes.size() >= sizes_.segment_bytes / 2;
    if (half_full && !reserving_) {
        reserving_ = disk_.start({.action = DiskAction::reserve,
                                  .file = segment_file(open_.number + 1),
                                  .size = sizes_.segment_bytes});
    }
    // The previous segment stays in memory for a while, as standbys are still reading its end.
    while (!closed_.empty() && closed_.front().stage == Stage::summarized &&
           (half_full || closed_.size() > 1)) {
        spare_ = std::move(closed_.front().image.bytes);
        closed_.pop_front();
    }
    for (Closed& closed : closed_) {
        if (closed.stage != Stage::summarized) return summarize(now, closed);
    }
}

void Log::summarize(Instant now, Closed& closed) {
    const std::uint32_t number = closed.image.number;
    if (closed.stage == Stage::synced) {
        DiskRequest request = closed.image.write_tables(closed.summary);
        request.file = segment_file(number);
        summarizing_.start(std::move(request));
        closed.stage = Stage::writing_tables;
    } else if (closed.stage == Stage::writing_tables && summarizing_.finish(now)) {
        DiskRequest request{.action = DiskAction::replace, .file = summary_file(number)};
        put_record(request.data, {.kind = RecordKind::summary, .index = number},
                   wire::encode(closed.summary));
        for (const auto& [journal, holdings] : closed.holdings) {
            put_record(request.data, {.kind = RecordKind::holdings, .journal = journal},
                       encode_holdings(holdings));
        }
        summarizing_.start(std::move(request));
        closed.stage = Stage::summarizing;
    } else if (closed.stage == Stage::summarizing && summarizing_.finish(now)) {
        add_summarized(number, closed.summary);
        closed.stage = Stage::summarized;
    }
}

std::set<JournalId> Log::retire_segments(const std::set<std::uint32_t>& needed) {
    std::set<JournalId> journals;
    std::erase_if(tables_, [&](const auto& segment) {
        const auto& [number, tables] = segment;
        if (needed.contains(number)) return false;
        for (const Table& table : tables) journals.insert(table.journal);
        retired_.push_back(number);
        return true;
    });
    return journals;
}

std::optional<std::uint32_t> Log::first_summarized_from(std::uint32_t number) const {
    const auto found = tables_.lower_bound(number);
    return found == tables_.end() ? std::nullopt : std::optional(found->first);
}

const SegmentImage* Log::image(std::uint32_t number) const {
    if (number == open_.number) return &open_;
    for (const Closed& closed : closed_) {
        if (closed.image.number == number) return &closed.image;
    }
    return nullptr;
}

std::uint64_t Log::table_offset(std::uint32_t number, JournalId journal) const {
    const auto& tables = tables_.at(number);
    const auto found = std::ranges::lower_bound(tables, journal, {}, &Table::journal);
    INVARIANT(found != tables.end());
    return found->offset;
}

std::optional<double> Log::share_of(std::uint32_t number,
                                    const std::set<JournalId>& journals) const {
    const auto tables = tables_.find(number);
    if (tables == tables_.end()) return std::nullopt;
    std::uint64_t theirs = 0;
    std::uint64_t all = 1;
    for (const Table& table : tables->second) {
        all += table.record_bytes;
        if (journals.contains(table.journal)) theirs += table.record_bytes;
    }
    return static_cast<double>(theirs) / static_cast<double>(all);
}

}  // namespace headroom::journal
