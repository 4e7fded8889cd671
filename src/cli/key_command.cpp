#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <csignal>

#include "cli/command.h"
#include "cluster/key_changes.h"
#include "cluster/setups.h"
#include "config/node_keys.h"
#include "config/serving.h"

namespace headroom::cli {
namespace {

struct KeyArguments {
    std::string file = default_cluster_file;
    std::vector<std::string> names;
    std::vector<std::string> off;
    std::string host;
    std::string folder;
};

void print_spread(const cluster::Spread& spread) {
    fmt::print("{} nodes have saved that\n", spread.saved_by.size());
    std::vector<std::string> names;
    std::ranges::transform(spread.unheard, std::back_inserter(names), node_name);
    if (!names.empty())
        fmt::print("these will learn of it from their peers: {}\n", fmt::join(names, ", "));
}

Result<NodeId> holder_named(const std::string& name) {
    if (const auto holder = config::parse_holder(name)) return *holder;
    return failure("'{}' is not a node such as gateway:3, nor operator:N or viewer", name);
}

bool is_known(const config::ClusterFile& file, NodeId holder) {
    return holder.role == Role::tool || std::ranges::count(cluster::all_nodes(file), holder) != 0;
}

Result<int> run_issue(const config::ClusterFile& file, const KeyArguments& arguments) {
    Result<std::vector<NodeId>> holders;
    if (!arguments.host.empty()) holders = cluster::holders_on(file, arguments.host);
    if (!holders) return tl::unexpected(holders.error());
    for (const std::string& name : arguments.names) {
        const auto holder = holder_named(name);
        if (!holder) return tl::unexpected(holder.error());
        if (!is_known(file, *holder)) return failure("{} has no {}", file.path.string(), name);
        holders->push_back(*holder);
    }
    if (holders->empty()) return failure("name a node, or give --host");
    const config::Path folder = arguments.folder.empty()
                                    ? config::keys_folder(file)
                                    : std::filesystem::absolute(arguments.folder);
    return cluster::issue_keys(file, *holders, folder).map([&] {
        for (const NodeId holder : *holders)
            fmt::print("wrote {}\n", config::key_path(folder, holder).string());
        return 0;
    });
}

Result<int> run_revoke(const config::ClusterFile& file, const KeyArguments& arguments) {
    const std::string& name = arguments.names.front();
    return holder_named(name)
        .and_then([&](NodeId holder) {
            if (!is_known(file, holder))
                fmt::print(stderr, "warning: {} has no {}\n", file.path.string(), name);
            return cluster::revoke(file, holder);
        })
        .and_then([&](const cluster::Spread& spread) -> Result<int> {
            if (spread.saved_by.empty())
                return failure(
                    "only this machine knows of the revocation, as no node has saved it");
            fmt::print("the key of {} is revoked\n", name);
            print_spread(spread);
            return 0;
        });
}

Result<int> run_change(const config::ClusterFile& file, const KeyArguments& /*arguments*/) {
    return cluster::begin_secret_change(file).map([&] {
        fmt::print("{} has a new secret, and the former one still holds\n",
                   file.secret_path().string());
        if (!file.is_on_one_machine()) {
            fmt::print("give clients {}, and each other machine its new keys\n",
                       config::authority_path(file).string());
        }
        fmt::print(
            "next: `headroom restart` on every machine, and then `headroom secret finish`\n");
        return 0;
    });
}

Result<int> run_finish(const config::ClusterFile& file, const KeyArguments& arguments) {
    return cluster::finish_secret_change(file, arguments.off)
        .map([](const cluster::Spread& spread) {
            fmt::print("the former secret is void\n");
            print_spread(spread);
            return 0;
        });
}

}  // namespace

void add_key_commands(Commands& commands) {
    const auto arguments = std::make_shared<KeyArguments>();
    const auto add = [&](CLI::App& parent, const char* name, const char* help, auto* run) {
        CLI::App& command = commands.add(parent, name, help, [=] {
            std::signal(SIGPIPE, SIG_IGN);
            return config::load(arguments->file).and_then([&](const config::ClusterFile& file) {
                return run(file, *arguments);
            });
        });
        add_cluster_option(command, arguments->file);
        return &command;
    };
    CLI::App& key = commands.add("key", "Issue or revoke the key of a node or an operator", {});
    key.require_subcommand(1);
    CLI::App* issue = add(key, "issue", "Write keys, for machines that lack the secret", run_issue);
    issue->add_option("names", arguments->names, "Such as gateway:3, operator:0 or viewer");
    issue->add_option("--host", arguments->host, "Those of all nodes on this host");
    issue->add_option("--to", arguments->folder, "A folder. Default: this machine's own keys");
    add(key, "revoke", "Shut a key's holder out at once", run_revoke)
        ->add_option("name", arguments->names, "Such as gateway:3")
        ->expected(1)
        ->required();
    CLI::App& secret = commands.add("secret", "Change the cluster's secret while it trades", {});
    secret.require_subcommand(1);
    add(secret, "change", "Make a new secret, which nodes take up as they restart", run_change);
    add(secret, "finish", "Make the former secret void, once no node uses it", run_finish)
        ->add_option("--off", arguments->off, "Nodes or roles that you know to be stopped")
        ->delimiter(',')
        ->allow_extra_args(false);
}

}  // namespace headroom::cli
