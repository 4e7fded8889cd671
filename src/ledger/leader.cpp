#include "ledger/leader.h"

#include "ledger/detour.h"

namespace headroom::ledger {

Leader::Leader(Office office, const Policies& policies, prices::Client& prices, std::uint32_t node,
               Instant now)
    : office_(std::move(office)),
      prices_(prices),
      sessions_(office_, now),
      recovery_(office_, sessions_),
      budgets_(office_, sessions_, policies, prices, now),
      runs_(office_, budgets_, policies),
      drop_copies_(office_, budgets_, node, now),
      commands_(office_, sessions_, budgets_),
      views_(office_, budgets_, recovery_),
      unannounced_node_(node) {}

// Each of these messages begins with its shard. That is read in place, since a node that leads
// several would otherwise decode each message once for each.
template <class Message, class Handler>
bool Leader::take(Frame frame, Handler&& handler) {
    std::uint32_t shard = office_.shard;
    Bytes body = frame.body;
    if (frame.type != Message::type || (wire::take(body, shard) && shard != office_.shard))
        return false;
    return office_.host.dispatch<Message>(frame, handler);
}

bool Leader::on_message(Instant now, NodeId from, Frame frame) {
    const auto on_shard_query = [&](const ShardQuery& query) {
        ShardView view = views_.of_shard(now, query);
        view.opened = runs_.opened();
        view.reports = reports_;
        view.risk_workers = static_cast<std::uint32_t>(runs_.workers());
        office_.send(from, view);
    };
    office_.host.dispatch<WorkerStatus>(frame, [&](const WorkerStatus& status) {
        const bool fresh = now < prices_.fresh_until();
        runs_.on_status(now, from, status, fresh ? prices_.prices() : std::span<const Price>{});
    });
    office_.host.dispatch<RunReply>(frame,
                                    [&](const RunReply& reply) { runs_.on_reply(now, reply); });
    return take<BudgetReport>(frame, [&](const auto& report) { on_report(now, from, report); }) ||
           take<DropBatch>(
               frame, [&](const auto& batch) { drop_copies_.on_batch(now, from.index, batch); }) ||
           take<DetouredBatch>(frame,
                               [&](const auto& detoured) {
                                   drop_copies_.on_batch(now, detoured.exchange, detoured.batch);
                               }) ||
           take<DetourTaken>(frame, [&](const auto&) { drop_copies_.on_detour_taken(now); }) ||
           take<LeaderProbe>(frame,
                             [&](const auto& probe) {
                                 if (runs_.opened()) sessions_.on_probe(from, probe);
                             }) ||
           take<CommandRequest>(frame,
                                [&](const auto& request) {
                                    if (runs_.opened()) commands_.on_request(now, from, request);
                                }) ||
           take<ShardQuery>(frame, on_shard_query) ||
           take<AccountQuery>(
               frame,
               [&](const auto& query) { office_.send(from, views_.of_accounts(now, query)); }) ||
           recovery_.on_message(now, from, frame);
}

void Leader::on_report(Instant now, NodeId from, const BudgetReport& report) {
    if (report.incarnation == Incarnation{}) return office_.host.reject_frame();
    const std::optional<Seat> seat = sessions_.on_report(now, from, report);
    if (!seat) return;
    if (report.sequence == 0) recovery_.on_proven_dead(report.predecessor);
    budgets_.on_report(now, *seat, report);
    reports_ += report.usage.empty() ? 0 : 1;
    office_.append_if_large(now);
    if (unannounced_node_) {
        office_.trace(make_trace(TraceKind::leading, office_.shard, *unannounced_node_));
        unannounced_node_.reset();
    }
}

Instant Leader::on_tick(Instant now) {
    if (now >= work_due_) {
        sessions_.on_tick(now);
        const bool opening = runs_.on_tick(now);
        const bool behind = budgets_.work(now);
        office_.append(now);
        budgets_.send_updates(now);
        drop_copies_.confirm(now);
        commands_.on_tick(now);
        recovery_.on_tick(now);
        work_due_ = now + office_.settings.tick / (opening || behind ? 4 : 1);
    }
    office_.release();
    return work_due_;
}

}  // namespace headroom::ledger
