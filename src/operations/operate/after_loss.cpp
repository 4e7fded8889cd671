#include "operate/after_loss.h"

#include <thread>

#include "operate/lost_names.h"
#include "operate/request.h"
#include "protocol/arrears.h"
#include "runtime/clock.h"

namespace headroom::operate {
namespace {

constexpr Duration level_patience = 20s;
constexpr Duration answer_patience = 1s;

Result<> check_exchange(Session& session, NodeId exchange, const runtime::Reply<ShardView>& leader,
                        std::set<Incarnation>& forgotten) {
    const ShardView& shard = leader.message;
    const auto reply = session.client().ask<Arrears>(
        {exchange}, ArrearsQuery{shard.shard}, answer_patience,
        [&](const Arrears& each) { return each.shard == shard.shard; });
    if (!reply) return failure("{} does not answer, so its fills may lack", node_name(exchange));
    Result<> outcome;
    if (reply->message.is_level == 0)
        outcome = failure("shard {} may lack fills of {}", shard.shard, node_name(exchange));
    for (const Incarnation login : reply->message.logins) {
        if (std::ranges::count(shard.holders, login, &HolderRow::incarnation) == 0)
            forgotten.insert(login);
        if (!forgotten.contains(login)) continue;
        outcome =
            failure("shard {} may have forgotten orders at {}, which `kill firm --cancel` ends",
                    shard.shard, node_name(exchange));
    }
    if (!outcome) session.client().loop().send(leader.from, reply->message);
    return outcome;
}

// True if the firm is killed on some shard.
Result<bool> check_shards(Session& session, std::set<Incarnation>& forgotten) {
    Result<> outcome = session.reunite();
    bool is_killed = false;
    for (std::uint32_t shard = 0; shard < session.shards(); ++shard) {
        auto view = session.look({.shard = shard}, answer_patience);
        for (const NodeId exchange : view ? session.exchanges() : std::vector<NodeId>{}) {
            if (auto level = check_exchange(session, exchange, *view, forgotten); !level)
                outcome = level;
        }
        // It has killed the firm by itself if an exchange no longer had all that it lacked.
        if (view) view = session.look({.shard = shard}, answer_patience);
        if (!view) outcome = failure("shard {} has no leader, so its books may lack fills", shard);
        is_killed |=
            view && std::ranges::count(view->message.halts, Scope::firm, &HaltRow::scope) != 0;
    }
    return outcome.map([&] { return is_killed; });
}

}  // namespace

Result<std::string> stop_unless_level(const config::ClusterFile& file) {
    constexpr std::string_view remedy =
        "compare `export positions` with the clearer's files, `correct` the books, and then "
        "`revive firm`";
    auto session = Session::open_without_reference(file);
    if (!session) return tl::unexpected(session.error());
    const Instant deadline = runtime::now() + level_patience;
    std::set<Incarnation> forgotten;
    Result<bool> is_killed = check_shards(*session, forgotten);
    for (; !is_killed && runtime::now() < deadline; is_killed = check_shards(*session, forgotten))
        std::this_thread::sleep_for(100ms);
    const Result<> has_names = check_no_lost_names(*session);
    if (!has_names) is_killed = tl::unexpected(has_names.error());
    if (is_killed)
        return *is_killed ? fmt::format("the firm is killed, and `actions` says why: {}", remedy)
                          : "";
    const std::string& doubt = is_killed.error();
    const Request kill{"kill", {{"scope", "firm"}, {"who", loss_killer}, {"why", doubt}}};
    const auto receipt = perform(*session, kill, ledger_patience);
    const bool is_taken =
        receipt && (receipt->state.value_or(CommandState::rejected) != CommandState::rejected ||
                    receipt->shards_keeping.size() == session->shards());
    if (!is_taken) {
        return failure("the keepers go on, but {}; run `kill firm` before any gateway starts, {}",
                       doubt, remedy);
    }
    if (!has_names) {
        return failure(
            "the keepers go on, but the firm is killed, as {}. Restore a backup, or repeat exactly "
            "those, in their first order, before `revive firm`",
            doubt);
    }
    return fmt::format("the firm is killed, as {}: {}", doubt, remedy);
}

}  // namespace headroom::operate
