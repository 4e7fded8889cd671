#include "stream/merger.h"

#include "records/listed_approval.h"
#include "records/shard_records.h"

namespace headroom::stream {
namespace {

using journal::JournalId;
using records::Record;

constexpr Duration tick_every = 5ms;
// Shards tell of a new journal at once. A listing finds those whose gateways have reached none.
constexpr Duration list_every = 500ms;
constexpr Duration list_later_per_journal = 100us;

void take_as_witness(ShardPlace& place, const journal::Entry& entry) {
    place.witness = entry.index;
    place.digest = digest_of(wire::encode(entry.epoch));
}

bool is_witness(const ShardPlace& place, const journal::Entry& entry) {
    return place.digest == digest_of(wire::encode(entry.epoch)) ||
           place.digest == digest_of(entry.bytes);
}

}  // namespace

Merger::Merger(Host& host, const Settings& settings, Cursor cursor, Start start)
    : host_(host),
      settings_(settings),
      cursor_(std::move(cursor)),
      start_(start),
      lister_(journal::make_lister(host, settings_)) {
    cursor_.shards.resize(settings.topology.shards);
    for (std::uint32_t shard = 0; shard < cursor_.shards.size(); ++shard) {
        ShardPlace& place = cursor_.shards[shard];
        place.fills.resize(std::max<std::size_t>(place.fills.size(), settings.topology.exchanges));
        if (place.witness != 0) unproven_.insert(shard);
        if (has_place())
            open(journal::journal_of_shard(shard), place.witness != 0 ? place.witness : place.next);
    }
    for (const GatewayPlace& place : cursor_.gateways) {
        if (!journal::has_one_writer(journal::journal_of(place.incarnation)))
            status_ = failure("the cursor names a gateway that can't be");
        if (!place.is_finished) open(journal::journal_of(place.incarnation), place.next);
    }
}

void Merger::open(JournalId journal, journal::Index first) {
    if (journal::Placement(settings_.topology, journal).valid()) {
        readings_[journal] = {journal::make_reader(host_, settings_, journal, first)};
    } else {
        status_ =
            failure("journal {:016x} is on a keeper that the cluster file lacks", raw(journal));
    }
}

void Merger::on_message(Instant now, NodeId from, Frame frame) {
    if (lister_ && lister_->on_message(now, from, frame)) return;
    for (auto& [journal, reading] : readings_) {
        if (reading.reader->on_message(now, from, frame)) return;
        if (reading.recollection && reading.recollection->on_message(now, from, frame)) return;
    }
}

Instant Merger::on_tick(Instant now) {
    if (!lister_ && now >= list_at_) lister_ = journal::make_lister(host_, settings_);
    if (lister_) lister_->on_tick(now);
    if (lister_ && lister_->done()) {
        const auto journals = std::exchange(lister_, nullptr)->journals();
        list_at_ = now + list_every + std::ssize(journals) * list_later_per_journal;
        on_listing(journals);
    }
    for (auto& [journal, reading] : readings_) {
        reading.reader->on_tick(now);
        if (reading.recollection) reading.recollection->on_tick(now);
    }
    return now + tick_every;
}

void Merger::on_listing(const std::vector<journal::JournalInfo>& journals) {
    const bool skips = std::exchange(start_, Start::at_the_cursor) == Start::now;
    for (const journal::JournalInfo& info : journals) {
        const Incarnation incarnation = journal::incarnation_of(info.journal);
        if (journal::is_shard(info.journal)) {
            if (skips && raw(info.journal) < cursor_.shards.size())
                cursor_.shards[raw(info.journal)].next = info.saved + 1;
        } else if (!info.sealed && !sealed_.contains(incarnation)) {
            discover(incarnation, skips ? info.saved + 1 : 1);
        } else if (skips) {
            ended_before_start_.insert(incarnation);
        }
    }
    for (std::uint32_t shard = 0; skips && shard < cursor_.shards.size(); ++shard) {
        open(journal::journal_of_shard(shard), cursor_.shards[shard].next - 1);
        unwitnessed_.insert(shard);
    }
}

GatewayPlace* Merger::find(Incarnation incarnation) {
    const auto found = std::ranges::find(cursor_.gateways, incarnation, &GatewayPlace::incarnation);
    return found != cursor_.gateways.end() ? &*found : nullptr;
}

// Null if its decisions are not wanted.
GatewayPlace* Merger::discover(Incarnation incarnation, journal::Index first) {
    const Selection& wanted = cursor_.selection;
    if (!wanted.decisions || gateway_of(incarnation) % wanted.parts != wanted.part) return nullptr;
    if (GatewayPlace* place = find(incarnation)) return place;
    const bool is_over = ended_before_start_.contains(incarnation);
    if (!is_over) open(journal::journal_of(incarnation), first);
    return &cursor_.gateways.emplace_back(
        GatewayPlace{.incarnation = incarnation, .next = first, .is_finished = is_over});
}

// Only a reader that is made after the sealing can tell the journal's true end.
void Merger::on_sealed(Incarnation incarnation, std::uint32_t shard) {
    GatewayPlace* place = discover(incarnation);
    sealed_.insert(incarnation);
    if (place == nullptr || std::exchange(place->sealed_by, place->sealed_by | 1U << shard) != 0)
        return;
    if (!place->is_finished) open(journal::journal_of(incarnation), place->next);
    std::rotate(place, place + 1, std::to_address(cursor_.gateways.end()));
}

// A reader that is far behind would otherwise open every journal of the years since.
bool Merger::has_backlog_of_journals() const {
    const auto is_unread = [](const GatewayPlace& place) {
        return place.sealed_by != 0 && !place.is_finished;
    };
    return std::ranges::count_if(cursor_.gateways, is_unread) > settings_.topology.gateways;
}

Duration Merger::stalled_for() const {
    Duration longest{};
    for (const auto& [journal, reading] : readings_) {
        longest = std::max(longest, reading.reader->stalled_for());
        if (reading.recollection) longest = std::max(longest, reading.recollection->stalled_for());
    }
    return longest;
}

bool Merger::has_caught_up() const {
    return list_at_ && has_place() && unproven_.empty() &&
           std::ranges::all_of(readings_, [](const auto& each) {
               return each.second.reader->at_end() && !each.second.held;
           });
}

// The journals take turns, an entry at a time.
Result<std::size_t> Merger::take(Sink& sink, std::size_t bytes_enough) {
    std::size_t bytes = 0;
    for (std::size_t idle = 0; status_ && bytes < bytes_enough && idle < readings_.size();) {
        const auto next = readings_.upper_bound(turn_);
        turn_ = (next != readings_.end() ? next : readings_.begin())->first;
        const auto taken = journal::is_shard(turn_)
                               ? take_from_shard(sink, raw(turn_))
                               : take_from_gateway(sink, journal::incarnation_of(turn_));
        if (!taken) status_ = tl::unexpected(taken.error());
        bytes += taken.value_or(0);
        idle = taken.value_or(0) == 0 ? idle + 1 : 0;
    }
    return status_.map([&] { return bytes; });
}

// A place with no witness would pass for one of a restored cluster's history.
void Merger::find_witness(std::uint32_t shard) {
    const JournalId journal = journal::journal_of_shard(shard);
    const auto entry = readings_.at(journal).reader->next();
    if (!entry) return;
    take_as_witness(cursor_.shards[shard], *entry);
    unwitnessed_.erase(shard);
    open(journal, cursor_.shards[shard].next);
}

Result<> Merger::check_witness(std::uint32_t shard, const std::optional<journal::Entry>& entry) {
    const ShardPlace& place = cursor_.shards[shard];
    const journal::Reader& reader = *readings_.at(journal::journal_of_shard(shard)).reader;
    if (!entry && !reader.at_end()) return {};
    unproven_.erase(shard);
    const bool is_found = entry && entry->index == place.witness;
    if (is_found ? is_witness(place, *entry) : reader.losses() != 0) return {};
    return refuse_cursor();
}

tl::unexpected<std::string> Merger::refuse_cursor() {
    is_of_another_history_ = true;
    return failure(
        "the cursor has passed records that this cluster lacks, as after a restore from a backup; "
        "begin again at `start` or `now`");
}

Result<std::size_t> Merger::take_from_shard(Sink& sink, std::uint32_t shard) {
    const JournalId journal = journal::journal_of_shard(shard);
    if (readings_.at(journal).reader->has_forked()) return refuse_cursor();
    if (unwitnessed_.contains(shard)) find_witness(shard);
    if (!has_place()) return 0;
    const bool is_unproven = unproven_.contains(shard);
    if (!is_unproven && (!unproven_.empty() || has_backlog_of_journals())) return 0;
    const auto entry = readings_.at(journal).reader->next();
    if (auto same = is_unproven ? check_witness(shard, entry) : Result<>{}; !same)
        return tl::unexpected(same.error());
    if (!entry) return 0;
    ShardPlace& place = cursor_.shards[shard];
    if (entry->index < place.next) return entry->bytes.size();
    if (entry->follows_loss && entry->index > place.next) sink.on_gap(journal);
    place.next = entry->index + 1;
    if (auto known = check_receivers(entry->bytes); !known) return tl::unexpected(known.error());
    take_as_witness(place, *entry);
    return read_lives(sink, shard, entry->bytes)
        .and_then([&] { return read_fills(sink, shard, *entry); })
        .map([&] { return entry->bytes.size(); });
}

// It would otherwise go on without the accounts that have moved there.
Result<> Merger::check_receivers(Bytes entry) const {
    std::uint32_t last = 0;
    auto read = records::for_each_record(entry, [&]<class Any>(const Any& record) {
        if constexpr (std::is_same_v<Any, records::AccountsReleased>) last = record.receiver;
    });
    if (!read || last < cursor_.shards.size()) return read;
    return failure(
        "shard {} has been added; start again from the last cursor, with the new cluster file",
        last);
}

Result<> Merger::read_lives(Sink& sink, std::uint32_t shard, Bytes entry) {
    const Selection& wanted = cursor_.selection;
    if (!wanted.decisions) return {};
    const auto on_unsaved = [&](const Record& approval) {
        const Incarnation owner = approval.token.incarnation;
        if (gateway_of(owner) % wanted.parts != wanted.part ||
            Kin(cursor_, owner).has_given(approval, nullptr)) {
            return;
        }
        if (GatewayPlace* place = find(owner)) place->listed.add(approval.token.serial);
        sink.on_decision(approval, Source::exchange);
    };
    return records::for_each_record(entry, [&]<class Any>(const Any& record) {
        if constexpr (std::is_same_v<Any, records::Joined>) {
            discover(record.incarnation);
        } else if constexpr (std::is_same_v<Any, records::Sealed>) {
            on_sealed(record.incarnation, shard);
        } else if constexpr (std::is_same_v<Any, records::Dropped>) {
            for (const DropEvent& event : record.events) {
                if (event.kind == DropKind::unsaved) on_unsaved(records::approval_of(event));
            }
        }
    });
}

Result<> Merger::read_fills(Sink& sink, std::uint32_t shard, const journal::Entry& entry) {
    const Selection& wanted = cursor_.selection;
    if (!wanted.fills || shard % wanted.parts != wanted.part) return {};
    return fills_in(shard, entry).map([&](const std::vector<Fill>& fills) {
        for (const Fill& fill : fills) {
            auto& seen = cursor_.shards[shard].fills;
            // An exchange may have been added since this reader's file was written.
            if (fill.exchange >= seen.size() && fill.exchange < exchanges_max)
                seen.resize(fill.exchange + 1);
            if (seen.at(fill.exchange).add(fill.event.id)) sink.on_fill(fill);
        }
    });
}

Result<bool> Merger::knows_lives_in(Reading& reading) {
    if (reading.recollection) {
        if (auto done = reading.recollection->finish(); done != true) return done;
        const GatewayPlace& past = reading.recollection->place();
        if (past.sealed_by != 0 && find(past.incarnation) == nullptr)
            cursor_.gateways.push_back(past);
        recollected_.insert(past.incarnation);
        reading.recollection.reset();
    }
    Incarnation known{};
    const auto visit = [&](const Record& record) {
        const Incarnation owner = record.token.incarnation;
        if (owner == known || reading.recollection || !is_decision(record) ||
            may_be_misnamed(record))
            return;
        known = owner;
        if (find(owner) == nullptr && !recollected_.contains(owner) &&
            journal::Placement(settings_.topology, journal::journal_of(owner)).valid()) {
            reading.recollection =
                std::make_unique<Recollection>(host_, settings_, cursor_, record.token);
        }
    };
    if (!reading.held) return true;
    return records::visit_entry(reading.held->bytes, visit).map([&] {
        return !reading.recollection;
    });
}

Result<std::size_t> Merger::take_from_gateway(Sink& sink, Incarnation incarnation) {
    if (!unproven_.empty() || !has_place()) return 0;
    const JournalId journal = journal::journal_of(incarnation);
    Reading& reading = readings_.at(journal);
    const auto& reader = reading.reader;
    if (!reading.held) reading.held = reader->next();
    if (std::exchange(reading.losses, reader->losses()) != reader->losses()) sink.on_gap(journal);
    // What a life has found in its ring comes before its own approvals.
    if (!reading.has_own_approvals) {
        const auto is_ready = knows_lives_in(reading);
        if (is_ready != true) return is_ready.map([](bool) { return std::size_t{0}; });
    }
    const auto entry = std::exchange(reading.held, std::nullopt);
    GatewayPlace& place = *find(incarnation);
    if (!entry) {
        if (place.sealed_by == 0 || !reader->at_end()) return 0;
        place.is_finished = true;
        readings_.erase(journal);
        cursor_.forget_finished();
        return 0;
    }
    place.next = entry->index + 1;
    const Kin kin(cursor_, incarnation);
    const auto visit = [&](const Record& record) {
        if (!is_decision(record)) return;
        if (record.kind == records::Kind::approval && record.token.incarnation == incarnation)
            reading.has_own_approvals = true;
        note_read(place, record);
        if (kin.has_given(record, &place)) return;
        const bool is_own = record.token.incarnation == incarnation || may_be_misnamed(record);
        sink.on_decision(record, is_own ? Source::journal : Source::ring);
    };
    return records::visit_entry(entry->bytes, visit).map([&] { return entry->bytes.size(); });
}

}  // namespace headroom::stream
