#include "audit/collect.h"

#include "records/codec.h"
#include "records/shard_records.h"

namespace headroom::audit {
namespace {

constexpr std::size_t readers_max = 4;
constexpr Duration tick_interval = 5ms;

}  // namespace

Collector::Collector(Host& host, const Settings& settings, history::Recorder& recorder,
                     std::uint32_t part, std::uint32_t parts)
    : host_(host),
      settings_(settings),
      log_(recorder.open<history::ApprovalRecord>({Role::tool, part})),
      part_(part),
      parts_(parts),
      lister_(journal::make_lister(host, settings_)) {}

void Collector::on_message(Instant now, NodeId from, Frame frame) {
    if (lister_ && lister_->on_message(now, from, frame)) return;
    for (Reading& reading : reading_) {
        if (reading.reader->on_message(now, from, frame)) return;
    }
}

Instant Collector::on_tick(Instant now) {
    if (lister_) {
        lister_->on_tick(now);
        if (lister_->done()) take_listing();
    }
    std::erase_if(reading_, [&](Reading& reading) {
        while (const auto entry = reading.reader->next()) {
            const auto taken = journal::is_shard(reading.journal)
                                   ? take_shard_entry(entry->bytes)
                                   : take_gateway_entry(entry->bytes);
            if (taken || !outcome_) continue;
            outcome_ = failure("journal {:x}, entry {}: {}", raw(reading.journal), entry->index,
                               taken.error());
        }
        return reading.reader->at_end();
    });
    for (; !waiting_.empty() && reading_.size() < readers_max; waiting_.pop_front()) {
        reading_.push_back(
            {waiting_.front(), journal::make_reader(host_, settings_, waiting_.front())});
    }
    for (Reading& reading : reading_) reading.reader->on_tick(now);
    return now + tick_interval;
}

// A journal's part follows from its name alone, since two listings may differ.
void Collector::take_listing() {
    for (const journal::JournalInfo& info : lister_->journals()) {
        const bool is_shard = journal::is_shard(info.journal);
        const std::uint64_t owner = is_shard ? settings_.topology.gateways + raw(info.journal)
                                             : gateway_of(journal::incarnation_of(info.journal));
        if (owner % parts_ != part_) continue;
        waiting_.push_back(info.journal);
        if (!is_shard) gateway_journal_bytes_ += info.bytes;
    }
    lister_.reset();
}

Result<> Collector::take_gateway_entry(Bytes entry) {
    return records::read_entry(entry).map([&](const std::vector<records::Record>& all) {
        for (const records::Record& record : all) {
            if (record.kind != records::Kind::approval) continue;
            log_.append({record.token, record.account, static_cast<std::int32_t>(record.quantity),
                         static_cast<std::uint32_t>(record.sequence), record.connection});
        }
    });
}

Result<> Collector::take_shard_entry(Bytes entry) {
    return records::for_each_record(entry, [&]<class Record>(const Record& record) {
        if constexpr (std::is_same_v<Record, records::Dropped>) {
            for (const DropEvent& event : record.events) {
                if (event.kind != DropKind::unsaved) continue;
                log_.append({event.token, event.account, event.quantity,
                             static_cast<std::uint32_t>(event.id), event.connection});
            }
        } else if constexpr (std::is_same_v<Record, records::VenueNamed>) {
            if (!names_) return;
            for (const NamedEvent& named : record.names) names_(record.exchange, named);
        }
    });
}

}  // namespace headroom::audit
