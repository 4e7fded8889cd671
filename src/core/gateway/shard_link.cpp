#include "gateway/shard_link.h"

namespace headroom::gateway {

ShardLink::ShardLink(Host& host, const Settings& settings, std::uint32_t shard,
                     Incarnation incarnation, Incarnation predecessor, Purses& purses,
                     Closings& closings, Credit& credit, LenderLine& lender)
    : host_(host),
      settings_(settings),
      purses_(purses),
      closings_(closings),
      credit_(credit),
      lender_(lender),
      report_{.shard = shard, .incarnation = incarnation, .predecessor = predecessor} {}

bool ShardLink::wants(NodeId from, const Invitation& invitation) {
    const bool broken = invitation.epoch == report_.epoch &&
                        invitation.broken_session == report_.session && !is_ended_;
    if (invitation.epoch <= report_.epoch && !broken && report_.session != 0) return false;
    if (invitation.moves.known <= moves_known_) return true;
    host_.send(from, next_probe());
    return false;
}

void ShardLink::end_session() {
    lender_.close();
    is_ended_ = true;
    heard_at_ = {};
}

void ShardLink::on_invitation(Instant now, NodeId from, const Invitation& invitation) {
    moves_known_ = invitation.moves.count;
    is_ended_ = false;
    report_.epoch = invitation.epoch;
    leader_ = from;
    start_session(now < lease_until_ && saved_.are_inherited_by(invitation));
}

// Loans are voided first, so that the session's first report has all that was spent of them.
void ShardLink::start_session(bool is_brief) {
    lender_.close();
    ++report_.session;
    report_.sequence = 0;
    report_.applied = 0;
    stops_known_ = 0;
    renewal_due_ = {};
    if (is_brief) saved_.for_each_unsaved([&](AccountId account) { purses_.report(account); });
    purses_.report_all(report_.shard, is_brief);
    saved_.on_session();
    closings_.report_all();
    if (report_.shard == credit_home) credit_.report_all();
}

bool ShardLink::accept(Instant now, const BudgetUpdate& update) {
    if (update.session != report_.session || update.sequence < report_.applied || is_ended_)
        return false;
    if (update.sequence > report_.applied) {
        start_session();
        return false;
    }
    if (update.lends != 0) lender_.open(leader_.index, report_.epoch);
    saved_.on_update(report_.epoch, update);
    purses_.on_update(report_.shard);
    ++report_.applied;
    report_.seated = 1;
    heard_at_ = now;
    owes_confirmation_ = owes_confirmation_ || update.confirm != 0;
    if (update.lease_renewed != Instant{}) {
        // The term counts from the request, so time spent in queues or paused shortens the lease.
        lease_until_ = update.lease_renewed + settings_.lease_term - settings_.lease_margin;
        round_trip_ += (now - update.lease_renewed - round_trip_) / 4;
    }
    return true;
}

bool ShardLink::accept(const PriceWord& word) {
    if (word.session != report_.session || report_.applied == 0 || is_ended_) return false;
    if (word.after > std::max(report_.applied, stops_known_) || word.updates < stops_known_) {
        return false;
    }
    stops_known_ = word.updates;
    return true;
}

LeaderProbe ShardLink::next_probe() const {
    return {report_.shard, report_.incarnation, moves_known_};
}

void ShardLink::probe(Instant now) {
    if (now - heard_at_ < settings_.lease_renewal * 3 / 2) return;
    if (now - probed_at_ < settings_.leader_heartbeat) return;
    probed_at_ = now;
    const Topology& topology = settings_.topology;
    const LeaderProbe probe = next_probe();
    for (std::uint32_t rank = 0; rank < topology.replicas(); ++rank) {
        host_.send({Role::ledger, topology.ledger_of(report_.shard, rank)}, probe);
    }
    // While ledgers are being added, any of them may lead. So each of the others has its turn.
    const std::uint32_t other = probes_++ % topology.ledgers;
    if (!topology.rank_of(report_.shard, other)) host_.send({Role::ledger, other}, probe);
}

// When the ledger is slow to answer, more frequent reports gain little and make it slower still.
Duration ShardLink::pace() const { return std::min(round_trip_ / 3, settings_.lease_renewal / 10); }

// A refill may need a recall first: two round trips, each of which waits to be sent and answered.
// Half a one more is for the slowest of the gateways that are recalled from.
Duration ShardLink::retry_after() const {
    const Duration waits = std::max(pace(), settings_.gateway_tick()) + settings_.gateway_tick();
    return std::min<Duration>(5 * (round_trip_ + waits) / 2, 1s);
}

bool ShardLink::flush(Instant now, FeedPlace marked) {
    probe(now);
    if (report_.session == 0 || is_ended_ || host_.is_holding(leader_)) return false;
    const bool renew = now >= renewal_due_;
    const bool owes_marks = marked != report_.marked && now - sent_at_ >= settings_.price_grace / 3;
    if (!renew && !owes_confirmation_ && !owes_marks && now - sent_at_ < pace()) return false;
    purses_.take_usage(report_.shard, report_);
    closings_.take_usage(report_.shard, report_.closings);
    if (report_.shard == credit_home) credit_.take_report(report_.credit);
    const bool refill =
        !report_.usage.empty() || !report_.closings.empty() || !report_.credit.empty();
    if (!refill && !renew && !owes_confirmation_ && !owes_marks && report_.executions.empty())
        return false;
    report_.marked = marked;
    if (renew) renewal_due_ = now + settings_.lease_renewal;
    report_.lease_request = renew ? now : Instant{};
    report_.asks_late = lender_.is_late.load(std::memory_order_relaxed);
    host_.send(leader_, report_);
    saved_.on_sent(report_);
    ++report_.sequence;
    sent_at_ = now;
    report_.fills.clear();
    report_.usage.clear();
    report_.closings.clear();
    report_.credit.clear();
    report_.executions.clear();
    report_.shortages.clear();
    report_.short_spreads.clear();
    report_.by_scenario.clear();
    owes_confirmation_ = false;
    return refill;
}

}  // namespace headroom::gateway
