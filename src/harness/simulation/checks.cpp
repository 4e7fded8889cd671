#include "simulation/checks.h"

#include "protocol/exchange.h"

namespace headroom::sim {
namespace {

Result<> check_reclaims(Cluster& cluster) {
    for (const auto& [time, node, trace, lease_ran] : cluster.traces()) {
        if (trace.kind != TraceKind::reclaimed) continue;
        const auto incarnation = static_cast<Incarnation>(trace.values[0]);
        if (lease_ran) {
            return failure(
                "early_reclaim: {:x} still had its lease when it was reclaimed at {:.6f} s",
                raw(incarnation), seconds_in(time));
        }
        for (const Ticket& ticket : cluster.gateway(gateway_of(incarnation)).tickets()) {
            if (ticket.decided_at > time && ticket.approved() &&
                ticket.order.id.connection.incarnation == incarnation &&
                cluster.whereabouts().shard_at(ticket.order.account, ticket.decided_at.count()) ==
                    trace.subject) {
                return failure(
                    "early_reclaim: {:x} approved at {:.6f} s, but was reclaimed at {:.6f} s",
                    raw(incarnation), seconds_in(ticket.decided_at), seconds_in(time));
            }
        }
    }
    return {};
}

Result<> check_orders_are_fresh(Cluster& cluster) {
    const Settings& settings = cluster.settings();
    std::map<Token, Duration> approved_at;
    for (std::uint32_t index = 0; index < settings.topology.gateways; ++index) {
        for (const Ticket& ticket : cluster.gateway(index).tickets()) {
            if (ticket.approved()) approved_at.emplace(ticket.answer->token, ticket.decided_at);
        }
    }
    // A gateway's fast clock can lengthen an order's life by its drift over the lease so far.
    Duration age_max = order_age_max(settings) + settings.lease_margin;
    if (settings.answer_when != AnswerWhen::recorded) age_max += settings.answer_deadline;
    for (const auto& [time, token] : cluster.accepted()) {
        const auto approval = approved_at.find(token);
        if (approval == approved_at.end() || time - approval->second <= age_max) continue;
        return failure("stale_order: {:x}/{} was approved at {:.6f} s, and accepted at {:.6f} s",
                       raw(token.incarnation), token.serial, seconds_in(approval->second),
                       seconds_in(time));
    }
    return {};
}

bool comes_from_entry(TraceKind kind) {
    using enum TraceKind;
    return kind != run_computed && kind != lease_renewed && kind != leading &&
           kind != update_applied && kind != entry_applied && kind != incarnation_ended &&
           kind != terms_in_force && kind != stalled;
}

// An entry's events are traced straight after it, with nothing in between.
Result<> check_replicas_agree(const std::vector<Traced>& traces) {
    std::map<std::pair<std::uint32_t, std::int64_t>, Buffer> entries;  // By shard and index.
    for (auto next = traces.begin(); next != traces.end();) {
        const auto& [time, node, entry, lease_ran] = *next++;
        if (entry.kind != TraceKind::entry_applied) continue;
        Buffer events;
        for (; next != traces.end() && comes_from_entry(next->trace.kind); ++next) {
            wire::put(events, next->trace);
        }
        if (entries.try_emplace({entry.subject, entry.values[0]}, events).first->second != events) {
            return failure("replicas_differ: {} has another entry {} of shard {}, at {:.6f} s",
                           node_name(node), entry.values[0], entry.subject, seconds_in(time));
        }
    }
    return {};
}

}  // namespace

Result<> check_inner_rules(Cluster& cluster) {
    if (cluster.world().frames_rejected() != 0) return failure("a node rejected a frame");
    return check_reclaims(cluster)
        .and_then([&] { return check_orders_are_fresh(cluster); })
        .and_then([&] { return check_replicas_agree(cluster.traces()); });
}

}  // namespace headroom::sim
