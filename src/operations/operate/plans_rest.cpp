// Waits until a closed day's books stand still.
//
// A shard can tell when nothing is open, but not whether what is open is good till cancelled. Only
// the exchanges know that, so they are asked once no approval can still be on its way to them.
#include <thread>

#include "operate/plans.h"
#include "protocol/exchange.h"
#include "runtime/clock.h"

namespace headroom::operate {
namespace {

constexpr Duration rest_asked_every = 20ms;
constexpr Duration exchange_patience = 1s;

}  // namespace

Result<std::string> Planner::unrest_in_shards() {
    session_.repair();
    std::string unrest;
    bool all_closed = true;
    for (std::uint32_t shard = 0; shard < session_.shards(); ++shard) {
        const auto reply = session_.look({.shard = shard, .brief = 1, .with_market = 1}, timeout_);
        if (!reply) return tl::unexpected(reply.error());
        const bool closed = reply->message.day_closed != 0 && session_.commands_lacking(shard) == 0;
        all_closed = all_closed && closed;
        if (closed && reply->message.at_rest != 0) continue;
        unrest = fmt::format(
            "shard {} still has open orders or fills on their way, or doesn't hear an exchange",
            shard);
    }
    all_closed_at_ =
        all_closed ? std::optional(all_closed_at_.value_or(runtime::now())) : std::nullopt;
    return unrest;
}

std::string Planner::unrest_at_exchanges(const std::vector<InstrumentId>& ending) {
    const std::vector<NodeId> exchanges = session_.file().nodes(Role::exchange);
    const RestQuery query{static_cast<std::uint64_t>(nanos(runtime::now())), ending};
    const auto answers =
        session_.client().ask_each<RestAnswer>(exchanges, query, exchange_patience);
    for (const NodeId exchange : exchanges) {
        const auto answer = answers.find(exchange);
        if (answer == answers.end() || answer->second.id != query.id) {
            return node_name(exchange) + " doesn't say which orders are open";
        }
        if (answer->second.unsettled != 0) {
            return node_name(exchange) +
                   " still has open orders or fills on their way; for a real venue, see `headroom "
                   "venue list`";
        }
    }
    return {};
}

Result<> Planner::wait_for_rest(const std::vector<InstrumentId>& ending) {
    if (!day_closed_) return failure("the day is open; close it first");
    // A gateway that is cut off approves until its lease ends.
    const Settings& settings = session_.file().settings;
    const Duration on_the_way_max =
        settings.lease_term + order_age_max(settings) + settings.answer_deadline;
    for (const Instant deadline = runtime::now() + timeout_;;) {
        auto unrest = unrest_in_shards();
        if (!unrest) return tl::unexpected(unrest.error());
        if (!unrest->empty() && all_closed_at_ &&
            runtime::now() > *all_closed_at_ + on_the_way_max) {
            unrest = unrest_at_exchanges(ending);
        }
        if (unrest->empty()) return {};
        if (runtime::now() >= deadline) return tl::unexpected(*unrest);
        std::this_thread::sleep_for(rest_asked_every);
    }
}

Result<> Planner::end_outdated_orders(const Revision& revision) {
    if (!revision.needs_closed_day()) return {};
    const auto after = revise(*reference_, revision);
    if (!after) return tl::unexpected(after.error());
    std::set<InstrumentId> repriced;
    for (const AwaitedPrice& each : revision.awaited) repriced.insert(each.underlying);
    std::vector<InstrumentId> ending;
    for (const InstrumentId id : reference_->ids_beyond({})) {
        const Contract& old = reference_->contract(id);
        if (old.retired != 0) continue;
        const Contract& next = after->contract(id);
        if (next.retired != 0 || next.multiplier != old.multiplier ||
            (old.is_option() && next.strike != old.strike) ||
            next.delivered_part() != old.delivered_part() || repriced.contains(old.underlying)) {
            ending.push_back(id);
        }
    }
    std::ranges::sort(ending);
    return ending.empty() ? Result<>{} : wait_for_rest(ending);
}

}  // namespace headroom::operate
