#include "audit/story.h"

#include "audit/run_check.h"

namespace headroom::audit {
namespace {

using namespace history;

constexpr std::int64_t fill_lag_ns_max = 2'000'000'000;
// After an outage, keepers must rejoin, a leader must be elected and the backlog worked off.
constexpr std::int64_t lag_after_outage_ns_max = 2 * fill_lag_ns_max;

struct Sighting {
    EntryStart entry;
    const Trace* trace = nullptr;
    std::int64_t time_ns = 0;
    std::ptrdiff_t position = 0;  // Within the entry.

    [[nodiscard]] auto event() const { return std::tie(entry.index, trace->kind, trace->values); }
    [[nodiscard]] auto place() const { return std::tuple(time_ns, entry.index, position); }
};

// Every replica traces an entry's events, and again whenever it replays the entry. An event counts
// as often as one pass over the entry traced it, at the earliest time that any did.
std::vector<Sighting> distinct_events(const Evidence& evidence, AccountId account) {
    std::vector<Sighting> all;
    all.reserve(evidence.traces.count(raw(account)));
    evidence.traces.each(raw(account), [&](const TraceRecord& record, std::size_t log) {
        const EntryStart entry = evidence.entry_of(record, log);
        all.push_back({entry, &record.trace,
                       record.time_ns + evidence.traces.sources()[log].offset_ns,
                       &record - entry.marker});
    });
    std::stable_sort(all.begin(), all.end(),
                     [](const Sighting& a, const Sighting& b) { return a.event() < b.event(); });
    std::vector<Sighting> events;
    for (std::size_t first = 0, next = 0; first < all.size(); first = next) {
        Sighting earliest = all[first];
        std::size_t in_pass = 0;
        std::size_t times = 0;
        for (; next < all.size() && all[next].event() == earliest.event(); ++next) {
            const bool same_pass =
                next > first && all[next].entry.marker == all[next - 1].entry.marker;
            in_pass = same_pass ? in_pass + 1 : 1;
            times = std::max(times, in_pass);
            earliest.time_ns = std::min(earliest.time_ns, all[next].time_ns);
        }
        events.insert(events.end(), times, earliest);
    }
    std::sort(events.begin(), events.end(),
              [](const Sighting& a, const Sighting& b) { return a.place() < b.place(); });
    return events;
}

std::uint32_t first_run_from(const Story& story, std::int64_t id) {
    return std::partition_point(story.runs.begin(), story.runs.end(),
                                [&](const Run& run) { return run.id < id; }) -
           story.runs.begin();
}

bool is_about_run(const Trace& trace) { return trace.kind <= TraceKind::run_completed; }

void read_runs(const std::vector<Sighting>& events, Story& story) {
    std::vector<std::int64_t> ids;
    for (const Sighting& event : events) {
        if (is_about_run(*event.trace)) ids.push_back(event.trace->values[0]);
    }
    std::sort(ids.begin(), ids.end());
    ids.erase(std::unique(ids.begin(), ids.end()), ids.end());
    for (const std::int64_t id : ids) story.runs.push_back({.id = id});

    Money transferred;
    for (const auto& [entry, trace, time_ns, position] : events) {
        const auto& values = trace->values;
        if (trace->kind == TraceKind::transfer_saved) transferred += Money{values[0]};
        if (!is_about_run(*trace)) continue;
        const std::uint32_t index = first_run_from(story, values[0]);
        Run& run = story.runs[index];
        run.started_ns = std::min(run.started_ns, time_ns);
        if (trace->kind == TraceKind::run_price) {
            run.prices.emplace_back(values[1], Price{values[2]});
        } else if (trace->kind == TraceKind::run_computed) {
            story.computed.push_back({time_ns, index, Money{values[1]}});
        } else if (trace->kind == TraceKind::run_completed) {
            story.completed.push_back({time_ns, index, {values[1]}, {}, values[2], transferred});
        }
    }
    for (Run& run : story.runs) std::sort(run.prices.begin(), run.prices.end());
}

void read_fills(const Evidence& evidence, AccountId account, const std::vector<Sighting>& events,
                Story& story, Findings& findings) {
    boost::unordered_flat_map<std::pair<std::int64_t, std::int64_t>, std::size_t> by_id;
    evidence.fills.each(raw(account), [&](const FillRecord& record, std::size_t log) {
        if (!evidence.knows(record.instrument)) return;
        if (!by_id.try_emplace({record.exchange, record.id}, story.fills.size()).second) return;
        story.fills.push_back({&record, record.time_ns + evidence.fills.sources()[log].offset_ns});
    });
    for (const auto& [entry, trace, time_ns, position] : events) {
        if (trace->kind != TraceKind::fill_saved) continue;
        const auto& values = trace->values;
        const auto found = by_id.find({values[0], values[1]});
        if (found == by_id.end() || story.fills[found->second].saved_ns != never) {
            findings.add(Violation::fill_count, time_ns, "{}: fill {} of exchange {} {}",
                         evidence.name_of(account), values[1], values[0],
                         found == by_id.end() ? "was booked but never traded" : "was booked again");
            continue;
        }
        Fill& fill = story.fills[found->second];
        fill.saved_ns = time_ns;
        fill.entry = entry.index;
        fill.first_run = first_run_from(story, values[2] + 1);
        fill.ledger_charge = Money{values[3]};
    }
    std::stable_sort(story.fills.begin(), story.fills.end(),
                     [](const Fill& a, const Fill& b) { return a.first_run < b.first_run; });
}

void check_saved(const Evidence& evidence, const Fill& fill, Findings& findings) {
    const FillRecord& record = *fill.record;
    findings.add(Count::fills);
    if (fill.saved_ns == never) {
        findings.add(Violation::fill_count, fill.time_ns,
                     "{}: fill {} of exchange {} was not booked", evidence.name_of(record.account),
                     record.id, record.exchange);
        return;
    }
    const std::int64_t lag_ns = fill.saved_ns - fill.time_ns;
    findings.fill_lag_ns.add(lag_ns);
    if (lag_ns <= fill_lag_ns_max + evidence.clocks.doubt_ns) return;
    std::int64_t until_ns = -never;
    for (const std::int64_t time_ns : {fill.time_ns, fill.saved_ns}) {
        const std::uint32_t shard = evidence.whereabouts.shard_at(record.account, time_ns);
        until_ns =
            std::max(until_ns, unbookable_until_ns(evidence.outages, evidence.settings.topology,
                                                   shard, record, fill.time_ns, fill.saved_ns));
    }
    if (fill.saved_ns - lag_after_outage_ns_max > until_ns) {
        findings.add(Violation::fill_late, fill.time_ns, "{}: fill {} of exchange {} took {} ms",
                     evidence.name_of(record.account), record.id, record.exchange,
                     lag_ns / 1'000'000);
    }
}

}  // namespace

Story read_story(const Evidence& evidence, AccountId account, Findings& findings) {
    Story story;
    const std::vector<Sighting> events = distinct_events(evidence, account);
    read_runs(events, story);
    read_fills(evidence, account, events, story, findings);
    for (const Fill& fill : story.fills) check_saved(evidence, fill, findings);
    check_runs(evidence, account, story, findings);
    return story;
}

}  // namespace headroom::audit
