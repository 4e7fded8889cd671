#include "operate/moves.h"

#include <thread>

#include "cluster/setups.h"
#include "config/node_keys.h"
#include "protocol/moves.h"
#include "runtime/clock.h"

namespace headroom::operate {
namespace {

constexpr Duration move_poll_interval = 5ms;
constexpr Duration rest_after_refusal = 250ms;
// Both shards open all their accounts again before the next move disturbs them.
constexpr Duration rest_between_moves = 1s;

Result<> check_receiver(const Session& session, std::uint32_t receiver) {
    if (receiver < session.shards()) return {};
    return failure(
        "there is no shard {}: the cluster file has shards 0 to {}; see docs/shards.md to add one",
        receiver, session.shards() - 1);
}

// One that lacks the shard would lose the accounts' orders, fills or records.
Result<> check_all_know(Session& session, std::uint32_t receiver) {
    const config::ClusterFile& file = session.file();
    if (receiver < file.settings.topology.founding_shards()) return {};
    for (const auto& [node, setup] :
         cluster::ask_setups(session.client(), cluster::all_nodes(file))) {
        if (cluster::shards_in(setup, file) <= receiver) {
            return failure("{} was started without shard {}; restart it with the new cluster file",
                           node_name(node), receiver);
        }
    }
    return {};
}

// One try. It is never `begun`, unless the time is up.
Result<MoveReply> try_move(Session& session, MoveRequest request, Instant deadline) {
    request.attempt = session.client().loop().random() | 1;
    for (;; std::this_thread::sleep_for(move_poll_interval)) {
        const auto reply = session.client().ask<MoveReply>(
            session.file().nodes(Role::ledger), request,
            std::max<Duration>(deadline - runtime::now(), 1s),
            [&](const MoveReply& each) { return each.attempt == request.attempt; });
        if (!reply) {
            return failure("shard {} has no leader; give the command again to see what has moved",
                           request.shard);
        }
        const MoveState state = reply->message.state;
        if (state == MoveState::refused || state == MoveState::done || runtime::now() >= deadline)
            return reply->message;
    }
}

Result<> make_move(Session& session, MoveRequest& request, MoveOrder& order) {
    for (const Instant deadline = runtime::now() + order.patience;;) {
        session.repair();
        const auto reply = try_move(session, request, deadline);
        order.may_have_moved |= !reply || reply->state != MoveState::refused;
        if (!reply) return tl::unexpected(reply.error());
        if (reply->state == MoveState::done) return {};
        if (reply->state != MoveState::refused) {
            return failure("the move from shard {} waits for {}, and then ends by itself",
                           request.giver, reply->cause);
        }
        if (reply->cause == parcel_too_large && request.accounts.size() > 1) {
            request.accounts.resize(request.accounts.size() / 2);
        } else if (runtime::now() + rest_after_refusal >= deadline) {
            return failure("{}", reply->cause);
        } else {
            std::this_thread::sleep_for(rest_after_refusal);
        }
    }
}

// For the list of operators' actions. The receiver's journal has the move in any case.
void note_move(Session& session, const MoveRequest& move) {
    session.submit({.command = {.id = session.client().loop().random(),
                                .kind = CommandKind::note,
                                .scope = Scope::firm,
                                .desk = fmt::format("moved {} of shard {}'s accounts to shard {}",
                                                    move.accounts.size(), move.giver, move.shard),
                                .who = move.who,
                                .why = move.why,
                                .wall_ns = runtime::wall_ns()}},
                   2s);
}

}  // namespace

Result<MovePlan> plan_fair_share(Session& session, std::uint32_t receiver, Duration timeout) {
    const auto known = check_receiver(session, receiver)
                           .and_then([&] { return session.refresh(timeout); })
                           .and_then([&] { return session.learn_placement(timeout); });
    if (!known) return tl::unexpected(known.error());
    const std::size_t firm = session.reference()->accounts().size();
    std::vector<std::vector<AccountId>> held;
    std::vector<std::size_t> left;
    for (std::uint32_t shard = 0; shard < session.shards(); ++shard)
        left.push_back(held.emplace_back(session.placement().accounts_on(shard, firm)).size());
    for (; left[receiver] < firm / session.shards(); ++left[receiver])
        --*std::ranges::max_element(left);
    MovePlan plan{receiver};
    for (std::uint32_t shard = 0; shard < session.shards(); ++shard) {
        const std::size_t all = held[shard].size();
        const std::size_t given = all - std::min(all, left[shard]);
        for (std::size_t each = 0; each < given; ++each)
            plan.accounts.push_back(held[shard][each * all / given]);
    }
    std::ranges::sort(plan.accounts);
    return plan;
}

Result<std::size_t> move_accounts(Session& session, const MovePlan& plan, MoveOrder& order) {
    const auto ready = config::check_may_command(session.file())
                           .and_then([&] { return check_receiver(session, plan.receiver); })
                           .and_then([&] { return check_all_know(session, plan.receiver); })
                           .and_then([&] { return session.learn_placement(order.patience); });
    if (!ready) return tl::unexpected(ready.error());
    std::map<std::uint32_t, std::vector<AccountId>> by_giver;
    for (const AccountId id : plan.accounts)
        by_giver[session.placement().shard_of(id)].push_back(id);
    by_giver.erase(plan.receiver);
    std::size_t moved = 0;
    for (const auto& [giver, all] : by_giver) {
        std::size_t most = moved_accounts_max;
        for (std::span left(all); !left.empty(); left = left.subspan(most)) {
            if (moved != 0) std::this_thread::sleep_for(rest_between_moves);
            const auto some = left.first(std::min(most, left.size()));
            MoveRequest request{plan.receiver, giver,    0, {some.begin(), some.end()},
                                order.who,     order.why};
            const Instant start = runtime::now();
            if (auto made = make_move(session, request, order); !made)
                return failure("{} of {} have moved: {}", moved, plan.accounts.size(),
                               made.error());
            moved += most = request.accounts.size();
            order.report(fmt::format("moved {} from shard {} to shard {} in {} ms", most, giver,
                                     plan.receiver, (runtime::now() - start) / 1ms));
            note_move(session, request);
        }
    }
    return moved;
}

}  // namespace headroom::operate
