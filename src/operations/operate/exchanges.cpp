#include "operate/exchanges.h"

#include <thread>

#include "operate/account.h"
#include "protocol/exchange.h"
#include "runtime/clock.h"
#include "venue/control.h"

namespace headroom::operate {
namespace {

constexpr Duration ask_again_after = 20ms;
constexpr Duration cancel_patience = 1s;
constexpr Duration cancels_repeated_within = 2200ms;

// Gives those that have not answered as wanted by the timeout.
template <class Answer, class Query, class IsDone>
std::vector<NodeId> ask_until(Session& session, const Query& query, Duration timeout,
                              const IsDone& is_done) {
    std::vector<NodeId> left = session.file().nodes(Role::exchange);
    for (const Instant deadline = runtime::now() + timeout;;) {
        const auto answers = session.client().ask_each<Answer>(
            left, query, std::max(deadline - runtime::now(), ask_again_after));
        for (const auto& [node, answer] : answers) {
            if (is_done(answer)) std::erase(left, node);
        }
        if (left.empty() || runtime::now() >= deadline) return left;
        std::this_thread::sleep_for(ask_again_after);
    }
}

bool may_have_orders(Session& session, AccountId id) {
    const auto details =
        session.details(session.file().settings.topology.shard_of(id), {id}, cancel_patience);
    if (!details || !details->front().adopted.empty()) return true;
    std::set<NodeId> gateways;
    for (const HolderRow& holder : details->front().holders) {
        if (holder.state == HolderState::adopted) continue;
        if (holder.state != HolderState::leased) return true;
        gateways.insert({Role::gateway, gateway_of(holder.incarnation)});
    }
    const Activity activity = activity_of(session, id, {gateways.begin(), gateways.end()});
    return !activity.orders.empty() || !activity.silent.empty();
}

// A shard's figures can miss a small order, so this is no proof that there is none.
bool seems_to_have_orders(Session& session, const Command& revive) {
    constexpr Money rounding{5'000};
    if (revive.scope == Scope::gateway) {
        const auto view = session.client().ask<GatewayView>({{Role::gateway, revive.target}},
                                                            GatewayQuery{}, cancel_patience);
        return !view || view->message.open_orders != 0;
    }
    for (std::uint32_t shard = 0; shard < session.shards(); ++shard) {
        const auto view = session.look({.shard = shard, .with_accounts = 1}, cancel_patience);
        const auto has_some = [&](const AccountRow& row) {
            return row.killed != 0 && row.exposure > rounding;
        };
        if (view && std::ranges::any_of(view->message.accounts, has_some)) return true;
    }
    return false;
}

}  // namespace

std::vector<NodeId> exchanges_with_cancels_waiting(Session& session) {
    return ask_until<venue::ExchangeView>(
        session, venue::ExchangeControl{}, cancel_patience,
        [](const auto& view) { return view.cancels_waiting == 0; });
}

// An exchange that has just come back has had no cancel yet, and so has none waiting.
Result<> wait_for_killed_orders(Session& session, const Command& revive, Duration timeout) {
    const bool for_one = names_one_account(revive);
    const Instant deadline = runtime::now() + timeout;
    const bool is_doubtful = for_one || seems_to_have_orders(session, revive);
    Instant told_by = runtime::now() + (is_doubtful ? cancels_repeated_within : Duration{});
    while (!for_one || may_have_orders(session, account_in(revive))) {
        const bool are_done = exchanges_with_cancels_waiting(session).empty();
        if (!are_done) told_by = runtime::now() + cancels_repeated_within;
        if (runtime::now() >= told_by) break;
        if (runtime::now() >= deadline) {
            return failure(
                "an exchange has not confirmed the kill's cancels, and a revive would end them; "
                "bring it back, or add --confirm");
        }
        std::this_thread::sleep_for(ask_again_after);
    }
    return {};
}

Result<> wait_for_day_orders(Session& session, Duration timeout) {
    const auto left = ask_until<RestAnswer>(
        session, RestQuery{}, timeout, [](const auto& answer) { return answer.day_orders == 0; });
    if (left.empty()) return {};
    return failure(
        "{} has not confirmed that the last day's orders are cancelled, so they could still trade; "
        "bring it and every shard back, or add --confirm",
        node_name(left.front()));
}

}  // namespace headroom::operate
