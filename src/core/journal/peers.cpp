#include "journal/peers.h"

#include <fmt/core.h>

namespace headroom::journal {

namespace {
constexpr Duration survey_interval = 100ms;
constexpr Duration first_survey_interval = 10ms;
// The gateways of a cluster that starts have spoken by then.
constexpr Duration gateways_heard_after = 60s;
}  // namespace

Peers::Peers(Host& host, Store& store, const Topology& topology, std::uint32_t index)
    : host_(host),
      store_(store),
      topology_(topology),
      self_{Role::keeper, index},
      boot_(host.random() | 1),
      losses_(host, store, *this, topology, self_) {
    for (std::uint32_t other = 0; other < topology.keepers; ++other) {
        if (other != index) peer(other);
    }
}

// A keeper that was added later becomes a peer when it, or a journal that it shares, turns up.
Peers::Peer& Peers::peer(std::uint32_t index) {
    const auto [found, added] = peers_.try_emplace(index);
    if (added) found->second.nonce = host_.random();
    return found->second;
}

Boots Peers::boots(JournalId journal) {
    if (losses_.bars(journal) || is_newcomer(journal)) return {};
    return known_boots(journal);
}

bool Peers::is_newcomer(JournalId journal) const {
    if (!is_shard(journal) || raw(journal) >= topology_.shards) return false;
    const Copy* copy = store_.find(journal);
    if (copy != nullptr && copy->state.lineage.last != 0) return false;
    const Placement placement(topology_, journal);
    const auto own = placement.copy_on(self_);
    const auto views = views_.find(journal);
    if (!own || views == views_.end()) return true;
    for (std::size_t other = 0; other < placement.copies(); ++other) {
        if (other == own || views->second[other].remembered[*own] != 0) continue;
        if (!peers_.at(placement.keeper(other).index).is_excused) return true;
    }
    return false;
}

bool Peers::may_join(JournalId journal) {
    return !losses_.bars_counting() && std::ranges::count(known_boots(journal), 0) == 0;
}

void Peers::join_shards() {
    is_joining_ = false;
    for (std::uint32_t shard = 0; shard < topology_.shards; ++shard) {
        const JournalId journal = journal_of_shard(shard);
        const auto own = Placement(topology_, journal).copy_on(self_);
        if (!own || !may_join(journal)) continue;
        store_.note_holding(store_.copy(journal), *own, joined_extent);
        is_joining_ = is_joining_ || is_newcomer(journal);
    }
}

std::array<std::uint64_t, copies_max> Peers::reports(JournalId journal) {
    const Placement placement(topology_, journal);
    std::array<std::uint64_t, copies_max> counts{};
    for (std::size_t copy = 0; copy < placement.copies(); ++copy) {
        const NodeId keeper = placement.keeper(copy);
        if (keeper != self_) counts[copy] = peer(keeper.index).reports;
    }
    return counts;
}

void Peers::forgive_losses() {
    for (auto& [journal, views] : views_) {
        for (View& view : views) view.owed = 0;
    }
    for (auto& [index, other] : peers_) other.forgiven = other.boot;
}

bool Peers::is_forgiven(NodeId keeper) const {
    const Peer& other = peers_.at(keeper.index);
    return other.forgiven == other.boot;
}

Boots Peers::known_boots(JournalId journal) {
    const Placement placement(topology_, journal);
    Boots boots;
    boots.fill(unneeded_boot);
    for (std::size_t copy = 0; copy < placement.copies(); ++copy) {
        const NodeId keeper = placement.keeper(copy);
        if (keeper == self_) {
            boots[copy] = boot_;
        } else if (const Peer& other = peer(keeper.index); !other.is_excused) {
            boots[copy] = other.reported ? other.boot : 0;
        }
    }
    return boots;
}

bool Peers::may_acknowledge(JournalId journal) {
    const auto known = boots(journal);
    return std::find(known.begin(), known.end(), 0) == known.end();
}

bool Peers::may_vote(JournalId journal) {
    if (!may_acknowledge(journal)) return false;
    const auto found = views_.find(journal);
    if (found == views_.end()) return true;
    const Stamp end = store_.copy(journal).state.lineage.end();
    for (View& view : found->second) {
        if (end < view.floor) return false;
        view.floor = {};
    }
    return true;
}

bool Peers::all_reported() const {
    return std::all_of(peers_.begin(), peers_.end(),
                       [](const auto& entry) { return entry.second.reported; });
}

std::vector<std::uint32_t> Peers::awaited() const {
    std::vector<std::uint32_t> all;
    for (const auto& [index, other] : peers_) {
        if (!other.reported && !other.is_excused) all.push_back(index);
    }
    return all;
}

bool Peers::is_sound() {
    return awaited().empty() && !losses_.bars_counting() &&
           std::ranges::all_of(views_, [this](const auto& each) { return may_vote(each.first); });
}

bool Peers::is_seasoned(Instant now) const {
    return follows_seasoned_peer_ ||
           (joined_at_ != Instant{} && now - joined_at_ > gateways_heard_after);
}

Result<> Peers::vouch(Instant now) {
    if (!loaded_) return failure("it is still reading its disk");
    if (awaited().empty()) return {};
    if (awaited().size() == peers_.size()) return failure("it hears no other keeper");
    if (!had_entries_) return failure("it started with an empty disk");
    if (tails_lost_ != 0) return failure("it has found its disk damaged");
    if (auto doubt = losses_.doubt_of_own_disk()) return tl::unexpected(std::move(*doubt));
    for (auto& [index, other] : peers_) other.is_excused = !other.reported;
    host_.log(Severity::warning, "An operator has vouched for this keeper's disk");
    take_stock(now);
    return {};
}

void Peers::on_loaded() {
    loaded_ = true;
    // Peers that have lost a shard's journal report nothing of it.
    for (const auto& [journal, copy] : store_.copies()) {
        if (is_shard(journal)) views_.try_emplace(journal);
    }
    had_entries_ = std::ranges::any_of(
        store_.copies(), [](const auto& each) { return each.second.state.lineage.last != 0; });
}

bool Peers::all_loaded() const {
    return std::all_of(peers_.begin(), peers_.end(),
                       [](const auto& entry) { return entry.second.early_report.has_value(); });
}

void Peers::on_tick(Instant now) {
    if (tails_lost_ != store_.tails_lost()) {
        tails_lost_ = store_.tails_lost();
        boot_ = host_.random() | 1;
        for (auto& [index, other] : peers_) other = {.nonce = other.nonce + 1};
    }
    for (auto& [index, other] : peers_) {
        if (loaded_ && other.early_report) {
            Report report = std::move(*other.early_report);
            other.early_report.reset();
            on_report(now, {Role::keeper, index}, report);
        }
        if (is_joining_ || losses_.awaits_reports()) {
            other.ask_at = std::min(other.ask_at, now + first_survey_interval);
        }
        if (now < other.ask_at || other.early_report) continue;
        other.ask_at = now + (other.reported ? survey_interval : first_survey_interval);
        host_.send({Role::keeper, index}, Survey{other.nonce, boot_, other.boot, other.changes});
    }
}

bool Peers::on_message(Instant now, NodeId from, Frame frame) {
    if (from.role != Role::keeper || from.index >= keepers_max || from == self_) return false;
    return host_.dispatch<Survey>(frame, [&](const Survey& got) { on_survey(now, from, got); }) ||
           host_.dispatch<Report>(frame, [&](Report& got) { on_report(now, from, got); });
}

std::optional<std::size_t> Peers::shared_copy(JournalId journal, NodeId other) const {
    const Placement placement(topology_, journal);
    if (!placement.copy_on(self_)) return std::nullopt;
    return placement.copy_on(other);
}

// A survey may be from a run that has since ended, so a boot id is believed only in a report,
// which answers this keeper's latest question.
void Peers::on_survey(Instant now, NodeId from, const Survey& survey) {
    Peer& other = peer(from.index);
    if (survey.asker != other.boot) other.ask_at = now;
    // Without its own boot id in it, the asker learns ours but does not count this as a report.
    if (!loaded_) return host_.send(from, Report{.nonce = survey.nonce, .asked = boot_});
    Report report{survey.nonce, other.boot, boot_, store_.changes(),
                  topology_.copies == copies_max && is_sound()};
    report.is_seasoned = counts_ && is_seasoned(now);
    if (survey.asker == other.boot) {
        const std::uint64_t since = survey.asked == boot_ ? survey.since : 0;
        for (const auto& [journal, copy] : store_.copies()) {
            if (copy.changed < since || !shared_copy(journal, from)) continue;
            report.copies.push_back({journal, copy.state, copy.saved_on_disk(), copy.remembered()});
        }
    }
    host_.send(from, report);
}

// A shard's first saved entry has an epoch with 32 random bits, which all copies keep for good.
bool Peers::is_from_stranger(NodeId from, const Report& report) {
    const auto begins_otherwise = [&](const ReportedCopy& theirs) {
        const auto& [journal, state, on_disk, remembered] = theirs;
        const Copy* own = is_shard(journal) ? store_.find(journal) : nullptr;
        return own != nullptr && own->state.saved != 0 && state.saved != 0 &&
               own->state.lineage.epoch_at(1) != state.lineage.epoch_at(1);
    };
    const bool is_stranger = std::ranges::any_of(report.copies, begins_otherwise);
    if (!std::exchange(peer(from.index).is_stranger, is_stranger) && is_stranger) {
        host_.log(Severity::alert,
                  fmt::format("The shards' journals on keeper:{} and on this one are of different "
                              "clusters; move away the folder of the keeper that two others name",
                              from.index));
    }
    return is_stranger;
}

void Peers::on_report(Instant now, NodeId from, Report& report) {
    Peer& other = peer(from.index);
    if (report.nonce != other.nonce) return;
    for (const ReportedCopy& copy : report.copies) {
        if (!copy.state.valid() || !shared_copy(copy.journal, from)) return host_.reject_frame();
    }
    if (!loaded_ && report.asker == boot_) return void(other.early_report = std::move(report));
    ++other.nonce;
    if (report.asked != other.boot) other.changes = 0;
    other.boot = report.asked;
    if (report.asker != boot_) {
        other.ask_at = std::min(other.ask_at, now + first_survey_interval);
        return;
    }

    if (is_from_stranger(from, report)) return;

    const bool of_everything = other.changes == 0;
    other.changes = report.changes + 1;
    if (of_everything) {
        for (auto& [journal, views] : views_) {
            const auto copy = shared_copy(journal, from);
            if (!copy) continue;
            views[*copy].state = {};
            views[*copy].remembered = {};
        }
    }
    for (ReportedCopy& copy : report.copies) take_copy(from, copy);
    follow_floors(from, report.is_sound != 0);
    if (other.reports++ == 0 && had_entries_ && report.is_seasoned != 0)
        follows_seasoned_peer_ = true;
    if (!std::exchange(other.reported, true) && !std::exchange(other.is_excused, false)) {
        joined_at_ = now;
    }
    excuse_last_peer();
    take_stock(now);
}

// A peer only ever drops entries that were not saved, so the floor may fall with its copy. If it
// has lost its disk since, the others' floors stand for it, but only if none of them is missing.
void Peers::follow_floors(NodeId from, bool is_sound) {
    Peer& other = peer(from.index);
    const bool has_caught_up = !std::exchange(other.is_sound, is_sound) && is_sound;
    const bool sets = !other.reported || (has_caught_up && !awaited().empty());
    const bool lowers = is_sound || topology_.copies == copies_min || all_reported();
    for (auto& [journal, views] : views_) {
        const auto copy = shared_copy(journal, from);
        if (!copy) continue;
        View& view = views[*copy];
        const Stamp end = view.state.lineage.end();
        if (sets || (lowers && end < view.floor)) view.floor = end;
    }
}

void Peers::excuse_last_peer() {
    const auto is_unsound = [](const auto& each) { return !each.second.is_sound; };
    if (std::ranges::count_if(peers_, is_unsound) != 1) return;
    Peer& last = std::ranges::find_if(peers_, is_unsound)->second;
    last.is_excused = !last.reported && !last.is_stranger;
}

void Peers::take_stock(Instant now) {
    losses_.review();
    join_shards();
    const bool counts = awaited().empty() && !losses_.bars_counting();
    if (!std::exchange(counts_, counts) && counts) {
        joined_at_ = now;
        if (!all_reported()) host_.log(Severity::info, "Counting without the silent keepers");
    }
    const bool has_all = counts && all_reported();
    if (!std::exchange(has_all_, has_all) && has_all) {
        host_.log(Severity::info, "Every other keeper has reported; now counting");
    }
}

// Later reports remember more than this keeper has yet seen of the third, which proves nothing.
void Peers::take_copy(NodeId from, ReportedCopy& copy) {
    const std::size_t sender = *shared_copy(copy.journal, from);
    learn(copy.journal, sender, std::move(copy.state));
    views_[copy.journal][sender].remembered = copy.remembered;
    store_.note_holding(store_.copy(copy.journal), sender,
                        extent(copy.on_disk, copy.remembered[sender] != 0));
    if (peer(from.index).reported) return;
    for (std::size_t place = 0; place < copies_max; ++place) {
        Index& owed = views_[copy.journal][place].owed;
        if (place != sender) owed = std::max(owed, copy.remembered[place]);
    }
}

void Peers::learn(JournalId journal, std::size_t copy, CopyState state) {
    Copy& own = store_.copy(journal);
    store_.promise(own, std::max(state.promised, state.lineage.end().epoch));
    store_.mark_saved(own, std::min(state.saved, common_prefix(own.state.lineage, state.lineage)));
    if (state.dropped > own.state.dropped) store_.drop(own, state.dropped);
    views_[journal][copy].state = std::move(state);
}

}  // namespace headroom::journal
