#include "journal/takeover.h"

namespace headroom::journal {

namespace {

// In leader timeouts. Slow disks must not unseat a writer, since its successor would fare no
// better, but keepers that have stopped answering it may still answer another.
constexpr int unanswered_max = 2;
constexpr int stalled_max = 25;
constexpr int stalled_with_all_max = 150;
constexpr int fencing_max = 10;

// How long to wait for the disks of keepers that answer. If all three do, nobody has a better
// quorum, and the limit is only there to bound what is unsaved.
Duration disk_patience(const Settings& settings, bool all_answer) {
    return (all_answer ? stalled_with_all_max : stalled_max) * settings.leader_timeout;
}

}  // namespace

Takeover::Takeover(Host& host, const Settings& settings, JournalId journal, Epoch above,
                   Instant now)
    : Takeover(host, settings, journal, above, now, host.random() >> 32) {}

Takeover::Takeover(Host& host, const Settings& settings, JournalId journal, Epoch above,
                   Instant now, std::uint32_t signature)
    : host_(host),
      settings_(settings),
      start_{.journal = journal,
             .epoch = (takeovers_in(above) + 1) << 32 | signature,
             .idle_heartbeat = settings.leader_heartbeat},
      ballot_(host, settings.topology, journal, settings.leader_heartbeat, start_.epoch),
      began_at_(now),
      deadline_(now + fencing_max * settings.leader_timeout) {
    ballot_.on_tick(now);
}

bool Takeover::on_message(Instant now, NodeId from, Frame frame) {
    return (appender_ && appender_->on_message(now, from, frame)) ||
           (tail_ && tail_->on_message(now, from, frame)) || ballot_.on_message(now, from, frame);
}

void Takeover::on_tick(Instant now) {
    if (lost_) return;
    if (appender_) return watch_appender(now);
    if (!tail_) wait_for_disks(now);
    lost_ = ballot_.highest_promise() > start_.epoch || now > deadline_ + grace_;
    if (lost_) return;
    ballot_.on_tick(now);
    // If the chosen keeper has gone, the other two may do. Nothing has been written yet.
    if (!tail_ || now > tail_deadline_) adopt_best_copy(now);
    if (tail_) collect_tail(now);
}

// A new bid would need a new promise, which would go to the back of the same disks' queues.
void Takeover::wait_for_disks(Instant now) {
    const auto has_promised = [&](const Vote& vote) { return vote.state.promised == start_.epoch; };
    const bool all_answer = std::ranges::all_of(ballot_.votes(), has_promised);
    if (ballot_.best_of_quorum(has_promised) &&
        now - began_at_ < disk_patience(settings_, all_answer)) {
        deadline_ = now + fencing_max * settings_.leader_timeout;
    }
}

void Takeover::adopt_best_copy(Instant now) {
    const auto best = ballot_.best_of_quorum(
        [&](const Vote& vote) { return vote.standing.fenced == start_.epoch; });
    if (!best) return;
    best_copy_ = *best;
    tail_deadline_ = now + settings_.leader_timeout;
    const Lineage& lineage = ballot_.votes()[*best].state.lineage;
    if (tail_ && lineage.end() == start_.lineage.end()) return;

    start_.lineage = lineage;
    start_.unsaved.clear();
    const Index saved = std::min(ballot_.highest_saved(), lineage.last);
    tail_.emplace(host_, settings_.topology, start_.journal, saved + 1);
    tail_->accept(lineage);
    tail_->prefer(*best);
}

void Takeover::collect_tail(Instant now) {
    while (tail_->next_index() <= start_.lineage.last) {
        auto item = tail_->next();
        if (!item) return tail_->on_tick(now);
        // Only a rival who has overtaken this epoch can have saved something else.
        lost_ = !start_.lineage.contains(item->stamp);
        if (lost_) return;
        start_.unsaved.push_back(std::move(item->bytes));
    }
    tail_.reset();
    appender_.emplace(host_, settings_.topology, std::move(start_));
    appender_->append(now, {});
}

void Takeover::watch_appender(Instant now) {
    appender_->on_tick(now);
    if (!won_ && appender_->saved() == appender_->lineage().last) {
        won_ = true;
        appender_->announce(now);
    }
    const Duration silence_max =
        unanswered_max * settings_.leader_timeout + (won_ ? Duration{} : grace_);
    const bool all_answer = appender_->unanswered_by_any_for() <= silence_max;
    lost_ = appender_->sealed() || appender_->unanswered_for() > silence_max ||
            appender_->stalled_for(now) > disk_patience(settings_, all_answer);
}

}  // namespace headroom::journal
