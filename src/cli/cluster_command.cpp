#include <CLI/CLI.hpp>
#include <csignal>

#include "cli/command.h"
#include "cluster/keepers.h"
#include "cluster/lifecycle.h"
#include "cluster/probes.h"
#include "cluster/sample.h"
#include "cluster/status.h"
#include "config/files.h"
#include "config/founding.h"
#include "config/node_keys.h"
#include "csv/reference_files.h"
#include "node/run.h"
#include "operate/after_loss.h"
#include "operate/session.h"
#include "runtime/clock.h"

namespace headroom::cli {
namespace {

struct ClusterArguments {
    std::string file;
    std::string node;
    std::string restart_command;
    cluster::Selection selection;
    int timeout_s = 120;

    [[nodiscard]] config::Path path() const { return file.empty() ? default_cluster_file : file; }
};

Result<> create_if_missing(const config::Path& path) {
    const auto present = config::is_present(path);
    if (!present || *present) return present.map([](bool) {});
    return cluster::write_sample_cluster(path).map([&] {
        fmt::print("wrote {}; the firm's data is in {}\n", path.string(),
                   (path.parent_path() / config::ClusterFile{}.reference_folder).string());
        std::fflush(stdout);
    });
}

Result<int> run_init(const ClusterArguments& arguments) {
    const auto file = create_if_missing(arguments.path()).and_then([&] {
        return config::load(arguments.path());
    });
    if (!file) return tl::unexpected(file.error());
    if (config::own_key_file(*file).value_or(std::nullopt)) {
        fmt::print("this machine's keys are in {}\n", config::keys_folder(*file).string());
        return 0;
    }
    return config::create_private_folder(file->data_folder)
        .and_then([&] { return config::create_private_folder(file->secrets_folder()); })
        .and_then([&] { return config::create_cluster_secret(*file); })
        .map([&] {
            fmt::print("the cluster's secret is in {}\n", file->secret_path().string());
            if (!file->is_on_one_machine())
                fmt::print("keep it here; `headroom key issue` makes other machines' keys\n");
            return 0;
        });
}

Result<int> print_firm(const config::ClusterFile& file) {
    auto loaded = config::was_founded_strictly(file)
                      ? config::founding_reference(file)
                      : csv::load_new_reference(file.reference_folder);
    if (!loaded) {
        fmt::print(stderr,
                   "warning: the books rest on files that a new cluster would refuse. Leave the "
                   "files as they are, and check the accounts that this affects: {}\n",
                   loaded.error());
        loaded = config::founding_reference(file);
    }
    return loaded.map([&](const Reference& firm) {
        std::size_t positions = 0;
        for (const Account& account : firm.accounts()) positions += account.positions.size();
        fmt::print("logins     {}\n", file.clients_path().string());
        fmt::print("firm       founded with {} accounts, {} instruments and {} positions\n",
                   firm.accounts().size(), firm.instruments().size(), positions);
        return 0;
    });
}

void warn_of_missing_feed(const config::ClusterFile& file) {
    if (file.feeds != 0) return;
    const auto fed = cluster::connect(file).and_then(
        [&](runtime::Client client) { return cluster::check_own_feed(client, file); });
    if (!fed) fmt::print(stderr, "warning: {}\n", fed.error());
}

// A file that was named but is missing is more likely a typing mistake than a wish for a sample.
Result<int> run_up(const ClusterArguments& arguments) {
    std::signal(SIGPIPE, SIG_IGN);
    const Result<> exists =
        arguments.file.empty() ? create_if_missing(default_cluster_file) : Result<>{};
    auto file = exists.and_then([&] { return config::load(arguments.path()); });
    if (!file) return tl::unexpected(file.error());
    // A console does this by itself, and gateways are usually ready sooner.
    std::optional<Instant> repair_at;
    const auto repair = [&] {
        if (!repair_at) repair_at = runtime::now() + 2s;
        if (runtime::now() < repair_at) return;
        repair_at.reset();
        if (auto session = operate::Session::open_without_reference(*file)) session->repair();
    };
    return cluster::up(*file, arguments.selection, arguments.timeout_s * 1s, repair)
        .and_then([&](std::size_t count) {
            fmt::print("up: started {} processes; data and logs are in {}\n{}", count,
                       file->data_folder.string(), cluster::entrances(*file));
            warn_of_missing_feed(*file);
            return print_firm(*file);
        });
}

// A slip in the file must not keep its nodes running: their locks are in the data folder.
Result<config::ClusterFile> load_to_stop(const ClusterArguments& arguments) {
    auto file = config::load(arguments.path());
    if (file || config::is_present(arguments.path()) != true) return file;
    if (!arguments.selection.host.empty()) {
        return failure("{}; nothing was stopped: mend that, or leave out --host", file.error());
    }
    auto found = config::load_data_folder(arguments.path());
    if (!found) return failure("{}; nothing was stopped, as {}", file.error(), found.error());
    fmt::print(stderr, "warning: {}\n", file.error());
    return found;
}

Result<int> run_down(const ClusterArguments& arguments) {
    return load_to_stop(arguments)
        .and_then([&](const auto& file) { return cluster::down(file, arguments.selection); })
        .map([](std::size_t count) {
            fmt::print("down: stopped {} processes\n", count);
            return 0;
        });
}

Result<int> run_restart(const ClusterArguments& arguments) {
    std::signal(SIGPIPE, SIG_IGN);
    auto file = config::load(arguments.path());
    if (!file) return tl::unexpected(file.error());
    return cluster::restart(*file, arguments.selection, arguments.restart_command,
                            arguments.timeout_s * 1s)
        .map([](std::size_t count) {
            fmt::print("restart: restarted {} processes\n", count);
            return 0;
        });
}

Result<int> run_status(const ClusterArguments& arguments) {
    std::signal(SIGPIPE, SIG_IGN);
    return config::load(arguments.path()).and_then([](const config::ClusterFile& file) {
        return cluster::status(file).map([&](const cluster::Status& status) {
            fmt::print("{}\n{}", status.text, cluster::entrances(file));
            return status.healthy ? 0 : 3;
        });
    });
}

Result<int> run_accept_loss(const ClusterArguments& arguments) {
    std::signal(SIGPIPE, SIG_IGN);
    const auto file = config::load(arguments.path());
    const auto was_needed = file.and_then(cluster::accept_loss);
    if (!was_needed) return tl::unexpected(was_needed.error());
    if (!*was_needed) {
        fmt::print("no keeper has found a loss; nothing was changed\n");
        return 0;
    }
    return operate::stop_unless_level(*file).map([](const std::string& to_do) {
        fmt::print(
            "the keepers go on with what they have left; check the books, and repeat the commands "
            "that `headroom actions` lacks\n");
        if (!to_do.empty()) fmt::print("{}\n", to_do);
        return 0;
    });
}

Result<int> run_vouch(const ClusterArguments& arguments) {
    std::signal(SIGPIPE, SIG_IGN);
    const auto file = config::load(arguments.path());
    if (!file) return tl::unexpected(file.error());
    const auto keeper = runtime::parse_node(arguments.node);
    if (!keeper || keeper->role != Role::keeper || keeper->index >= file->count(Role::keeper))
        return failure("{} has no keeper named '{}'", file->path.string(), arguments.node);
    return cluster::connect(*file)
        .and_then([&](runtime::Client client) { return cluster::vouch_for(client, *keeper); })
        .map([&](bool was_needed) {
            fmt::print("{} {}\n", arguments.node,
                       was_needed ? "counts without the keepers that are silent"
                                  : "waits for no other keeper; nothing was changed");
            return 0;
        });
}

Result<int> run_node(const ClusterArguments& arguments) {
    return config::load(arguments.path())
        .and_then([&](const auto& file) { return node::run(file, arguments.node); })
        .map([] { return 0; });
}

}  // namespace

void add_cluster_commands(Commands& commands) {
    const auto arguments = std::make_shared<ClusterArguments>();
    const auto add = [&](const char* name, const char* help, auto* run) {
        return &commands.add(name, help, [=] { return run(*arguments); });
    };
    CLI::App* up = add("up", "Start a cluster, or its nodes that are not running", run_up);
    CLI::App* status =
        add("status", "Show the nodes and shards; exit with 3 if any is unwell", run_status);
    CLI::App* down =
        add("down", "Stop a cluster's nodes on this machine, keeping their data", run_down);
    CLI::App* restart =
        add("restart", "Restart this machine's nodes one at a time, while the cluster trades",
            run_restart);
    CLI::App* init =
        add("init", "Write a cluster file and a secret, where they are missing", run_init);
    CLI::App* accept =
        add("accept-loss", "Go on without the records that two or more keepers have lost",
            run_accept_loss);
    CLI::App* vouch = add(
        "vouch", "Say that a restarted keeper's disk is intact, so that it waits for no lost peer",
        run_vouch);
    CLI::App* node = add("node", "Run one node in the foreground", run_node);

    vouch->add_option("keeper", arguments->node, "Such as keeper:1")->required();
    node->add_option("name", arguments->node, "Such as ledger:0")->required();
    up->add_option("--timeout", arguments->timeout_s, "Seconds to wait until it is ready")
        ->check(CLI::Range(1, 86'400))
        ->capture_default_str();
    restart->add_option("--timeout", arguments->timeout_s, "Seconds to wait for each node")
        ->check(CLI::Range(1, 86'400))
        ->capture_default_str();
    restart->add_option("--with", arguments->restart_command,
                        "A shell command that restarts the node whose name replaces {}");
    for (CLI::App* command : {up, status, down, restart, init, accept, vouch, node}) {
        command->add_option("file", arguments->file, "The cluster file")
            ->default_str(default_cluster_file);
    }
    cluster::Selection& selection = arguments->selection;
    for (CLI::App* command : {up, down, restart}) {
        command->add_option("--host", selection.host, "Only the nodes on this host");
        command
            ->add_option("--only", selection.only,
                         "Only these nodes or roles, such as keeper:3,risk")
            ->delimiter(',')
            ->allow_extra_args(false);
        command->add_option("--except", selection.except, "Not these nodes or roles")
            ->delimiter(',')
            ->allow_extra_args(false);
    }
}

}  // namespace headroom::cli
