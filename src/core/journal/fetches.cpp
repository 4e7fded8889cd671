#include "journal/fetches.h"

#include <fmt/core.h>

namespace headroom::journal {

namespace {

constexpr std::size_t readings_max = 256;
constexpr std::uint32_t batch_entries_max = 4096;
constexpr Index tail_entries = 16;
constexpr Duration alert_interval = 10s;

// How many of these records make one reply. Zero if the table is damaged from the start.
std::size_t batch_size(std::span<const Range> places) {
    std::size_t count = 0;
    for (std::size_t bytes = 0; count < places.size() && bytes < batch_bytes; ++count) {
        if (places[count].size > sizeof(RecordHeader) + entry_bytes_max) break;
        bytes += places[count].size;
    }
    return count;
}

}  // namespace

std::optional<Run> Fetches::locate(const Fetch& fetch) const {
    const Copy* copy = store_.find(fetch.journal);
    if (copy == nullptr) return std::nullopt;
    const Lineage& lineage = copy->state.lineage;
    const Index last =
        std::min(fetch.last == 0 ? copy->state.saved : fetch.last, lineage.term_end(fetch.first));
    if (fetch.first == 0 || fetch.first > last) return std::nullopt;
    auto run = copy->runs.find({lineage.epoch_at(fetch.first), fetch.first});
    if (run) run->count = std::min<Index>({run->count, last - fetch.first + 1, batch_entries_max});
    return run;
}

void Fetches::on_fetch(NodeId from, const Fetch& fetch) {
    Fetched reply{.client = fetch.client, .journal = fetch.journal, .first = fetch.first};
    if (const Copy* copy = store_.find(fetch.journal)) reply.state = copy->state;
    const auto run = locate(fetch);
    if (!run) return answer_(from, reply);

    const Log& log = store_.log(run->log);
    if (const SegmentImage* image = log.image(run->segment)) {
        const auto places =
            std::span(image->tables.at(fetch.journal).places).subspan(run->slot, run->count);
        for (const Range place : places.first(batch_size(places))) {
            const Bytes record = Bytes(image->bytes).subspan(place.offset, place.size);
            reply.entries.emplace_back(record.begin() + sizeof(RecordHeader), record.end());
        }
        return answer_(from, reply);
    }

    // Askers repeat themselves when the disk is slow, which must not make it slower.
    const bool repeated = std::any_of(readings_.begin(), readings_.end(), [&](const auto& other) {
        return other.reply.client == fetch.client && other.reply.journal == fetch.journal;
    });
    if (repeated || readings_.size() >= readings_max) return;
    // A takeover or a returning keeper needs the tail, and must not wait for readers of history.
    const bool urgent = fetch.first + tail_entries > reply.state.saved;
    const auto place = std::find_if(readings_.begin(), readings_.end(), [&](const Reading& other) {
        return urgent && !other.urgent && !other.job;
    });
    readings_.insert(place, {from, std::move(reply), *run,
                             log.table_offset(run->segment, fetch.journal), urgent});
}

void Fetches::on_tick(Instant now) {
    if (readings_.empty()) return;
    Reading& reading = readings_.front();
    if (!reading.job) return read_table(reading);
    if (!reading.job->done()) return;
    if (reading.job->worth_repeating()) {
        report_failure(now, reading);
    } else if (reading.job->action == DiskAction::gather) {
        take_records(reading);
    } else if (gather_records(reading)) {
        return;
    }
    answer_(reading.from, reading.reply);
    readings_.pop_front();
    if (!readings_.empty()) read_table(readings_.front());
}

void Fetches::read_table(Reading& reading) {
    const Run& run = reading.run;
    const Log& log = store_.log(run.log);
    reading.job = disk_.start({.lane = Lane::reads,
                               .action = DiskAction::read,
                               .file = log.segment_file(run.segment),
                               .offset = reading.table_offset + run.slot * sizeof(Range),
                               .size = run.count * sizeof(Range)});
}

bool Fetches::gather_records(Reading& reading) {
    const DiskJob& job = *reading.job;
    std::vector<Range> places(job.error.empty() ? job.data.size() / sizeof(Range) : 0);
    if (places.empty()) {
        report_damage(reading, reading.run.first.index, reading.run.count);
        return false;
    }
    std::memcpy(places.data(), job.data.data(), places.size() * sizeof(Range));
    places.resize(batch_size(places));
    if (places.empty()) {
        report_damage(reading, reading.run.first.index, 1);
        return false;
    }
    reading.job = disk_.start({.lane = Lane::reads,
                               .action = DiskAction::gather,
                               .file = job.file,
                               .ranges = std::move(places)});
    return true;
}

void Fetches::take_records(Reading& reading) {
    const DiskJob& job = *reading.job;
    Stamp wanted = reading.run.first;
    if (!job.error.empty()) return report_damage(reading, wanted.index, job.ranges.size());
    Bytes rest = job.data;
    std::vector<Buffer>& entries = reading.reply.entries;
    for (const Range place : job.ranges) {
        const auto record =
            parse_entry(rest.first(place.size), place.offset, reading.reply.journal, wanted);
        if (!record) return report_damage(reading, wanted.index, 1);
        entries.emplace_back(record->payload.begin(), record->payload.end());
        rest = rest.subspan(place.size);
        ++wanted.index;
    }
}

bool Fetches::is_outdated(const Reading& reading, Index first) const {
    const auto run =
        store_.find(reading.reply.journal)->runs.find({reading.run.first.epoch, first});
    return !run || run->log != reading.run.log || run->segment != reading.run.segment;
}

void Fetches::report_failure(Instant now, const Reading& reading) {
    store_.set_aside(now, store_.copy(reading.reply.journal), reading.run.first, reading.run.count);
    if (now < alert_after_) return;
    alert_after_ = now + alert_interval;
    host_.log(Severity::alert,
              fmt::format("Can't read, and will try again: {}. If it lasts, replace this keeper",
                          reading.job->error));
}

void Fetches::report_damage(const Reading& reading, Index first, std::uint32_t count) {
    const DiskJob& job = *reading.job;
    Copy& copy = store_.copy(reading.reply.journal);
    if (is_outdated(reading, first)) return;
    store_.forget(copy, {reading.run.first.epoch, first}, count);
    host_.log(Severity::alert,
              fmt::format("Entries {} to {} of journal {:x} must come from another copy: {}", first,
                          first + count - 1, raw(reading.reply.journal),
                          job.error.empty() ? job.file + " is damaged" : job.error));
}

}  // namespace headroom::journal
