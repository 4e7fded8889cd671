#include "archive/archiver.h"

#include <fmt/core.h>

#include "archive/bases.h"
#include "archive/mender.h"
#include "archive/recalls.h"
#include "archive/retention.h"
#include "archive/scrubber.h"
#include "archive/trimmer.h"
#include "journal/attestation.h"
#include "journal/cursor.h"
#include "journal/holes.h"

namespace headroom::archive {

namespace {

constexpr Duration list_interval = 100ms;
// Ended journals add up over the months, and rarely bring news.
constexpr std::uint64_t full_list_one_in = 50;
constexpr Duration trim_interval = 500ms;
constexpr Duration busy_tick = 10ms;
constexpr Duration gap_patience = 1s;
constexpr Duration hurry_for = 1s;
constexpr Duration hurried_pack_age = 100ms;
constexpr Duration copied_pack_age = 300ms;  // Of one with entries that the keepers no longer have.
// So that readers' questions don't wait behind a long backlog.
constexpr std::size_t bytes_per_tick_max = 512 << 10;

// One journal that the keepers still hold something of.
struct Source {
    journal::ListedJournal listed;
    std::optional<journal::Cursor> cursor;
    // The entry at which the archive left off, until the keepers have shown that theirs is the
    // same.
    std::optional<journal::Stamp> unchecked;
    journal::Stamp last_read;
    Draft draft;
    Index taken = 0;    // Up to here the archive lacks nothing that can still be had.
    Index in_pack = 0;  // The same, for what is on disk or on its way there.
    // The other archiver may let the keepers drop this much on the word of this one's predecessor.
    Index owed = 0;
    Index sealed_at = journal::index_max;  // A seal that the archive contradicts.
    std::optional<Instant> at_gap_since;
    bool has_passed_gap = false;  // The other archiver did not say whether it can fill it.
    bool has_skipped = false;     // The other could not, but may once it is mended.
    bool is_in_lineage = false;   // The keepers know the unchecked entry, though they may lack it.
    bool stopped = false;
    bool is_foreign = false;

    [[nodiscard]] Index entries_behind() const {
        return listed.saved + 1 - std::min(listed.saved + 1, cursor->next_index());
    }
    [[nodiscard]] bool lacks(Index last) const {
        return !stopped && taken < last && cursor->next_index() <= last;
    }
    [[nodiscard]] bool lacks_dropped() const { return lacks(listed.dropped); }
};

class Archiver final : public Node {
public:
    Archiver(Host& host, journal::Disk& disk, const Settings& settings, std::uint32_t index,
             ArchiverSizes sizes)
        : host_(host),
          settings_(settings),
          sizes_(sizes),
          client_(host.random()),
          shelves_(host, disk, settings.topology, sizes.chapter_blocks),
          recalls_(host, shelves_),
          retention_(host, disk, shelves_, sizes),
          bases_(host, disk, settings, index),
          trimmer_(host, settings, index) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        if (!loaded_) return shelves_.on_message(now, from, frame);
        if (from.role == Role::archiver && frame.type == ArchiveView::type) {
            peer_heard_at_ = now;
            const bool is_whole =
                wire::decode<ArchiveView>(frame.body).value_or(ArchiveView{}).is_whole != 0;
            return_to_gaps(!std::exchange(is_peer_whole_, is_whole) && is_whole);
        }
        const auto recall = [&](journal::Recall& got) { on_recall(now, from, std::move(got)); };
        const auto query = [&](const ArchiveQuery& got) { on_query(now, from, got); };
        const auto listing = [&](const journal::Listing& got) { on_listing(now, got); };
        const auto rewind = [&](const Rewind& got) { on_rewind(now, from, got); };
        const auto holes = [&](const journal::HolesQuery& got) { on_holes(now, from, got); };
        if (host_.dispatch<journal::Recall>(frame, recall) ||
            host_.dispatch<journal::HolesQuery>(frame, holes) ||
            host_.dispatch<Rewind>(frame, rewind) || host_.dispatch<ArchiveQuery>(frame, query) ||
            host_.dispatch<journal::Listing>(frame, listing) ||
            host_.dispatch<journal::Vote>(frame, [&](const auto& got) { on_vote(got); }) ||
            bases_.on_message(now, from, frame) || mender_.on_message(now, from, frame) ||
            trimmer_.on_message(now, from, frame)) {
            return;
        }
        for (auto& [journal, source] : sources_) {
            if (source.cursor->on_message(now, from, frame)) return;
        }
    }

    Instant on_tick(Instant now) override {
        loaded_ = retention_.load(now) && shelves_.load(now);
        if (!loaded_) return now + busy_tick;
        recalls_.on_tick(now);
        retention_.on_tick(now, [this](JournalId shard, Index last) {
            const auto source = sources_.find(shard);
            return source != sources_.end() && last <= source->second.listed.dropped &&
                   bases_.cover(raw(shard), last);
        });
        bases_.on_tick(now);
        if (mender_.on_tick(now)) note_copy(now);
        if (shelves_.finish_write(now)) note_safe(now);
        if (now >= list_at_) list(now);
        if (now >= trim_at_) trim(now);
        const bool has_more = take_entries(now);
        if (is_pack_due(now)) write_pack(now);
        if (has_more) return now;
        const bool is_behind = std::any_of(sources_.begin(), sources_.end(), [](const auto& each) {
            return each.second.entries_behind() > 0;
        });
        return std::min(is_behind || !shelves_.unreadable().empty() ? now + busy_tick : list_at_,
                        scrubber_.on_tick(now));
    }

private:
    // Every cluster's shards have the same numbers, and an earlier release's packs name no cluster.
    // So what the keepers still have of a shard is not served until it has been compared.
    void on_recall(Instant now, NodeId from, journal::Recall recall) {
        const auto found = sources_.find(recall.journal);
        const Source* source = found == sources_.end() ? nullptr : &found->second;
        const bool in_doubt = journal::is_shard(recall.journal) && recall.first > recall.dropped &&
                              (source == nullptr || (source->unchecked && !source->is_in_lineage) ||
                               source->lacks_dropped());
        if (in_doubt && source != nullptr && source->unchecked) {
            const journal::Placement placement(settings_.topology, recall.journal);
            for (std::size_t copy = 0; copy < placement.copies(); ++copy)
                host_.send(placement.keeper(copy),
                           journal::Canvass{client_ + raw(recall.journal), recall.journal});
        }
        if (in_doubt || (source != nullptr && source->is_foreign)) {
            return recalls_.deny(from, std::move(recall));
        }
        recalls_.on_recall(now, from, std::move(recall));
    }

    void on_vote(const journal::Vote& vote) {
        const auto found = sources_.find(JournalId{vote.client - client_});
        if (found == sources_.end() || !vote.state.valid()) return;
        Source& source = found->second;
        source.is_in_lineage |= source.unchecked && vote.state.lineage.contains(*source.unchecked);
    }

    void on_query(Instant now, NodeId from, const ArchiveQuery& query) {
        if (query.hurry != 0) hurry_until_ = now + hurry_for;
        if (from.role != Role::archiver) awaited_until_ = now + hurry_for;
        if (query.rereads != 0) scrubber_.sprint(now);
        ArchiveView view{.is_whole = listed_at_ && !has_copies_ && !writes_copies_ &&
                                     shelves_.unreadable().empty() && !scrubber_.is_sprinting(now)};
        for (const auto& [journal, source] : sources_) {
            view.safe.emplace_back(journal, trimmer_.safe(journal));
            view.epochs.push_back(shelves_.catalog(journal).epoch_at(trimmer_.safe(journal)));
            view.entries_behind += source.entries_behind();
            if (source.has_passed_gap || source.lacks_dropped() || source.lacks(source.owed) ||
                !secure_base(source))
                view.is_whole = 0;
        }
        host_.send(from, view);
    }

    // Whether this archive and the keepers suffice for a shard's books. If not, it sees to that.
    bool secure_base(const Source& source) {
        const JournalId journal = source.listed.journal;
        if (!journal::is_shard(journal) || source.stopped) return true;
        if (source.lacks_dropped() || has_copies_) return false;
        return bases_.cover(raw(journal),
                            shelves_.catalog(journal).last_missing(source.listed.dropped));
    }

    // It answers only once all is on the disk, so the tool repeats the question.
    void on_rewind(Instant now, NodeId from, const Rewind& rewind) {
        if (rewind.shards.size() != settings_.topology.shards || from.role == Role::archiver ||
            !std::ranges::all_of(rewind.shards, &journal::CopyState::valid)) {
            return host_.reject_frame();
        }
        for (auto& [journal, source] : sources_) {
            if (rewind.is_decided != 0 && journal::has_one_writer(journal))
                source.listed.saved = source.listed.sealed = 0;
        }
        Rewound answer;
        bool is_done = true;
        for (std::uint32_t shard = 0; shard < rewind.shards.size(); ++shard) {
            const journal::CopyState& kept = rewind.shards[shard];
            const JournalId journal = journal::journal_of_shard(shard);
            const Index last = last_in_common(journal, kept);
            const Index base = bases_.index(shard) <= last ? bases_.index(shard) : 0;
            answer.suffices.push_back(shelves_.catalog(journal).last_missing(kept.dropped) <= base);
            if (rewind.is_decided == 0 || last == 0) continue;
            is_done = bases_.rewind(shard, last) && is_done;
            if (shelves_.catalog(journal).stretch_from(last + 1) == nullptr) continue;
            host_.log(Severity::warning,
                      fmt::format("An operator has given up the entries of shard {} after {}",
                                  shard, last));
            cut(now, journal, last + 1);
            owes_pack_ = true;
        }
        if (rewind.is_decided == 0 || (is_done && !has_copies_ && !writes_copies_))
            host_.send(from, answer);
    }

    void on_holes(Instant now, NodeId from, const journal::HolesQuery& query) {
        journal::Holes holes{query.id};
        note_copy(now);
        for (auto [journal, first, last] : query.among) {
            if (sources_.contains(journal)) shelves_.add(journal, sources_.at(journal).draft);
            for (const Catalog& catalog = shelves_.catalog(journal); first <= last;) {
                const Catalog::Stretch* next = catalog.stretch_from(first);
                const Index until = next == nullptr ? last : std::min(last, next->first - 1);
                if (first <= until) holes.lacking.push_back({journal, first, until});
                if (next == nullptr) break;
                first = next->end;
            }
        }
        host_.send(from, holes);
    }

    // Voids the entries from this one on.
    void cut(Instant now, JournalId journal, Index first) {
        if (const auto source = sources_.extract(journal))
            shelves_.add(journal, source.mapped().draft);
        shelves_.cut(journal, first);
        trimmer_.forget(journal);
        awaited_until_ = now + hurry_for;
        note_copy(now);
    }

    // A gateway's own entries at or beyond its seal are of a history that an operator has given up.
    void end_at_seal(Instant now, JournalId journal, Index seal) {
        if (const auto found = sources_.find(journal); found != sources_.end()) {
            const Source& source = found->second;
            if (source.sealed_at <= seal) return cut(now, journal, source.sealed_at);
            if (source.last_read.epoch == journal::first_epoch && source.last_read.index >= seal)
                return cut(now, journal, seal);
        }
        if (shelves_.catalog(journal).epoch_at(seal) == journal::first_epoch)
            cut(now, journal, seal);
    }

    // The copy may end with entries that a later leader replaced.
    Index last_in_common(JournalId journal, const journal::CopyState& kept) {
        if (const auto source = sources_.find(journal); source != sources_.end())
            shelves_.add(journal, source->second.draft);
        for (Index next = kept.saved + 1; next <= kept.lineage.last; ++next) {
            const Epoch held = shelves_.catalog(journal).epoch_at(next);
            if (held != 0 && held != kept.lineage.epoch_at(next)) return next - 1;
        }
        return kept.lineage.last;
    }

    // The open pack has something that can't be had from the keepers again.
    void note_copy(Instant now) {
        has_copies_ = true;
        if (!oldest_unpacked_) oldest_unpacked_ = now;
    }

    void list(Instant now) {
        list_at_ = now + list_interval;
        const bool in_full = lists_++ % full_list_one_in == 0 || !listed_at_;
        for (std::uint32_t keeper = 0; keeper < settings_.topology.keepers; ++keeper) {
            host_.send({Role::keeper, keeper}, journal::List{client_, in_full});
        }
        for (std::uint32_t shard = 0; shard < settings_.topology.shards; ++shard) {
            const JournalId id = journal::journal_of_shard(shard);
            journal::Stamp last = shelves_.catalog(id).last_before_gap(journal::index_max);
            if (sources_.contains(id)) last = std::max(last, sources_.at(id).last_read);
            journal::attest(host_, settings_.topology, id, last);
        }
    }

    void on_listing(Instant now, const journal::Listing& listing) {
        for (const journal::ListedJournal& row : listing.journals) {
            if (row.sealed != 0) end_at_seal(now, row.journal, row.saved);
            if (!sources_.contains(row.journal) && !open_source(row)) continue;
            journal::ListedJournal& known = sources_.at(row.journal).listed;
            known.saved = std::max(known.saved, row.saved);
            // A keeper with a full disk forgets a drop when it restarts, and must be told again.
            known.dropped = row.dropped;
            known.sealed |= row.sealed;
            if (!listed_at_ || now < *listed_at_ + list_interval)
                sources_.at(row.journal).owed = known.saved;
        }
        if (!listed_at_ && listing.caught_up != 0) listed_at_ = now;
    }

    bool open_source(const journal::ListedJournal& row) {
        if (journal::is_session(row.journal)) return false;
        if (row.saved == 0 || !journal::Placement(settings_.topology, row.journal).valid()) {
            return false;
        }
        // It begins at the first gap, which the other archiver may be able to fill.
        const journal::Stamp last = before_gap(row.journal, retention_.expired(row.journal));
        if (row.is_spent() && last.index >= row.saved) return false;
        Source& source = sources_[row.journal];
        source.listed = row;
        source.in_pack = has_copies_ ? 0 : last.index;  // After a cut, the open pack has some.
        resume(source, last);
        return true;
    }

    // The entry before the first gap beyond this one. It has no epoch unless it is here.
    [[nodiscard]] journal::Stamp before_gap(JournalId journal, Index beyond) const {
        const journal::Stamp last = shelves_.catalog(journal).last_before_gap(beyond);
        return last.index < beyond ? journal::Stamp{.index = beyond} : last;
    }

    // New entries must not wait for an archiver that is down.
    void pass_lasting_gap(Instant now, Source& source) {
        if (!source.cursor->is_denied()) return source.at_gap_since.reset();
        if (!source.at_gap_since) source.at_gap_since = now;
        if (now - *source.at_gap_since < gap_patience || now - peer_heard_at_ < gap_patience)
            return;
        source.has_passed_gap = true;
        shelves_.add(source.listed.journal, source.draft);
        resume(source, before_gap(source.listed.journal, source.listed.dropped));
    }

    void return_to_gaps(bool is_peer_mended) {
        for (auto& [journal, source] : sources_) {
            const bool may_fill = is_peer_mended && std::exchange(source.has_skipped, false);
            if (!std::exchange(source.has_passed_gap, false) && !may_fill) continue;
            shelves_.add(journal, source.draft);
            resume(source, before_gap(journal, retention_.expired(journal)));
        }
    }

    void resume(Source& source, journal::Stamp last) {
        source.taken = last.index;
        if (last.epoch != 0) source.unchecked = last;
        source.cursor.emplace(host_, settings_.topology, source.listed.journal,
                              last.epoch != 0 ? last.index : last.index + 1,
                              journal::Archives{settings_.archivers, journal::OnLoss::skip});
    }

    // True if it stopped only to give others a turn.
    bool take_entries(Instant now) {
        if (shelves_.unpacked_bytes() >= sizes_.pack_bytes) return false;
        std::size_t bytes = 0;
        auto at = sources_.upper_bound(served_last_);
        for (std::size_t step = 0; step < sources_.size(); ++step, ++at) {
            if (at == sources_.end()) at = sources_.begin();
            Source& source = at->second;
            while (!source.stopped) {
                const auto item = source.cursor->next();
                if (!item) break;
                bytes += item->bytes.size();
                take(now, source, *item);
            }
            if (!source.stopped && source.cursor->has_forked()) {
                // Its last entry is then compared with the keepers'.
                shelves_.add(at->first, source.draft);
                resume(source, before_gap(at->first, source.taken));
            }
            if (!source.stopped && source.entries_behind() > 0) source.cursor->on_tick(now);
            if (!source.stopped) pass_lasting_gap(now, source);
            served_last_ = at->first;
            if (bytes >= bytes_per_tick_max) return true;
        }
        return false;
    }

    void take(Instant now, Source& source, const journal::Cursor::Item& item) {
        const JournalId journal = source.listed.journal;
        if (item.follows_loss) {
            source.has_skipped = true;
            host_.log(Severity::warning,
                      fmt::format("Entries of journal {:x} before {} are in no archive: they were "
                                  "deleted before this one began, or its packs are gone",
                                  raw(journal), item.stamp.index));
        }
        const Catalog& catalog = shelves_.catalog(journal);
        const Epoch held = catalog.epoch_at(item.stamp.index);
        if (journal::has_one_writer(journal) && held != 0 && held != item.stamp.epoch) {
            source.stopped = true;
            source.sealed_at = item.stamp.index;
            return;
        }
        source.is_foreign = held != 0 && held != item.stamp.epoch;
        if (source.is_foreign) {
            return stop(source, "the archive is another cluster's, or newer than the keepers");
        }
        if (std::exchange(source.unchecked, std::nullopt) == item.stamp) {
            if (!shelves_.is_writing()) trimmer_.note_safe(now, journal, source.in_pack);
            if (source.taken > source.in_pack && !oldest_unpacked_) oldest_unpacked_ = now;
            return;
        }
        if (held != 0) {
            // A gap is filled, or can't be, and the packs go on from here.
            shelves_.add(journal, source.draft);
            return resume(source, catalog.last_before_gap(item.stamp.index));
        }
        if (source.draft.size() >= sizes_.block_bytes ||
            !source.draft.is_continued_by(item.stamp)) {
            shelves_.add(journal, source.draft);
        }
        if (auto added = source.draft.add(journal, item.stamp, item.bytes); !added) {
            return stop(source, added.error());
        }
        source.last_read = item.stamp;
        source.taken = item.stamp.index;
        has_copies_ = has_copies_ || source.taken <= std::max(source.listed.dropped, source.owed);
        if (!oldest_unpacked_) oldest_unpacked_ = now;
    }

    void stop(Source& source, std::string_view reason) {
        source.stopped = true;
        host_.log(Severity::alert, fmt::format("Not archiving or trimming journal {:x}: {}",
                                               raw(source.listed.journal), reason));
    }

    [[nodiscard]] bool is_pack_due(Instant now) const {
        if (!oldest_unpacked_ || shelves_.is_writing()) return false;
        const Duration age_max = now < hurry_until_ || (has_copies_ && now < awaited_until_)
                                     ? hurried_pack_age
                                 : has_copies_ ? std::min(copied_pack_age, sizes_.pack_age_max)
                                               : sizes_.pack_age_max;
        return shelves_.unpacked_bytes() >= sizes_.pack_bytes || now - *oldest_unpacked_ >= age_max;
    }

    void write_pack(Instant now) {
        for (auto& [journal, source] : sources_) {
            shelves_.add(journal, source.draft);
            source.in_pack = source.taken;
        }
        oldest_unpacked_.reset();
        writes_copies_ = std::exchange(has_copies_, false);
        shelves_.write_pack();
        // Or damage to one pack would bring back the history that was given up.
        if (std::exchange(owes_pack_, false)) note_copy(now);
    }

    void note_safe(Instant now) {
        writes_copies_ = false;
        for (const auto& [journal, source] : sources_) {
            if (source.unchecked || source.stopped) continue;
            trimmer_.note_safe(now, journal, source.in_pack);
        }
    }

    void trim(Instant now) {
        trim_at_ = now + trim_interval;
        trimmer_.survey();
        for (auto at = sources_.begin(); at != sources_.end();) {
            const journal::ListedJournal& listed = at->second.listed;
            secure_base(at->second);
            trimmer_.trim(now, listed, shelves_.catalog(at->first), now < hurry_until_);
            const bool is_over = !at->second.has_passed_gap && listed.is_spent() &&
                                 trimmer_.safe(at->first) >= listed.saved;
            if (is_over) trimmer_.forget(at->first);
            at = is_over ? sources_.erase(at) : std::next(at);
        }
    }

    Host& host_;
    const Settings& settings_;  // Its count of keepers may grow.
    ArchiverSizes sizes_;
    journal::ClientId client_;
    Shelves shelves_;
    Recalls recalls_;
    Retention retention_;
    Scrubber scrubber_{shelves_};
    Mender mender_{host_, settings_, shelves_};
    Bases bases_;
    Trimmer trimmer_;
    std::map<JournalId, Source> sources_;
    bool owes_pack_ = false;  // A second one, after a cut.
    JournalId served_last_{};
    bool loaded_ = false;
    std::optional<Instant> listed_at_;  // By the first keeper that had caught up.
    bool is_peer_whole_ = true;
    // The open pack, and the one being written, have entries that came from another archiver.
    bool has_copies_ = false;
    bool writes_copies_ = false;
    std::uint64_t lists_ = 0;
    std::optional<Instant> oldest_unpacked_;
    Instant peer_heard_at_;
    Instant list_at_;
    Instant trim_at_;
    Instant hurry_until_;
    Instant awaited_until_;  // An operator waits for it to be whole.
};

}  // namespace

std::unique_ptr<Node> make_archiver(Host& host, journal::Disk& disk, const Settings& settings,
                                    std::uint32_t index, ArchiverSizes sizes) {
    return std::make_unique<Archiver>(host, disk, settings, index, sizes);
}

}  // namespace headroom::archive
