#include "operate/exchanges.h"

#include <thread>

#include "cluster/node_lock.h"
#include "config/files.h"
#include "config/refusals.h"
#include "ledger/books/account_book.h"
#include "operate/account.h"
#include "protocol/exchange.h"
#include "protocol/trader_cancel.h"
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
    std::vector<NodeId> left = session.exchanges();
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

enum class Left : std::uint8_t { none, unknown, some };

template <class View, class Query>
Left orders_at_exchanges(Session& session, const Query& query) {
    const std::vector<NodeId> exchanges = session.exchanges();
    const auto views = session.client().ask_each<View>(exchanges, query, cancel_patience);
    if (std::ranges::any_of(views, [](const auto& each) { return each.second.open_orders != 0; }))
        return Left::some;
    return views.size() == exchanges.size() ? Left::none : Left::unknown;
}

// The exchanges may still see what a ledger or a gateway can't.
Left unknown_unless_resting(Session& session, AccountId id) {
    return std::max(Left::unknown, orders_at_exchanges<TraderView>(
                                       session, KilledQuery{.account = without_generation(id)}));
}

Left orders_of(Session& session, AccountId id) {
    const auto details = session.details(session.shard_of(id), {id}, cancel_patience);
    if (!details) return unknown_unless_resting(session, id);
    if (!details->front().adopted.empty()) return Left::some;
    std::set<NodeId> gateways;
    bool has_lost_one = false;
    for (const HolderRow& holder : details->front().holders) {
        if (holder.state == HolderState::leased) {
            gateways.insert({Role::gateway, gateway_of(holder.incarnation)});
        } else if (holder.state != HolderState::adopted) {
            has_lost_one = true;
        }
    }
    const Activity activity = activity_of(session, id, {gateways.begin(), gateways.end()});
    if (!activity.orders.empty()) return Left::some;
    return has_lost_one || !activity.silent.empty() ? unknown_unless_resting(session, id)
                                                    : Left::none;
}

// Of all the accounts whose orders are being cancelled. A shard's figures only say which to ask.
Left orders_of_killed(Session& session) {
    for (std::uint32_t shard = 0; shard < session.shards(); ++shard) {
        const auto view = session.look({.shard = shard, .with_accounts = 1}, cancel_patience);
        if (!view) return Left::unknown;
        for (const AccountRow& row : view->message.accounts) {
            if (row.killed != raw(ledger::Halt::stop_and_cancel) || row.exposure == Money{})
                continue;
            if (const Left left = orders_of(session, row.account); left != Left::none) return left;
        }
    }
    return Left::none;
}

// An exchange that the cancels have not reached has none waiting, so the orders themselves tell.
Left orders_under(Session& session, const Command& halt) {
    if (halt.scope == Scope::account) return orders_of(session, account_in(halt));
    if (halt.scope == Scope::desk) return orders_of_killed(session);
    if (halt.scope == Scope::gateway) {
        const auto view = session.client().ask<GatewayView>({{Role::gateway, halt.target}},
                                                            GatewayQuery{}, cancel_patience);
        if (view && view->message.open_orders != 0) return Left::some;
        return std::max(view ? Left::none : Left::unknown,
                        orders_at_exchanges<TraderView>(session, KilledQuery{halt.target}));
    }
    if (halt.scope == Scope::venue) {
        const auto view = session.client().ask<venue::ExchangeView>(
            {{Role::exchange, halt.target}}, venue::ExchangeControl{}, cancel_patience);
        return !view ? Left::unknown : view->message.open_orders != 0 ? Left::some : Left::none;
    }
    if (halt.scope == Scope::trader)
        return orders_at_exchanges<TraderView>(session, TraderQuery{trader_key(halt.desk)});
    return orders_at_exchanges<venue::ExchangeView>(session, venue::ExchangeControl{});
}

// Waits for the orders to end. If that can't be seen, it gives the exchanges `time_to_hear`.
std::string who_has_not_confirmed(Session& session, const Command& halt, Duration timeout,
                                  Duration time_to_hear) {
    const Instant deadline = runtime::now() + timeout;
    for (Instant heard_by = runtime::now() + time_to_hear;;) {
        const Left left = orders_under(session, halt);
        if (left == Left::none && (halt.scope == Scope::account || halt.scope == Scope::venue))
            return {};
        const auto waiting = ask_until<venue::ExchangeView>(
            session, venue::ExchangeControl{}, cancel_patience,
            [](const auto& view) { return view.cancels_waiting == 0; });
        const Instant now = runtime::now();
        if (!waiting.empty()) {
            heard_by = now + time_to_hear;
        } else if (left == Left::none || (left == Left::unknown && now >= heard_by)) {
            return {};
        }
        if (now >= deadline) return waiting.empty() ? "an exchange" : node_name(waiting.front());
        std::this_thread::sleep_for(ask_again_after);
    }
}

}  // namespace

std::string who_has_not_cancelled(Session& session, const Command& kill) {
    constexpr Duration longer_while_all_answer = 4s;
    std::string who = who_has_not_confirmed(session, kill, cancel_patience, {});
    if (who.empty() || !cluster::check_answering(session.client(), session.exchanges())) return who;
    return who_has_not_confirmed(session, kill, longer_while_all_answer, {});
}

std::optional<NodeId> adapter_without_books(const config::ClusterFile& file) {
    for (const NodeId node : file.nodes(Role::exchange)) {
        for (const auto note : {config::refusal_file, config::unopened_file}) {
            if (config::is_present(note(file, node)).value_or(false)) return node;
        }
    }
    return std::nullopt;
}

bool are_exchanges_stopped(const config::ClusterFile& file) {
    const auto is_stopped = [&](NodeId node) {
        return cluster::was_stopped(file.lock_file(node_name(node))) &&
               config::is_present(file.disk_folder(node)).value_or(false);
    };
    return file.nodes(Role::standby).empty() &&
           std::ranges::all_of(file.nodes(Role::exchange), is_stopped);
}

Result<> wait_for_killed_orders(Session& session, const Command& revive, Duration timeout) {
    const std::string who =
        who_has_not_confirmed(session, revive, timeout, cancels_repeated_within);
    if (who.empty()) return {};
    return failure(
        "{} has not confirmed the kill's cancels, and a revive would end them; bring it back, or "
        "add --confirm",
        who);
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
