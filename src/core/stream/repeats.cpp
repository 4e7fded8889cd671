#include "stream/repeats.h"

#include "archive/topics.h"
#include "records/shard_records.h"

namespace headroom::stream {
namespace {

using records::Record;

constexpr std::size_t voided_runs_max = 1024;

// A salvaged answer's time is worked out again, and comes out the same to within this.
constexpr std::int64_t retimed_ms_max = 200;

bool covers(const Span& span, const Record& record) {
    const std::uint64_t serial = record.token.serial;
    if (!record.is_answer()) return span.voided.has(serial);
    const std::int64_t time_ms = record.wall_us / 1000;
    const bool is_in_time =
        span.earliest_ms - retimed_ms_max <= time_ms && time_ms <= span.latest_ms + retimed_ms_max;
    return span.low <= serial && serial <= span.high && (is_in_time || !may_be_misnamed(record));
}

}  // namespace

bool may_be_misnamed(const Record& record) {
    return record.reason == Reason::stale_connection || record.token.incarnation == Incarnation{};
}

Kin::Kin(const Cursor& cursor, Incarnation any) {
    for (const GatewayPlace& place : cursor.gateways) {
        if (gateway_of(place.incarnation) == gateway_of(any)) places_.push_back(&place);
    }
}

bool Kin::has_given(const Record& record, const GatewayPlace* apart_from) const {
    const auto [owner, serial, charge] = record.token;
    const bool voids = !record.is_answer();
    for (const GatewayPlace* place : places_) {
        const bool is_owners = place->incarnation == owner;
        if (is_owners && !voids && place->listed.has(serial)) return true;
        if (place == apart_from) continue;
        for (const Span& span : place->spans) {
            if (span.owner == (raw(owner) ^ raw(place->incarnation)) && covers(span, record))
                return true;
        }
    }
    return false;
}

void note_read(GatewayPlace& place, const Record& record) {
    const std::uint64_t serial = record.token.serial;
    const std::uint64_t owner = raw(record.token.incarnation) ^ raw(place.incarnation);
    auto span = std::ranges::find(place.spans, owner, &Span::owner);
    if (span == place.spans.end()) span = place.spans.insert(span, {owner});
    if (record.is_answer()) {
        const std::int64_t time_ms = record.wall_us / 1000;
        if (span->high == 0 && owner != 0) span->low = serial, span->earliest_ms = time_ms;
        span->high = serial;
        span->earliest_ms = std::min(span->earliest_ms, time_ms);
        span->latest_ms = std::max(span->latest_ms, time_ms);
        return;
    }
    span->voided.add(serial);
    auto& runs = span->voided.runs;
    if (runs.size() > voided_runs_max) runs.erase(runs.begin());
}

Recollection::Recollection(Host& host, const Settings& settings, const Cursor& cursor,
                           const Token& first)
    : place_{.incarnation = first.incarnation, .is_finished = true} {
    for (std::uint32_t shard = 0; shard < cursor.shards.size(); ++shard) {
        shards_.push_back({journal::make_reader(host, settings, journal::journal_of_shard(shard), 1,
                                                {archive::about_life(first.incarnation)}),
                           cursor.shards[shard].next});
    }
    own_ =
        journal::make_reader(host, settings, journal::journal_of(first.incarnation), 1,
                             {archive::about_serials(first.incarnation, first.serial, UINT64_MAX)});
}

bool Recollection::on_message(Instant now, NodeId from, Frame frame) {
    return own_->on_message(now, from, frame) || std::ranges::any_of(shards_, [&](Shard& shard) {
               return shard.reader && shard.reader->on_message(now, from, frame);
           });
}

void Recollection::on_tick(Instant now) {
    if (place_.sealed_by != 0) own_->on_tick(now);
    for (Shard& shard : shards_) {
        if (shard.reader) shard.reader->on_tick(now);
    }
}

Duration Recollection::stalled_for() const {
    Duration longest = own_->stalled_for();
    for (const Shard& shard : shards_) {
        if (shard.reader) longest = std::max(longest, shard.reader->stalled_for());
    }
    return longest;
}

Result<> Recollection::read_shard(std::uint32_t shard) {
    auto& [reader, end] = shards_[shard];
    const auto visit = [&]<class Any>(const Any& record) {
        if constexpr (std::is_same_v<Any, records::Sealed>) {
            if (record.incarnation == place_.incarnation) place_.sealed_by |= 1U << shard;
        } else if constexpr (std::is_same_v<Any, records::Dropped>) {
            for (const DropEvent& event : record.events) {
                if (event.kind == DropKind::unsaved &&
                    event.token.incarnation == place_.incarnation)
                    place_.listed.add(event.token.serial);
            }
        }
    };
    while (reader) {
        const auto entry = reader->next();
        if (entry ? entry->index >= end : end == 1 || reader->at_end()) reader.reset();
        if (!entry || !reader) break;
        if (auto read = records::for_each_record(entry->bytes, visit); !read) return read;
    }
    return {};
}

Result<bool> Recollection::finish() {
    for (std::uint32_t shard = 0; shard < shards_.size(); ++shard) {
        if (auto read = read_shard(shard); !read) return tl::unexpected(read.error());
        if (shards_[shard].reader) return false;
    }
    if (place_.sealed_by == 0) return true;
    while (const auto entry = own_->next()) {
        place_.next = entry->index + 1;
        const auto read = records::visit_entry(entry->bytes, [&](const Record& record) {
            if (is_decision(record)) note_read(place_, record);
        });
        if (!read) return tl::unexpected(read.error());
    }
    return own_->at_end();
}

}  // namespace headroom::stream
