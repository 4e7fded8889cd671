#include "archive/topics.h"

#include <utility>

#include "records/codec.h"
#include "records/shard_records.h"

namespace headroom::archive {

namespace {

// Values that differ only in so many low bits share a range, which leaves few marks to sort.
constexpr int near_bits = 12;

}  // namespace

Result<> Marker::add(journal::JournalId journal, Bytes entry) {
    if (entry.empty()) return {};
    return journal::is_shard(journal) ? add_shard_entry(entry) : add_gateway_entry(entry);
}

std::vector<Mark> Marker::take() {
    journal::condense(marks_, ranges_per_key_max);
    return std::exchange(marks_, {});
}

[[gnu::always_inline]] inline void Marker::add(const Mark& mark) {
    const std::uint64_t near = mark.low >> near_bits;
    const std::uint64_t key = mark.subject + (std::uint64_t{mark.detail} << 40) +
                              (std::uint64_t{mark.topic} << 32) + near;
    std::uint32_t& place = places_[key * 0x9e37'79b9'7f4a'7c15 >> (64 - place_bits)];
    if (place < marks_.size()) {
        Mark& known = marks_[place];
        if (known.has_key_of(mark) && known.low >> near_bits == near) {
            known.low = std::min(known.low, mark.low);
            known.high = std::max(known.high, mark.high);
            return;
        }
    }
    place = static_cast<std::uint32_t>(marks_.size());
    marks_.push_back(mark);
}

Result<> Marker::add_gateway_entry(Bytes entry) {
    using records::Kind;
    return records::visit_entry(entry, [&](const records::Record& record) {
        const Incarnation incarnation = record.token.incarnation;
        add(about_token(record.token));
        if (record.kind == Kind::voided) add(about_voidings(incarnation));
        if (record.kind != Kind::approval && record.kind != Kind::denial) return;
        add(about_order({{incarnation, record.connection}, record.sequence}));
        if (record.replaces != 0) add(about_amends(incarnation));
    });
}

Result<> Marker::add_shard_entry(Bytes entry) {
    return records::for_each_record(entry, [&]<class Record>(const Record& record) {
        if constexpr (std::is_same_v<Record, records::Joined>) {
            add(about_life(record.incarnation));
            add(about_joinings(gateway_of(record.incarnation)));
        } else if constexpr (std::is_same_v<Record, records::Sealed>) {
            add(about_life(record.incarnation));
        } else if constexpr (std::is_same_v<Record, Command>) {
            add(about_commands());
            if (record.kind == CommandKind::retire_exchange) add(about_retirements());
            for (const Revision& revision : record.revision) {
                if (!revision.reassignments.empty()) add(about_reassignments());
                for (const Departed& each : revision.departures)
                    add(about_departures(each.id, each.id));
            }
        } else if constexpr (std::is_same_v<Record, records::RunCompleted>) {
            const auto ms = static_cast<std::uint64_t>(record.snapshot_wall_ns / 1'000'000);
            add(about_runs(ms, ms));
        } else if constexpr (std::is_same_v<Record, records::VenueNamed>) {
            for (const NamedEvent& named : record.names) add(about_token(named.event.token));
        } else if constexpr (std::is_same_v<Record, records::AccountsReleased> ||
                             std::is_same_v<Record, records::AccountsAdopted>) {
            add(about_moves());
        } else if constexpr (std::is_same_v<Record, records::Dropped> ||
                             std::is_same_v<Record, records::EventsPassed>) {
            for (const DropEvent& event : record.events) {
                if (event.kind == DropKind::executed) continue;
                const bool trades = event.kind == DropKind::fill ||
                                    event.kind == DropKind::resting ||
                                    event.kind == DropKind::released || only_tells(event.kind);
                add(trades ? about_token(event.token) : about_life(event.token.incarnation));
            }
        }
    });
}

}  // namespace headroom::archive
