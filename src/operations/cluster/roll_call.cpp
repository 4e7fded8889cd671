#include "cluster/roll_call.h"

#include <fmt/ranges.h>

#include "cluster/setups.h"
#include "runtime/clock.h"

namespace headroom::cluster {
namespace {

template <class View>
const View* find(const std::map<NodeId, View>& views, NodeId node) {
    const auto found = views.find(node);
    return found == views.end() ? nullptr : &found->second;
}

bool lacks_records(const RollCall& call, NodeId node) {
    const auto* archiver = find(call.archivers, node);
    if (node.role == Role::archiver) return archiver == nullptr || archiver->is_whole == 0;
    const auto* keeper = find(call.keepers, node);
    return node.role == Role::keeper && (keeper == nullptr || keeper->is_copying != 0);
}

// A venue may be shut at night.
bool lacks_session(const RollCall& call, NodeId node) {
    const auto* adapter = find(call.adapters, node);
    if (adapter == nullptr) return false;
    const auto view = adapter->value_or(runtime::AdapterView{});
    return view.passes_orders == 0 && view.day_closed == 0;
}

}  // namespace

// A keeper's writes fail before the last byte is gone, and it then draws on its reserve.
std::string_view state_of(const runtime::Pong& pong, const journal::KeeperView* keeper,
                          bool is_ready) {
    constexpr std::uint64_t reserve_bytes = 64 << 20;
    if (keeper != nullptr && !keeper->loss.empty()) return "refuses";
    if (pong.disk.free_bytes < std::min(reserve_bytes, pong.disk.size_bytes / 20))
        return "disk full";
    if (keeper != nullptr && keeper->can_save == 0) return "can't save";
    if (keeper != nullptr && !keeper->awaited.empty()) return "waits";
    if (keeper != nullptr && keeper->is_copying != 0) return "not ready";
    return is_ready ? "up" : "not ready";
}

RollCall RollCall::take(runtime::Client& client, const config::ClusterFile& file,
                        const std::vector<NodeId>& nodes, Duration patience) {
    RollCall call{.pongs = ask_pongs(client, nodes, patience)};
    std::vector<NodeId> answering;
    std::map<Role, std::vector<NodeId>> by_role;
    for (const auto& [node, pong] : call.pongs) {
        answering.push_back(node);
        by_role[node.role].push_back(node);
    }
    call.links = Links::ask(client, answering, patience);
    call.keepers = client.ask_each<journal::KeeperView>(by_role[Role::keeper],
                                                        journal::KeeperQuery{}, patience);
    call.archivers = client.ask_each<archive::ArchiveView>(by_role[Role::archiver],
                                                           archive::ArchiveQuery{}, patience);
    std::vector<NodeId>& exchanges = by_role[Role::exchange];
    std::erase_if(exchanges, [&](NodeId node) {
        const auto own = file.placements.find(node_name(node));
        return own == file.placements.end() || !own->second.is_adapter();
    });
    // A standby may serve for an adapter that is silent.
    for (const NodeId standby : by_role[Role::standby]) {
        if (const NodeId first{Role::exchange, standby.index}; !call.pongs.contains(first))
            exchanges.push_back(first);
    }
    const auto views =
        client.ask_each<runtime::AdapterView>(exchanges, runtime::AdapterQuery{}, patience);
    for (const NodeId node : exchanges) {
        if (!views.contains(node) && call.pongs.contains(node)) call.adapters[node] = std::nullopt;
    }
    for (const auto& [node, view] : views)
        call.adapters[{view.is_standby != 0 ? Role::standby : Role::exchange, node.index}] = view;
    call.gateways_asked_at = runtime::now();
    call.gateways = client.ask_each<GatewayView>(by_role[Role::gateway], GatewayQuery{}, patience);
    return call;
}

std::string_view RollCall::state_of(NodeId node) const {
    if (!pongs.contains(node)) return "down";
    if (lacks_session(*this, node)) return adapters.at(node) ? "no session" : "not ready";
    const auto* gateway = find(gateways, node);
    const bool is_ready = node.role == Role::gateway ? gateway != nullptr && gateway->ready != 0
                                                     : !lacks_records(*this, node);
    return links.trouble(node).value_or(
        cluster::state_of(pongs.at(node), find(keepers, node), is_ready));
}

std::string RollCall::describe(NodeId node) const {
    if (const auto* gateway = find(gateways, node))
        return fmt::format(", {} open orders", gateway->open_orders);
    if (const auto* keeper = find(keepers, node); keeper != nullptr && !keeper->awaited.empty()) {
        return fmt::format(", counts once it hears keeper:{}, or after `headroom vouch`",
                           fmt::join(keeper->awaited, " and keeper:"));
    }
    if (lacks_records(*this, node)) {
        return node.role == Role::keeper ? ", lacks records that only other keepers may have"
                                         : ", may lack records that only the other archiver has";
    }
    if (adapters.contains(node)) {
        const auto& view = adapters.at(node);
        if (!view) return ", does not have its books";
        if (view->passes_orders == 0) return ", can pass no order to its venue; its log says why";
    }
    return links.describe(node);
}

bool RollCall::is_catching_up(NodeId node) const {
    return pongs.contains(node) && (lacks_records(*this, node) || lacks_session(*this, node));
}

}  // namespace headroom::cluster
