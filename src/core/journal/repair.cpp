#include "journal/repair.h"

#include <fmt/core.h>

#include <utility>

namespace headroom::journal {

namespace {
constexpr Duration scan_interval = 10ms;
constexpr Duration tail_timeout = 100ms;
constexpr Duration hole_timeout = 500ms;       // The peer may have to read a whole segment.
constexpr Duration fill_time_per_byte = 16ns;  // 62 MB/s, to leave the disks to live traffic.
constexpr std::uint64_t busy_backlog_bytes = 512 << 10;
constexpr Duration busy_scan_interval = 100ms;
constexpr std::size_t fills_per_scan = 2;
constexpr std::uint32_t asks_before_archivers = 2 * copies_max;
}  // namespace

Repair::Repair(Host& host, Store& store, Peers& peers, const Settings& settings,
               HasWriter has_writer)
    : host_(host),
      store_(store),
      peers_(peers),
      topology_(settings.topology),
      archivers_(settings.archivers),
      has_writer_(std::move(has_writer)),
      tail_client_(host.random()),
      hole_client_(host.random()) {}

Instant Repair::on_tick(Instant now, bool may_fill_holes) {
    if (now >= tails_at_) {
        tails_at_ = now + scan_interval;
        for (auto& [journal, copy] : store_.copies()) ask_for_tail(now, copy);
        if (owes_word_ && is_whole()) {
            owes_word_ = false;
            host_.log(Severity::info,
                      fmt::format("Every copy is whole again, after taking {} bytes "
                                  "from other keepers",
                                  std::exchange(filled_bytes_, 0)));
        }
    }
    if (now >= holes_at_) {
        holes_at_ = now + scan_interval;
        // Filling gives way to live traffic on a busy disk, but stops only for a stuck one.
        const bool busy = store_.log(bulk_log).backlog() >= busy_backlog_bytes;
        if (may_fill_holes && (!busy || (now >= busy_holes_at_ && !store_.backlogged(bulk_log)))) {
            busy_holes_at_ = now + busy_scan_interval;
            ask_for_holes(now);
        }
    }
    return std::min(tails_at_, holes_at_);
}

// An empty copy has no hole, so its end is compared too. The peers' present ends would not do, as
// a copy of a busy journal may never reach those.
bool Repair::is_level(const Copy& copy) {
    return peers_.may_vote(copy.journal) && !find_hole(copy, copy.whole + 1);
}

bool Repair::is_whole() {
    const auto level = [this](const auto& each) { return is_level(each.second); };
    if (!peers_.awaited().empty() || !std::ranges::all_of(store_.copies(), level)) {
        level_since_.reset();
        return false;
    }
    if (!level_since_) level_since_ = store_.mark();
    return store_.has_synced(*level_since_);
}

// All journals start with the same peer, so that only one disk is slowed and the quorum hides it.
// Another gets its turn when that one is silent or lacks the entry.
template <class Test>
std::optional<std::size_t> Repair::choose_peer(JournalId journal, Errand& errand, Test&& test) {
    const Placement placement(topology_, journal);
    std::array<std::size_t, copies_max> all{0, 1, 2, 3, 4};
    const auto order = std::span(all).first(std::min(placement.copies(), copies_max));
    std::ranges::sort(order, [&](std::size_t left, std::size_t right) {
        return std::pair(errand.failed == left, placement.keeper(left)) <
               std::pair(errand.failed == right, placement.keeper(right));
    });
    for (const std::size_t copy : order) {
        if (!test(peers_.views(journal)[copy].state)) continue;
        errand.asked = copy;
        return copy;
    }
    return std::nullopt;
}

bool Repair::Errand::due(Instant now) {
    if (now < ask_at) return false;
    if (asked) failed = std::exchange(asked, std::nullopt);
    return true;
}

void Repair::ask_for_tail(Instant now, Copy& copy) {
    const Lineage& own = copy.state.lineage;
    if (copy.state.sealed() && has_one_writer(copy.journal) && peers_.may_vote(copy.journal))
        return;
    // Catching up sooner would hide from the third keeper that this one has lost data too.
    if (!peers_.may_acknowledge(copy.journal)) return;
    if (store_.backlogged(home_log(copy.journal)) || has_writer_(now, copy.journal)) return;
    Errand& errand = errands_[copy.journal].tail;
    if (!errand.due(now)) return;
    const auto peer = choose_peer(copy.journal, errand, [&](const CopyState& other) {
        return other.lineage.end() > own.end();
    });
    if (!peer) return;
    errand.ask_at = now + tail_timeout;
    const CopyState& other = peers_.views(copy.journal)[*peer].state;
    const Index first = std::max(other.saved, common_prefix(own, other.lineage)) + 1;
    host_.send(Placement(topology_, copy.journal).keeper(*peer),
               Fetch{tail_client_, copy.journal, first, index_max});
}

void Repair::ask_for_holes(Instant now) {
    auto& copies = store_.copies();
    auto at = copies.upper_bound(last_filled_);
    std::size_t asked = 0;
    for (std::size_t step = 0; step < copies.size() && asked < fills_per_scan; ++step, ++at) {
        if (at == copies.end()) at = copies.begin();
        Copy& copy = at->second;
        if (ask_for_hole(now, copy)) {
            last_filled_ = copy.journal;
            ++asked;
        }
    }
}

bool Repair::ask_for_hole(Instant now, Copy& copy) {
    const Lineage& own = copy.state.lineage;
    const auto hole = find_hole(copy, copy.whole + 1);
    copy.whole = hole ? hole->first - 1 : own.last;
    if (!hole) return false;
    Errand& errand = errands_[copy.journal].hole;
    if (!errand.due(now)) return false;
    const auto peer = choose_peer(copy.journal, errand, [&](const CopyState& other) {
        return common_prefix(own, other.lineage) >= hole->first;
    });
    if (!peer) return false;
    errand.ask_at = now + hole_timeout;
    host_.send(Placement(topology_, copy.journal).keeper(*peer),
               Fetch{hole_client_, copy.journal, hole->first, hole->last});
    const std::uint32_t asked = errands_[copy.journal].asked_in_vain++;
    if (asked >= asks_before_archivers && archivers_ != 0 && !is_session(copy.journal)) {
        host_.send({Role::archiver, asked % archivers_},
                   Recall{hole_client_ + raw(copy.journal), copy.journal, hole->first});
    }
    return true;
}

void Repair::on_fetched(Instant now, NodeId from, Fetched& reply) {
    if (reply.client != tail_client_ && reply.client != hole_client_) return;
    const auto peer = Placement(topology_, reply.journal).copy_on(from);
    if (!peer || !reply.state.valid() || reply.first == 0) return host_.reject_frame();
    peers_.learn(reply.journal, *peer, reply.state);
    Copy& copy = store_.copy(reply.journal);
    const bool is_tail = reply.client == tail_client_;
    if (is_tail) {
        take_tail(copy, reply);
    } else {
        take_fill(now, copy, reply.first, common_prefix(copy.state.lineage, reply.state.lineage),
                  reply.entries);
    }
    Errand& errand = is_tail ? errands_[reply.journal].tail : errands_[reply.journal].hole;
    errand.ask_at = reply.entries.empty() ? now + tail_timeout : now;
    if (!reply.entries.empty()) errand.asked.reset();
}

// The promise does not stand in the way of this: a fenced writer is told nothing of the entries.
void Repair::take_tail(Copy& copy, const Fetched& reply) {
    Lineage source = reply.state.lineage;
    const Index last = reply.first - 1 + reply.entries.size();
    if (source.end() <= copy.state.lineage.end() || reply.first > index_max || last > source.last) {
        return;
    }
    source.truncate(last);
    store_.merge(copy, source, reply.state.saved, reply.entries);
}

void Repair::on_recalled(Instant now, const Recalled& reply) {
    const Copy* copy = store_.find(JournalId{reply.client - hole_client_});
    if (copy == nullptr || reply.epoch == 0 || reply.first <= copy->state.dropped ||
        !copy->state.lineage.contains({reply.epoch, reply.first}))
        return;
    const Index last = std::min(copy->state.saved, copy->state.lineage.term_end(reply.first));
    const std::uint32_t asked = errands_[copy->journal].asked_in_vain;
    take_fill(now, store_.copy(copy->journal), reply.first, last, reply.entries);
    errands_[copy->journal].asked_in_vain = asked;  // The peers are no likelier to have the next.
}

void Repair::take_fill(Instant now, Copy& copy, Index first, Index last,
                       std::span<const Buffer> entries) {
    std::uint64_t bytes = 0;
    Index index = first;
    for (const Buffer& entry : entries) {
        if (index > last) break;
        if (!copy.runs.find({copy.state.lineage.epoch_at(index), index})) {
            store_.fill(copy, index, entry);
            bytes += sizeof(RecordHeader) + entry.size();
        }
        ++index;
    }
    filled_bytes_ += bytes;
    paid_until_ =
        std::max(paid_until_, now) + static_cast<std::int64_t>(bytes) * fill_time_per_byte;
    if (bytes == 0) return;
    errands_[copy.journal].asked_in_vain = 0;
    holes_at_ = paid_until_;
    level_since_.reset();
    owes_word_ = true;
}

}  // namespace headroom::journal
