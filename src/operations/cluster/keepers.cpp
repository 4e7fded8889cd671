#include "cluster/keepers.h"

#include <fmt/ranges.h>

#include <set>
#include <thread>

#include "archive/archiver.h"
#include "cluster/probes.h"
#include "journal/holes.h"
#include "journal/messages.h"
#include "runtime/clock.h"

namespace headroom::cluster {
namespace {

using journal::KeeperQuery;
using journal::KeeperView;
using Views = std::map<NodeId, KeeperView>;

constexpr Duration look_timeout = 500ms;
// A node that has just been stopped counts as present for a second.
constexpr Duration consent_patience = 5s;

Result<> first_refusal(const Views& views) {
    for (const auto& [keeper, view] : views) {
        if (!view.loss.empty())
            return failure("{} refuses to count: {}", node_name(keeper), view.loss);
    }
    return {};
}

// The copy of each shard's journal that ends last.
Result<std::vector<journal::CopyState>> best_copies(runtime::Client& client,
                                                    const Topology& topology) {
    std::vector<journal::CopyState> best(topology.shards);
    for (std::uint32_t shard = 0; shard < topology.shards; ++shard) {
        const journal::Canvass look{shard, journal::journal_of_shard(shard)};
        const journal::Placement placement(topology, look.journal);
        for (std::size_t copy = 0; copy < placement.copies(); ++copy) {
            const auto vote = client.ask<journal::Vote>(
                {placement.keeper(copy)}, look, consent_patience,
                [&](const journal::Vote& each) { return each.client == shard; });
            if (!vote) return failure("{} no longer answers", node_name(placement.keeper(copy)));
            if (vote->message.state.lineage.end() > best[shard].lineage.end())
                best[shard] = vote->message.state;
        }
    }
    return best;
}

// One that stayed with the lost history would stop the keepers again, or mix the two.
Result<> rewind_archivers(runtime::Client& client, const config::ClusterFile& file,
                          const std::vector<journal::CopyState>& copies) {
    const std::vector<NodeId> archivers = file.nodes(Role::archiver);
    if (archivers.empty()) return {};
    for (const std::uint8_t is_decided : {0, 1}) {
        const auto answers = client.ask_each<archive::Rewound>(
            archivers, archive::Rewind{copies, is_decided}, consent_patience);
        for (const NodeId each : archivers) {
            if (!answers.contains(each))
                return failure("{} does not answer; start every archiver first", node_name(each));
        }
        for (std::uint32_t shard = 0; shard < copies.size(); ++shard) {
            const auto suffices = [&](const auto& each) {
                return each.second.suffices.at(shard) != 0;
            };
            if (std::ranges::any_of(answers, suffices)) continue;
            return failure(
                "the books of shard {} can't be rebuilt from what is left, as no archiver has its "
                "old records; put those packs back, or restore a backup",
                shard);
        }
    }
    return {};
}

struct Checkpoints {
    std::vector<journal::Index> fitting;  // Each shard's newest that is within the keepers' copy.
    std::set<std::string> ledgers_beyond;
};

Result<Checkpoints> find_checkpoints(runtime::Client& client, const config::ClusterFile& file,
                                     const std::vector<journal::CopyState>& copies) {
    const Topology& topology = file.settings.topology;
    Checkpoints found{std::vector<journal::Index>(topology.shards)};
    for (std::uint32_t shard = 0; shard < topology.shards; ++shard) {
        std::vector<NodeId> nodes = file.replicas(shard);
        std::ranges::copy(file.nodes(Role::archiver), std::back_inserter(nodes));
        for (const NodeId node : nodes) {
            const auto part = client.ask<journal::CheckpointPart>(
                {node}, journal::CheckpointQuery{shard, shard}, consent_patience,
                [&](const auto& each) { return each.client == shard; });
            if (!part)
                return failure("{} does not answer; start every {} first", node_name(node),
                               node.role == Role::ledger ? "ledger" : "archiver");
            if (part->message.index <= copies[shard].lineage.last) {
                found.fitting[shard] = std::max(found.fitting[shard], part->message.index);
            } else if (node.role == Role::ledger) {
                found.ledgers_beyond.insert(node_name(node));
            }
        }
    }
    return found;
}

// An emptied ledger may have taken one of the lost history from an archiver.
Result<> check_ledgers(const Checkpoints& checkpoints) {
    if (checkpoints.ledgers_beyond.empty()) return {};
    return failure(
        "stop {} and move aside the data, which is newer than the keepers', then start "
        "them and run this again",
        fmt::join(checkpoints.ledgers_beyond, ", "));
}

// Leaves in the query those of its entries that the node lacks.
Result<> narrow(runtime::Client& client, NodeId node, journal::HolesQuery& query) {
    query.id = client.loop().random();
    const auto holes = client.ask<journal::Holes>(
        {node}, query, consent_patience, [&](const auto& each) { return each.id == query.id; });
    if (!holes) return failure("{} no longer answers", node_name(node));
    query.among = holes->message.lacking;
    return {};
}

// The keeper that has outlived the others may itself have been copying from them.
Result<journal::HolesQuery> find_holes(runtime::Client& client, const config::ClusterFile& file,
                                       NodeId keeper) {
    journal::HolesQuery query;
    Result<> asked = narrow(client, keeper, query);
    for (const Role role : {Role::keeper, Role::archiver}) {
        for (const NodeId holder : file.nodes(role)) {
            if (asked && !query.among.empty()) asked = narrow(client, holder, query);
        }
    }
    return asked.map([&] { return query; });
}

Result<> check_holes(runtime::Client& client, const config::ClusterFile& file,
                     std::span<const journal::Index> checkpoints) {
    for (const NodeId keeper : file.nodes(Role::keeper)) {
        auto bridged = find_holes(client, file, keeper).and_then([&](const auto& holes) {
            return journal::check_bridged(holes.among, checkpoints);
        });
        if (!bridged) return bridged;
    }
    return {};
}

Result<> give_up_holes(runtime::Client& client, const config::ClusterFile& file) {
    for (const NodeId keeper : file.nodes(Role::keeper)) {
        auto query = find_holes(client, file, keeper);
        if (!query) return tl::unexpected(query.error());
        query->gives_up = 1;
        for (const Instant deadline = runtime::now() + 60s; !query->among.empty();) {
            if (runtime::now() >= deadline)
                return failure("{} has yet to mark what is lost; try again", node_name(keeper));
            if (auto asked = narrow(client, keeper, *query); !asked) return asked;
        }
    }
    return {};
}

// Nothing is changed unless the books can be rebuilt.
Result<> prepare_witnesses(runtime::Client& client, const config::ClusterFile& file) {
    return check_answering(client, file.nodes(Role::ledger))
        .map_error([](const std::string& cause) {
            return cause + "; start every ledger first, as it may hold what is lost";
        })
        .and_then([&] { return best_copies(client, file.settings.topology); })
        .and_then([&](const auto& copies) {
            return find_checkpoints(client, file, copies)
                .and_then(
                    [&](const auto& newest) { return check_holes(client, file, newest.fitting); })
                .and_then([&] { return rewind_archivers(client, file, copies); })
                .and_then([&] { return find_checkpoints(client, file, copies); })
                .and_then([&](const auto& newest) { return check_ledgers(newest); });
        })
        .and_then([&] { return give_up_holes(client, file); });
}

}  // namespace

Views ask_keepers(runtime::Client& client, const config::ClusterFile& file) {
    return client.ask_each<KeeperView>(file.nodes(Role::keeper), KeeperQuery{}, look_timeout);
}

Result<> check_no_loss(runtime::Client& client, const config::ClusterFile& file) {
    return first_refusal(ask_keepers(client, file));
}

Result<bool> accept_loss(const config::ClusterFile& file) {
    auto client = connect(file);
    if (!client) return tl::unexpected(client.error());
    const std::vector<NodeId> keepers = file.nodes(Role::keeper);
    bool has_refused = false;
    for (const Instant deadline = runtime::now() + 2 * consent_patience;;) {
        Views views = ask_keepers(*client, file);
        // One that is away may have all that seems to be lost.
        const auto unsure =
            std::ranges::find_if(keepers, [&](NodeId each) { return !views.contains(each); });
        if (unsure != keepers.end()) {
            return failure("{} does not answer; start every keeper first", node_name(*unsure));
        }
        Result<> outcome = first_refusal(views);
        const auto count = [&](std::uint8_t KeeperView::*flag) {
            return std::ranges::count_if(views,
                                         [&](const auto& at) { return at.second.*flag != 0; });
        };
        const bool is_sure = count(&KeeperView::is_sure) == std::ssize(views);
        if (outcome && is_sure) return has_refused;
        if (!outcome && (is_sure || has_refused) && count(&KeeperView::is_opposed) == 0) {
            // Only once, as a keeper that has consented may soon hold a new history.
            if (!std::exchange(has_refused, true)) {
                if (auto ready = prepare_witnesses(*client, file); !ready)
                    return tl::unexpected(ready.error());
            }
            client->ask_each<KeeperView>(keepers, KeeperQuery{.accepts_loss = 1}, look_timeout);
        }
        if (runtime::now() >= deadline) {
            return failure(
                "{}", outcome ? "the keepers have not all heard from each other" : outcome.error());
        }
        std::this_thread::sleep_for(200ms);
    }
}

// One that has just started needs a moment to read its disk and to hear those that are up.
Result<bool> vouch_for(runtime::Client& client, NodeId keeper) {
    const auto before = client.ask<KeeperView>({keeper}, KeeperQuery{}, consent_patience);
    if (!before) return failure("{} does not answer; start it first", node_name(keeper));
    if (before->message.awaited.empty()) return false;
    const auto is_decided = [](const KeeperView& view) {
        return view.awaited.empty() || !view.objection.empty();
    };
    for (const Instant deadline = runtime::now() + consent_patience;;) {
        const auto reply =
            client.ask<KeeperView>({keeper}, KeeperQuery{.vouches = 1}, look_timeout, is_decided);
        if (reply && reply->message.awaited.empty()) return true;
        if (runtime::now() >= deadline) {
            return failure("{} still waits, as {}", node_name(keeper),
                           reply ? reply->message.objection : "it no longer answers");
        }
        std::this_thread::sleep_for(20ms);
    }
}

}  // namespace headroom::cluster
