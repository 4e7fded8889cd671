#include "cluster/status.h"

#include <fmt/ranges.h>

#include <future>
#include <set>
#include <thread>

#include "cluster/probes.h"
#include "cluster/setups.h"
#include "config/serving.h"
#include "config/sites.h"
#include "config/terms.h"
#include "directory/directory.h"
#include "runtime/clock.h"

namespace headroom::cluster {
namespace {

constexpr Duration patience = 1s;

void add_row(Status& status, const std::string& name, const runtime::Address& address,
             std::string_view state, const std::string& detail = {}) {
    std::string row = fmt::format("{:<12} {:<21} {:<10} {}", name, address.text(), state, detail);
    row.erase(row.find_last_not_of(' ') + 1);
    status.text += row + "\n";
    status.healthy = status.healthy && state == "up";
}

// Returns the directory, if any member has a quorum.
std::optional<directory::Listing> add_etcd(Status& status, const config::ClusterFile& file) {
    std::vector<std::future<Result<directory::Listing>>> answers(file.etcd_members);
    for (std::uint32_t member = 0; member < file.etcd_members; ++member) {
        answers[member] = std::async(std::launch::async, [&file, member] {
            return directory::Directory::open(file, member).and_then(&directory::Directory::list);
        });
    }
    std::optional<directory::Listing> listing;
    for (std::uint32_t member = 0; member < file.etcd_members; ++member) {
        const auto answer = answers[member].get();
        if (answer) listing = *answer;
        add_row(status, config::etcd_name(member), file.etcd_client_address(member),
                answer ? "up" : "down", answer ? "" : "or without a quorum");
    }
    return listing;
}

std::string describe(const runtime::DiskSpace& disk) {
    if (disk.size_bytes == 0) return {};
    constexpr double gib = 1 << 30;
    return fmt::format(", {:.1f} of {:.1f} GiB free{}", static_cast<double>(disk.free_bytes) / gib,
                       static_cast<double>(disk.size_bytes) / gib, disk.is_low() ? " (LOW)" : "");
}

// A node that has just started needs a moment to hear from its peers, and to catch up.
RollCall settled_roll_call(runtime::Client& client, const config::ClusterFile& file,
                           std::vector<NodeId> nodes) {
    RollCall call = RollCall::take(client, file, nodes, patience);
    std::erase_if(nodes, [&](NodeId node) { return !call.pongs.contains(node); });
    for (auto& [node, view] : call.archivers) {
        const auto reply =
            client.ask<archive::ArchiveView>({node}, archive::ArchiveQuery{.rereads = 1}, patience);
        if (reply) view = reply->message;
    }
    const auto waits = [&](NodeId node) { return call.is_catching_up(node); };
    for (const Instant deadline = runtime::now() + 2 * patience;
         std::ranges::any_of(nodes, waits) && runtime::now() < deadline;) {
        std::this_thread::sleep_for(50ms);
        call = RollCall::take(client, file, nodes, patience);
    }
    return call;
}

// They need not be up.
void set_retired_aside(Status& status, std::uint32_t retired, const config::ClusterFile& file,
                       std::map<NodeId, runtime::Address>& addresses) {
    const bool was_healthy = status.healthy;
    for (const NodeId node : file.nodes(Role::exchange)) {
        if ((retired >> node.index & 1) == 0) continue;
        add_row(status, node_name(node), file.address(node), "retired");
        addresses.erase(node);
        addresses.erase({Role::standby, node.index});
    }
    status.healthy = was_healthy;
}

void add_venues(Status& status, const Venues& venues) {
    if (venues.named != 0) status.text += "\n";
    for (std::uint32_t index = 0; index < venues.names.size(); ++index) {
        if (venues.names[index].empty()) continue;
        status.text += fmt::format("venue {} is exchange:{}{}\n", venues.names[index], index,
                                   (venues.killed >> index & 1) != 0 ? ", and killed" : "");
    }
}

void add_weak_points(Status& status, const config::ClusterFile& file,
                     const std::vector<Incarnation>& running) {
    const auto points = config::weak_points(file, running);
    status.text += points.empty() ? "\nany one host or site may be lost\n" : "\n";
    for (const auto& [place, stops] : points) {
        status.text += fmt::format("losing {} would stop {}\n", place, fmt::join(stops, "; "));
    }
}

// Returns the gateways' incarnations, and puts the nodes that answer in `answering`.
std::vector<Incarnation> add_nodes(Status& status, runtime::Client& client,
                                   const config::ClusterFile& file,
                                   const std::map<NodeId, runtime::Address>& addresses,
                                   std::vector<NodeId>& answering) {
    std::vector<NodeId> nodes, unready;
    nodes.reserve(addresses.size());
    for (const auto& [node, address] : addresses) nodes.push_back(node);
    const RollCall call = settled_roll_call(client, file, nodes);
    for (const auto& [node, view] : call.gateways) {
        if (view.ready == 0) unready.push_back(node);
    }
    const auto prices = client.ask_each<PriceView>(unready, PriceQuery{}, patience);
    for (const auto& [node, address] : addresses) {
        const auto pong = call.pongs.find(node);
        if (pong == call.pongs.end()) {
            const std::string refusal = client.loop().refusal(node);
            add_row(status, node_name(node), address, refusal.empty() ? "down" : "refuses",
                    refusal);
            continue;
        }
        answering.push_back(node);
        std::string detail =
            fmt::format("pid {}, for {} s", pong->second.pid, pong->second.uptime / 1s);
        detail += describe(pong->second.disk) + call.describe(node);
        if (prices.contains(node)) detail += trouble_with(prices.at(node));
        add_row(status, node_name(node), address, call.state_of(node), detail);
    }
    for (const auto& [node, keeper] : call.keepers) {
        if (keeper.loss.empty()) continue;
        status.text += fmt::format("\n{}: {}\n", node_name(node), keeper.loss);
        break;
    }
    std::vector<Incarnation> running;
    for (const auto& [node, view] : call.gateways) {
        if (view.incarnation != Incarnation{}) running.push_back(view.incarnation);
    }
    return running;
}

// A change that is under way is no fault.
void add_pending_changes(Status& status, const Setups& setups, const config::ClusterFile& file,
                         const runtime::LoopOptions& inspector) {
    std::map<std::string, std::vector<std::string>> nodes;
    for (const auto& [node, setup] : setups)
        nodes[pending_changes(setup, inspector, config::reported_terms(file, node))].push_back(
            node_name(node));
    nodes.erase("");
    if (!nodes.empty()) status.text += "\n";
    for (const auto& [changes, names] : nodes)
        status.text += fmt::format("to be restarted: {} ({})\n", fmt::join(names, ", "), changes);
}

// Beside a keeper or a ledger, a gateway could read that one's key and disk anyway.
void add_exposed_secrets(Status& status, const Setups& setups, const config::ClusterFile& file) {
    std::set<std::string> central;
    for (const Role role : {Role::keeper, Role::ledger}) {
        for (const NodeId node : file.nodes(role)) central.insert(file.address(node).host);
    }
    std::vector<std::string> names;
    for (const auto& [node, setup] : setups) {
        const runtime::Terms terms(setup.terms.begin(), setup.terms.end());
        if (terms.contains(config::has_secret_term) && !central.contains(file.address(node).host))
            names.push_back(node_name(node));
    }
    if (names.empty()) return;
    status.text += fmt::format(
        "\nthe cluster's secret is on the machine of {}: give that its own "
        "keys with `headroom key issue`, and delete the secret there\n",
        fmt::join(names, ", "));
}

void add_shards(Status& status, runtime::Client& client, const config::ClusterFile& file) {
    constexpr std::string_view row = "{:<6} {:<10} {:<11} {:>6} {:>10} {:>10} {:>9}\n";
    status.text +=
        "\n" + fmt::format(row, "SHARD", "LEADER", "STATE", "EPOCH", "RUNS", "FILLS", "DEFICITS");
    for (std::uint32_t shard = 0; shard < file.settings.topology.shards; ++shard) {
        const auto reply = ask_shard(client, file, {shard}, patience / 2);
        status.healthy = status.healthy && reply && reply->message.opened;
        if (!reply) {
            status.text += fmt::format("{:<6} none\n", shard);
            continue;
        }
        const ShardView& view = reply->message;
        const char* state = !view.opened ? "opening" : view.day_closed ? "day closed" : "open";
        status.text += fmt::format(row, shard, node_name(reply->from), state, view.epoch, view.runs,
                                   view.fills, view.accounts_in_deficit);
    }
}

std::string describe(const directory::Listing& listing, std::uint32_t shards) {
    std::string text = fmt::format("{} nodes registered; shard leaders", listing.entries.size());
    for (std::uint32_t shard = 0; shard < shards; ++shard) {
        const auto leader = listing.leader(shard);
        text += " " + (leader ? node_name(*leader) : "?");
    }
    return text;
}

}  // namespace

Result<Status> status(const config::ClusterFile& file) {
    auto options = config::inspector_options(file);
    if (!options) return tl::unexpected(options.error());
    Status status{fmt::format("{:<12} {:<21} STATE\n", "NODE", "ADDRESS"), true};
    if (!expects_spare_feed(file)) options->addresses.erase(spare_feed);
    const auto listing = add_etcd(status, file);
    if (listing) {
        for (const auto& [node, entry] : listing->entries) options->addresses[node] = entry.address;
    }
    auto client = runtime::Client::open(*options);
    if (!client) return tl::unexpected(client.error());
    const auto home = ask_shard(*client, file, {.brief = 1}, patience / 2);
    if (home) set_retired_aside(status, home->message.retired_exchanges, file, options->addresses);
    std::vector<NodeId> answering;
    const auto running = add_nodes(status, *client, file, options->addresses, answering);
    add_shards(status, *client, file);
    if (home) add_venues(status, home->message.venues);
    const Setups setups = ask_setups(*client, answering);
    add_pending_changes(status, setups, file, *options);
    add_exposed_secrets(status, setups, file);
    if (const auto fed = file.feeds == 0 ? check_own_feed(*client, file) : Result<>{}; !fed) {
        status.text += fmt::format("\nprices: {}\n", fed.error());
        status.healthy = false;
    }
    add_weak_points(status, file, running);
    if (file.etcd_members != 0) {
        status.text += fmt::format("\ndirectory: {}\n",
                                   listing ? describe(*listing, file.settings.topology.shards)
                                           : "unavailable, which does not stop trading");
    }
    return status;
}

std::string entrances(const config::ClusterFile& file) {
    constexpr std::uint32_t listed_max = 4;
    const std::uint32_t gateways = file.count(Role::gateway);
    std::string text;
    if (file.settings.shadow)
        text += "SHADOW     it judges copies of orders, and neither sends nor stops any\n";
    for (std::uint32_t gateway = 0; gateway < std::min(gateways, listed_max); ++gateway) {
        text += fmt::format("gateway:{}  binary {}  FIX {}\n", gateway,
                            file.binary_address(gateway).text(), file.fix_address(gateway).text());
    }
    if (gateways > listed_max) text += fmt::format("and {} more gateways\n", gateways - listed_max);
    if (file.consoles != 0) text += fmt::format("console    {}\n", config::console_url(file));
    return text;
}

}  // namespace headroom::cluster
