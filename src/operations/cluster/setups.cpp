#include "cluster/setups.h"

#include <fmt/format.h>

#include "base/parse.h"
#include "runtime/adapter_view.h"
#include "runtime/socket.h"

namespace headroom::cluster {
namespace {

template <class Answer>
void look_behind_standbys(runtime::Client& client, const Setups& setups, Duration patience,
                          Answer runtime::AdapterView::*firsts, std::map<NodeId, Answer>& answers) {
    std::vector<NodeId> hidden;
    for (const auto& [node, setup] : setups) {
        if (node.role == Role::exchange && setup.key.holder.role == Role::standby)
            hidden.push_back(node);
    }
    for (const NodeId node : hidden) answers.erase(node);
    for (const auto& [node, view] :
         client.ask_each<runtime::AdapterView>(hidden, runtime::AdapterQuery{}, patience)) {
        if (view.hears_first != 0) answers[node] = view.*firsts;
    }
}

}  // namespace

std::vector<NodeId> all_nodes(const config::ClusterFile& file) {
    std::vector<NodeId> nodes;
    for (const std::string& name : file.process_names()) {
        if (const auto node = runtime::parse_node(name)) nodes.push_back(*node);
    }
    if (file.feeds == 0) nodes.insert(nodes.end(), {{Role::feed, 0}, {Role::feed, 1}});
    return nodes;
}

bool expects_spare_feed(const config::ClusterFile& file) {
    if (file.feeds != 0) return file.feeds > spare_feed.index;
    return file.placements.contains(node_name(spare_feed)) ||
           runtime::is_listening(file.address(spare_feed));
}

std::map<NodeId, runtime::Pong> ask_pongs(runtime::Client& client, const std::vector<NodeId>& nodes,
                                          Duration patience) {
    auto pongs = client.ask_each<runtime::Pong>(nodes, runtime::Ping{}, patience);
    std::vector<NodeId> exchanges = nodes;
    std::erase_if(exchanges, [&](NodeId node) {
        return node.role != Role::exchange || !pongs.contains(node);
    });
    const Setups setups =
        client.ask_each<runtime::SetupView>(exchanges, runtime::SetupQuery{}, patience);
    for (const NodeId node : exchanges) {
        if (!setups.contains(node)) pongs.erase(node);
    }
    look_behind_standbys(client, setups, patience, &runtime::AdapterView::firsts_pong, pongs);
    return pongs;
}

Setups ask_setups(runtime::Client& client, const std::vector<NodeId>& nodes) {
    Setups setups = client.ask_each<runtime::SetupView>(nodes, runtime::SetupQuery{}, 1s);
    look_behind_standbys(client, setups, 1s, &runtime::AdapterView::firsts_setup, setups);
    return setups;
}

std::string pending_changes(const runtime::SetupView& setup, const runtime::LoopOptions& inspector,
                            const runtime::Terms& reported) {
    runtime::Terms here = inspector.terms;
    here.insert(reported.begin(), reported.end());
    runtime::Terms there(setup.terms.begin(), setup.terms.end());
    here["the protocol"] = runtime::Versions::for_rehearsal(inspector.next_protocol).text();
    there["the protocol"] = setup.versions.text();
    if (!runtime::own_release.empty()) here["the release"] = runtime::own_release;
    if (!setup.release.empty()) there["the release"] = setup.release;
    if (const runtime::KeyCertificate& own = inspector.key->certificate;
        setup.key.authority != own.authority) {
        const bool is_behind = setup.key.authority == own.former_authority;
        (is_behind ? there : here)["the secret"] = "the former one";
        (is_behind ? here : there)["the secret"] = "the new one";
    }
    return runtime::differences(here, there);
}

std::uint32_t shards_in(const runtime::SetupView& setup, const config::ClusterFile& file) {
    for (const auto& [name, value] : setup.terms) {
        if (name == "[topology] shards") return parse_number<std::uint32_t>(value).value_or(0);
    }
    return file.settings.topology.shards;  // It has no use for the number.
}

std::vector<NodeId> possible_leaders(const config::ClusterFile& file, const Setups& ledgers,
                                     std::uint32_t shard) {
    std::vector<NodeId> nodes = file.replicas(shard);
    for (const auto& [node, setup] : ledgers) {
        Topology theirs = file.settings.topology;
        for (const auto& [name, value] : setup.terms) {
            if (name == "ledgers") theirs.ledgers = parse_number<std::uint32_t>(value).value_or(0);
        }
        if (node.index < theirs.ledgers && theirs.rank_of(shard, node.index) &&
            std::ranges::count(nodes, node) == 0) {
            nodes.push_back(node);
        }
    }
    return nodes;
}

}  // namespace headroom::cluster
