#include <CLI/CLI.hpp>

#include "cli/command.h"
#include "cli/receipt.h"
#include "cli/signature.h"
#include "cluster/node_lock.h"
#include "config/node_keys.h"
#include "fix_venue/sweep.h"
#include "operate/adapters.h"
#include "runtime/ping.h"
#include "runtime/socket.h"

namespace headroom::cli {
namespace {

struct VenueArguments {
    std::string cluster;
    std::map<std::string, std::string> fields;
};

Result<int> run(VenueArguments arguments, const std::string& action) {
    const auto file = config::load(arguments.cluster);
    if (!file) return tl::unexpected(file.error());
    auto client = cluster::connect(*file);
    if (!client) return tl::unexpected(client.error());
    std::erase_if(arguments.fields, [](const auto& each) { return each.second.empty(); });
    arguments.fields["who"] = signature(*file, arguments.fields["who"]);
    const auto done = operate::ask_adapters(*file, *client, {action, arguments.fields});
    if (!done) return tl::unexpected(config::with_lack_of_rights(*file, done.error()));
    if (done->stage == operate::ChangeReport::Stage::unseconded) {
        return failure("{}", operate::unseconded_refusal);
    }
    for (const std::string& line : done->lines) fmt::print("{}\n", line);
    return done->receipt.state ? 0 : report(done->receipt);
}

// A second Logon with a reset would take the session from an adapter that runs. Any key may send a
// Ping, and its answer waits for no save. One that stalls, or refuses this key, still listens.
Result<> check_is_down(const config::ClusterFile& file, NodeId node) {
    auto client = cluster::connect(file);
    const bool is_up = cluster::LockHolder::find(file.lock_file(node_name(node))) ||
                       runtime::is_listening(file.address(node)) ||
                       (client && client->ask<runtime::Pong>({node}, runtime::Ping{}, 1s));
    if (!is_up) return {};
    return failure("{} is running; use `headroom kill --cancel`, or stop it first",
                   node_name(node));
}

Result<int> cancel_orders(VenueArguments arguments) {
    const auto file = config::load(arguments.cluster);
    if (!file) return tl::unexpected(file.error());
    if (file->settings.shadow) return failure("a shadow cluster has no order at any venue");
    const auto nodes = operate::find_adapters(*file, arguments.fields["node"]);
    if (!nodes) return tl::unexpected(nodes.error());
    if (nodes->size() > 1) return failure("say which adapter, with --node");
    const config::Path venue_file = file->placements.at(node_name(nodes->front())).venue_file;
    if (venue_file.empty()) return failure("it is a firm's own adapter, with no venue file");
    const auto sweep =
        check_is_down(*file, nodes->front())
            .and_then(
                [&] { return fix_venue::load_venue_file(file->path.parent_path() / venue_file); })
            .and_then([&](const auto& venue) {
                return fix_venue::cancel_open_orders(venue, 60s, arguments.fields["letters"]);
            });
    if (!sweep) return failure("{}; orders may still be live", sweep.error());
    for (const std::string& line : sweep->ended) fmt::print("ended       {}\n", line);
    for (const std::string& line : sweep->foreign) fmt::print("not ours    {}\n", line);
    for (const std::string& line : sweep->unclear) fmt::print("left alone  {}\n", line);
    for (const std::string& line : sweep->open) fmt::print("still open  {}\n", line);
    if (!sweep->open.empty())
        return failure("the venue has not ended {} orders", sweep->open.size());
    if (!sweep->unclear.empty()) {
        return failure(
            "{} orders were left alone; if release a579be9 placed them, repeat this with --letters",
            sweep->unclear.size());
    }
    if (!sweep->was_answered) {
        return failure(
            "the venue has listed nothing: it has no open order, or ignores the request");
    }
    fmt::print("the venue has no open order of an adapter\n");
    return 0;
}

}  // namespace

void add_venue_commands(Commands& commands) {
    const auto arguments = std::make_shared<VenueArguments>();
    auto& fields = arguments->fields;
    CLI::App& venue = commands.add("venue", "What an adapter can't settle with its venue", {});
    const auto add = [&](const std::string& name, const char* help) -> CLI::App& {
        CLI::App& command =
            commands.add(venue, name, help, [=] { return run(*arguments, "venue-" + name); });
        add_cluster_option(command, arguments->cluster);
        command.add_option("--node", fields["node"], "Such as exchange:0, if there are several");
        if (name == "list") return command;
        command.add_option("--why", fields["why"], "For the record of actions")->required();
        command.add_option("--who", fields["who"], "By default your login name");
        return command;
    };
    add("list", "Show the held reports, and the orders in doubt");
    add("end", "End an order that the venue doesn't know, and free its charge")
        .add_option("order", fields["order"], "Its ClOrdID at the venue")
        ->required();
    CLI::App& dismiss =
        add("dismiss", "Drop a held report. Book any trade in it with `correct` first");
    CLI::Option_group* which = dismiss.add_option_group("report");
    which->add_option("number", fields["number"], "As listed");
    which->add_option("--account", fields["account"], "All that name this account");
    which->require_option(1);
    CLI::App& cancel =
        commands.add(venue, "cancel-orders",
                     "Cancel every order of an adapter that can't run, by the venue's list",
                     [=] { return cancel_orders(*arguments); });
    add_cluster_option(cancel, arguments->cluster);
    cancel.add_option("--letters", fields["letters"],
                      "The six that begin the ClOrdIDs of release a579be9");
    cancel.add_option("--node", fields["node"], "Such as exchange:0, if there are several");
}

}  // namespace headroom::cli
