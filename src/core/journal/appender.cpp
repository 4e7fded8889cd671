#include "journal/appender.h"

#include <utility>

#include "base/invariant.h"

namespace headroom::journal {

namespace {
constexpr std::size_t window_bytes = 8 << 20;
constexpr Duration busy_heartbeat_max = 20ms;
constexpr Duration announce_after = 5ms;
}  // namespace

Appender::Appender(Host& host, const Topology& topology, Start start)
    : host_(host),
      placement_(topology, start.journal),
      header_{.client = host.random(),
              .journal = start.journal,
              .epoch = start.epoch,
              .wants_receipt = start.wants_receipts},
      lineage_(std::move(start.lineage)),
      unsaved_(std::move(start.unsaved)),
      idle_heartbeat_(start.idle_heartbeat),
      busy_heartbeat_(std::min(idle_heartbeat_, busy_heartbeat_max)),
      saved_(lineage_.last - unsaved_.size()) {
    INVARIANT(placement_.valid());
    INVARIANT(lineage_.end().epoch < header_.epoch);
}

Index Appender::append(Instant now, Bytes entry) {
    INVARIANT(entry.size() <= entry_bytes_max);
    const bool opens_term = lineage_.end().epoch != header_.epoch;
    if (opens_term) lineage_.terms.push_back({header_.epoch, lineage_.last + 1});
    if (opens_term || unsaved_.empty()) progress_at_ = now;
    ++lineage_.last;
    unsaved_.emplace_back(entry.begin(), entry.end());
    for (std::size_t copy = 0; copy < placement_.copies(); ++copy) pump(now, copy);
    return lineage_.last;
}

bool Appender::on_message(Instant now, NodeId from, Frame frame) {
    return dispatch_reply<Appended>(host_, header_.client, frame, [&](const Appended& reply) {
        if (const auto copy = placement_.copy_on(from)) on_appended(now, *copy, reply);
    });
}

void Appender::on_appended(Instant now, std::size_t copy, const Appended& reply) {
    if (reply.standing.promised > header_.epoch) outbid_ = true;
    if (outbid_) return;
    Link& link = links_[copy];
    link.checked_at = now;
    link.unanswered = 0;
    link.wants_rewrite = reply.wants_rewrite != 0;
    link.knows_terms = reply.received.epoch == header_.epoch;
    const auto ours = [&](Stamp stamp) { return lineage_.contains(stamp) ? stamp.index : 0; };
    copied_ = std::max(copied_, ours(reply.received));

    standings_[copy] = reply.standing;
    const Index saved =
        std::min(saved_in(header_.epoch, standings_, placement_.copies()), lineage_.last);
    for (; saved_ < saved; ++saved_) {
        unsaved_.pop_front();
        progress_at_ = now;
    }

    const Index synced = ours(reply.standing.synced);
    while (!link.unsynced.empty() && link.unsynced.front().last <= synced) {
        link.unsynced_bytes -= link.unsynced.front().bytes;
        link.unsynced.pop_front();
    }
    // Each append that was on its way reports the same gap, and going back for each of those
    // would bury a keeper that is already behind.
    if (reply.gap_in_pass == link.pass) {
        ++link.pass;
        link.next = ours(reply.received) + 1;
        link.unsynced.clear();
        link.unsynced_bytes = 0;
    }
    pump(now, copy);
}

void Appender::on_tick(Instant now) {
    if (outbid_) return;
    const Duration heartbeat = unsaved_.empty() ? idle_heartbeat_ : busy_heartbeat_;
    for (std::size_t copy = 0; copy < placement_.copies(); ++copy) {
        Link& link = links_[copy];
        if (now - link.checked_at >= heartbeat) {
            link.checked_at = now;
            link.unanswered = std::min(link.unanswered + 1, 1'000'000);
            send(now, copy, 0);
        } else if (link.told_saved < saved_ && now - link.sent_at >= announce_after) {
            send(now, copy, 0);
        }
    }
}

void Appender::announce(Instant now) {
    for (std::size_t copy = 0; copy < placement_.copies(); ++copy) send(now, copy, 0);
}

void Appender::pump(Instant now, std::size_t copy) {
    const Link& link = links_[copy];
    while (!outbid_ && std::max(link.next, saved_ + 1) <= lineage_.last &&
           link.unsynced_bytes < window_bytes) {
        send(now, copy, batch_bytes);
    }
}

// Builds an Append in place, to spare a copy of the entries.
void Appender::send(Instant now, std::size_t copy, std::size_t bytes_wanted) {
    Link& link = links_[copy];
    header_.saved = link.told_saved = saved_;
    header_.first = link.next = std::max(link.next, saved_ + 1);
    header_.pass = link.pass;
    header_.deaf = unanswered_for() > busy_heartbeat_;
    header_.terms.clear();
    if (!link.knows_terms) header_.terms = lineage_.terms;
    const auto entry = [&](Index index) -> const Buffer& { return unsaved_[index - saved_ - 1]; };

    std::size_t bytes = 0;
    for (; link.next <= lineage_.last && bytes < bytes_wanted; ++link.next) {
        bytes += sizeof(std::uint32_t) + entry(link.next).size();
    }
    frame_.clear();
    wire::put(frame_, header_);
    wire::put(frame_, static_cast<std::uint32_t>(link.next - header_.first));
    for (Index index = header_.first; index < link.next; ++index) wire::put(frame_, entry(index));
    host_.send_frame(placement_.keeper(copy), Frame{Append::type, frame_});

    link.sent_at = now;
    if (bytes == 0) return;
    link.unsynced.push_back({link.next - 1, frame_.size()});
    link.unsynced_bytes += frame_.size();
}

bool Appender::is_rewrite_wanted() const {
    return std::cmp_greater_equal(std::ranges::count_if(links_, &Link::wants_rewrite),
                                  majority_of(placement_.copies()));
}

Duration Appender::unanswered_for() const {
    std::array<int, copies_max> counts{};
    std::ranges::transform(links_, counts.begin(), &Link::unanswered);
    std::ranges::sort(counts, std::greater{});
    return counts[majority_of(placement_.copies()) - 1] * busy_heartbeat_;
}

Duration Appender::unanswered_by_any_for() const {
    return std::ranges::max(links_, {}, &Link::unanswered).unanswered * busy_heartbeat_;
}

Duration Appender::stalled_for(Instant now) const {
    return unsaved_.empty() ? Duration{} : now - progress_at_;
}

std::unique_ptr<Writer> make_writer(Host& host, const Settings& settings, Incarnation incarnation) {
    return std::make_unique<Appender>(
        host, settings.topology,
        Appender::Start{.journal = journal_of(incarnation),
                        .wants_receipts = settings.answer_when == AnswerWhen::copied});
}

}  // namespace headroom::journal
