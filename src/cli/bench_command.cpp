// bench, demo and generate, and play and settle for several machines.
#include <CLI/CLI.hpp>

#include "bench/players.h"
#include "bench/remote.h"
#include "bench/run.h"
#include "bench/witness.h"
#include "cli/command.h"
#include "workload/folder.h"

namespace headroom::cli {
namespace {

// An option whose value is one of the map's names.
template <class Target, class Value>
CLI::Option* add_choice(CLI::App& command, const std::string& flag, Target& target,
                        const std::map<std::string, Value>& names, const std::string& help) {
    const auto choose = [&target, names](const std::string& name) { target = names.at(name); };
    return command.add_option_function<std::string>(flag, choose, help)
        ->check(CLI::IsMember(names));
}

constexpr std::string_view workload_names =
    "peak, tight, fragmentation, shock, chaos, day, full, hostile, large";

// The flags that say which workload.
class SourceFlags {
public:
    void add_to(CLI::App& command) {
        command.add_option("workload", source_.name, fmt::format("{} or a folder", workload_names))
            ->required();
        const auto add = [&](const std::string& flag, auto& value, const std::string& help) {
            shaping_.push_back(command.add_option(flag, value, help)->capture_default_str());
        };
        add("--rate", recipe_.orders_per_s, "Mean orders a second");
        add("--seconds", recipe_.seconds, "Length");
        add("--seed", recipe_.seed, "Decides every random choice");
        add("--accounts", recipe_.accounts, "Number of accounts");
        add("--instruments", recipe_.instruments, "Only for large. Default: two for each account");
        add("--tick-rate", recipe_.ticks_per_s, "Ticks a second");
        add("--hot-limit", recipe_.hot_limit_orders, "The hot account's limit, in mean orders");
        add("--shock-fall", recipe_.shock_fall, "How far prices fall; negative for a rise");
        shaping_.push_back(add_choice(command, "--shock-shape", recipe_.shock_shape,
                                      workload::shock_shapes_by_name(), "How prices move"));
        shaping_.push_back(add_choice(command, "--rush", recipe_.rush, workload::rushes_by_name(),
                                      "A burst far beyond the usual ones"));
        shaping_.push_back(
            command.add_flag("--life-speed", recipe_.life_speed,
                             "Play a stretch of the day, and not all of it compressed"));
        shaping_.push_back(command.add_flag("--routed", recipe_.routed,
                                            "Send each account's orders to its home gateway"));
    }

    void add_gateways_to(CLI::App& command) {
        command
            .add_option("--gateways", source_.gateways, "Default: 60, or all that a folder names")
            ->check(CLI::Range(1U, gateways_max));
    }

    [[nodiscard]] Result<bench::Source> source() const {
        bench::Source source = source_;
        const auto kind = workload::kinds_by_name().find(source.name);
        // These are likely names for a folder of one's own, which then comes first.
        const bool is_own =
            (source.name == "day" || source.name == "tight" || source.name == "full" ||
             source.name == "hostile" || source.name == "large") &&
            std::filesystem::is_directory(source.name);
        if (kind != workload::kinds_by_name().end() && !is_own) {
            workload::Recipe& recipe = source.recipe.emplace(recipe_);
            recipe.kind = kind->second;
            if (recipe.kind == workload::Kind::large) take_large_defaults(recipe);
            if (source.gateways != 0) recipe.gateways = source.gateways;
            source.gateways = recipe.gateways;
            return validate(recipe).map([&] { return source; });
        }
        if (!std::filesystem::is_directory(source.name)) {
            return failure("'{}' is neither {} nor a folder", source.name, workload_names);
        }
        for (const CLI::Option* flag : shaping_) {
            if (*flag) fmt::print(stderr, "{} has no effect on a folder\n", flag->get_name());
        }
        return source;
    }

private:
    [[nodiscard]] bool is_given(std::string_view name) const {
        return std::ranges::any_of(
            shaping_, [&](const CLI::Option* flag) { return *flag && flag->get_name() == name; });
    }

    void take_large_defaults(workload::Recipe& recipe) const {
        if (!is_given("--accounts")) recipe.accounts = workload::large_recipe().accounts;
        const workload::Recipe usual = workload::large_recipe(recipe.accounts);
        if (!is_given("--instruments")) recipe.instruments = usual.instruments;
        if (!is_given("--rate")) recipe.orders_per_s = usual.orders_per_s;
        if (!is_given("--seconds")) recipe.seconds = usual.seconds;
        if (!is_given("--shock-shape")) recipe.shock_shape = usual.shock_shape;
    }

    bench::Source source_;
    workload::Recipe recipe_;
    std::vector<const CLI::Option*> shaping_;
};

template <class Options>
struct Flags {
    SourceFlags source;
    Options options;

    [[nodiscard]] Result<Options> parsed() const {
        return source.source().map([&](bench::Source chosen) {
            Options all = options;
            chosen.faults_file = options.source.faults_file;
            all.source = std::move(chosen);
            return all;
        });
    }
};

int exit_code(bool clean) { return clean ? 0 : 3; }
int success() { return 0; }

void add_host_flags(CLI::App& command, bench::HostOptions& options) {
    CLI::Option* hosts =
        command.add_option("--hosts", options.names, "Spread the run over these machines: a,b,c")
            ->delimiter(',')
            ->allow_extra_args(false)
            ->excludes("--live");
    const auto add = [&](const char* flag, auto& value, const char* help) {
        return command.add_option(flag, value, help)->needs(hosts);
    };
    hosts->needs(add("--me", options.me, "This machine's place among them, from 0"));
    hosts->needs(
        add("--secret", options.secret, "A file of 64 hexadecimal digits, the same on all"));
    add("--port", options.port, "The first of the ports that they use")
        ->check(CLI::Range(1024, 60'000))
        ->capture_default_str();
    add("--centre-hosts", options.centre, "So many of the first have every role but the gateways");
    add("--audit-one-in", options.audit_one_in, "Audit only one account in so many")
        ->check(CLI::Range(1, 1'000'000));
}

void add_ways_flags(CLI::App& command, bench::WaysOptions& options) {
    const std::map<std::string, outside::Protocol> protocols{{"fix", outside::Protocol::fix},
                                                             {"binary", outside::Protocol::binary}};
    add_choice(command, "--via", options.via, protocols,
               "Send the orders over sockets, to standalone gateways")
        ->excludes("--hosts")
        ->excludes("--check-cores")
        ->excludes("--agent-cores")
        ->excludes("--waiting");
    add_choice(command, "--venue", options.has_venues, std::map<std::string, bool>{{"fix", true}},
               "Make each exchange an adapter to a FIX venue")
        ->excludes("--hosts")
        ->excludes("--exchange-cores");
    command.add_flag("--send-before-saving,!--save-before-sending", options.sends_before_saving,
                     "Set that key in each venue file. It is on by default");
    command.add_flag("--tls", options.tls, "Encrypt the sockets of --via and --venue");
    command
        .add_flag("--failover", options.fails_over,
                  "Give FIX clients every gateway's address, and each adapter a standby")
        ->needs("--via");
}

void add_mock_flags(CLI::App& command, bench::MockOptions& options) {
    CLI::Option* mock = command.add_flag("--mock-machines", options.is_used,
                                         "Give each node a network namespace, as if a machine");
    for (const char* other : {"--hosts", "--via", "--venue", "--live"}) mock->excludes(other);
    const auto add = [&](const char* flag, double& value, double most, const char* help) {
        command.add_option(flag, value, help)->needs(mock)->check(CLI::Range(0.0, most));
    };
    add("--jitter-ms", options.jitter_ms, 1000, "Up to this much more is added to a round trip");
    add("--packet-rate", options.packets_per_s, 1e9,
        "Packets a second that a machine can send and receive together");
    add("--stall-rate", options.stalls_per_s, 10,
        "Times a second that each machine stands still, for 10 to 100 ms");
}

void add_bench(Commands& commands) {
    auto flags = std::make_shared<Flags<bench::RunOptions>>();
    CLI::App& command =
        commands.add("bench", "Play a workload on a cluster of its own, and audit it",
                     [=] { return flags->parsed().and_then(bench::run).map(exit_code); });
    flags->source.add_to(command);
    flags->source.add_gateways_to(command);
    bench::RunOptions& options = flags->options;
    command.add_option("--report", options.report, "Write the report, as JSON, to this file");
    command.add_option("--history", options.history, "Keep the history in this folder");
    command.add_option("--logs", options.logs, "Keep the nodes' logs in this folder");
    command.add_option("--config", options.config, "Take the settings from this cluster.toml");
    command.add_option("--faults", options.source.faults_file, "Use this faults.csv");
    command.add_option("--scratch", options.scratch, "Where the nodes keep their disks");
    command.add_option("--shards", options.shards, "Ledger shards")
        ->check(CLI::Range(1U, shards_max));
    command.add_option("--added-shards", options.added_shards, "More shards, which begin empty")
        ->check(CLI::Range(0U, shards_max - 1));
    command.add_option("--ledgers", options.ledgers, "Ledger nodes, which share out the shards")
        ->check(CLI::Range(3U, shards_max));
    command.add_option("--exchanges", options.exchanges, "Simulated exchanges")
        ->check(CLI::Range(1U, exchanges_max));
    command.add_option("--risk-cores", options.cores.risk_cores, "Cores for risk runs");
    command.add_option("--check-cores", options.cores.check_cores, "Cores for check threads");
    command.add_option("--agent-cores", options.cores.agent_cores,
                       "Cores for agent threads and risk runs; check threads get what is left");
    command.add_option("--exchange-cores", options.cores.exchange_cores, "Cores for the exchanges");
    command.add_option("--centre-cores", options.cores.centre_cores,
                       "Cores for ledgers, keepers, relays and the feed");
    command.add_option("--round-trip-ms", options.round_trip_ms, "Added between any two nodes")
        ->check(CLI::Range(0.0, 1000.0));
    command
        .add_option("--centre-trip-ms", options.centre_trip_ms,
                    "Added between the ledgers and the gateways, exchanges and prices")
        ->check(CLI::Range(0.0, 1000.0));
    command
        .add_option("--round-trip-min-us", options.round_trip_min_us,
                    "No round trip between two nodes is faster")
        ->check(CLI::Range(0.0, 100.0))
        ->capture_default_str();
    command.add_flag("--sockets", options.sockets, "Send all traffic over TCP, not shared memory");
    add_choice(command, "--waiting", options.waiting, bench::waitings_by_name(),
               "What a check thread does between orders");
    std::map<std::string, AnswerWhen> moments;
    for (std::size_t moment = 0; moment < answer_when_names.size(); ++moment) {
        moments.emplace(answer_when_names[moment], static_cast<AnswerWhen>(moment));
    }
    add_choice(command, "--answer-when", options.answer_when, moments,
               "How safe an approval is when it is answered");
    command.add_flag("--archive", options.archives, "Archive and trim the journals during the run");
    command.add_flag("--live", options.live, "Start the console, and print a line each second");
    add_host_flags(command, options.hosts);
    command
        .add_option("--credit-used", options.credit_used,
                    "Limit groups, desks and the firm, so that this part is used: 0.8")
        ->check(CLI::Range(0.01, 100.0))
        ->excludes("--hosts");
    add_ways_flags(command, options.ways);
    add_mock_flags(command, options.mock);
}

Result<int> run_demo(double seconds) {
    const auto cores =
        static_cast<std::uint32_t>(std::min<std::size_t>(bench::allowed_cpus().size(), 32));
    const workload::Recipe recipe{.kind = workload::Kind::shock,
                                  .seconds = seconds,
                                  .orders_per_s = 10'000.0 * cores,
                                  .ticks_per_s = 5'000.0 * cores,
                                  .gateways = std::max(2U, cores / 4),
                                  .accounts = 375 * cores};
    if (auto valid = validate(recipe); !valid) return tl::unexpected(valid.error());
    fmt::print("A made-up firm sends {} orders a second. After {:.0f} s, all prices fall 5%.\n",
               recipe.orders_per_s, seconds / 3);
    const auto clean = bench::run({.source = {"shock", recipe, recipe.gateways}, .live = true});
    if (clean && cores < 8) {
        fmt::print(
            "All processes shared {} cores, so \"late\" mostly counts orders that waited for "
            "one.\n",
            cores);
    }
    return clean.map(exit_code);
}

void add_generate(Commands& commands) {
    struct Arguments {
        SourceFlags source;
        std::filesystem::path folder;
        workload::Contents contents = workload::Contents::plain;
    };
    auto flags = std::make_shared<Arguments>();
    CLI::App& command = commands.add("generate", "Write a named workload as a folder", [=] {
        return flags->source.source().and_then([&](const bench::Source& source) -> Result<int> {
            if (!source.recipe) return failure("'{}' is a folder already", source.name);
            return workload::write_folder(*source.recipe, flags->folder, flags->contents)
                .map(success);
        });
    });
    flags->source.add_to(command);
    flags->source.add_gateways_to(command);
    command.add_option("folder", flags->folder, "Where to write it")->required();
    const auto add_contents = [&](const char* flag, workload::Contents contents, const char* help) {
        return command.add_flag_callback(
            flag, [=] { flags->contents = contents; }, help);
    };
    add_contents("--compress", workload::Contents::compressed, "Write orders and ticks as .csv.zst")
        ->excludes(add_contents("--reference-only", workload::Contents::reference_only,
                                "Write only the instruments, accounts and positions"));
}

Result<NodeId> node_named(const std::string& name) {
    const auto node = runtime::parse_node(name);
    if (!node) return failure("'{}' is not a node, such as gateway:0 or feed:0", name);
    return *node;
}

void add_remote_flags(CLI::App& command, Flags<bench::RemoteOptions>& flags) {
    flags.source.add_to(command);
    command.add_option("--cluster", flags.options.cluster_file, "The cluster.toml")->required();
    command.add_option("--history", flags.options.history, "This machine's history folder")
        ->required();
    command.add_option("--start-at", flags.options.start_unix_s, "Time 0, in seconds since 1970")
        ->required()
        ->check(CLI::Range(1e9, 9e9));
}

void add_play(Commands& commands) {
    struct Arguments : Flags<bench::RemoteOptions> {
        std::string node;
        bench::PlayOptions how;
    };
    auto flags = std::make_shared<Arguments>();
    CLI::App& command =
        commands.add("play", "Play one node's part of a workload in a cluster", [=] {
            return node_named(flags->node).and_then([&](NodeId node) {
                return flags->parsed().and_then([&](const bench::RemoteOptions& options) {
                    return play_remote(options, node, flags->how).map(success);
                });
            });
        });
    command.add_option("node", flags->node, "gateway:N, exchange:N or feed:N")->required();
    add_remote_flags(command, *flags);
    command
        .add_option("--linger", flags->how.linger_s, "Seconds to stay after the end, for settle")
        ->capture_default_str();
    command
        .add_option("--floor", flags->how.floor_s, "Seconds of the run to time an empty check for")
        ->check(CLI::Range(0.0, 86'400.0));
    command.add_option("--floor-cpu", flags->how.floor_cpu, "A core for the empty check alone")
        ->check(CLI::Range(0, CPU_SETSIZE - 1));
    command.add_option("--cpu", flags->how.cpu, "A core for the check thread alone")
        ->check(CLI::Range(0, CPU_SETSIZE - 1));
    add_choice(command, "--waiting", flags->how.waiting, bench::waitings_by_name(),
               "What the check thread does between orders");
}

void add_settle(Commands& commands) {
    auto flags = std::make_shared<Flags<bench::RemoteOptions>>();
    CLI::App& command =
        commands.add("settle", "After a played workload, cancel all orders and record the books",
                     [=] { return flags->parsed().and_then(bench::settle_remote).map(success); });
    add_remote_flags(command, *flags);
    command.add_option("--faults", flags->options.applied_faults,
                       "A faults.csv of what was done to the cluster; read at the end");
}

// What `bench` starts for each gateway, each exchange and the feed.
void add_bench_node(Commands& commands) {
    auto words = std::make_shared<std::array<std::string, 3>>();
    auto is_standalone = std::make_shared<bool>();
    CLI::App& command = commands.add("bench-node", "", [=] {
        return node_named((*words)[0]).and_then([&](NodeId node) {
            return config::load((*words)[1]).and_then([&](const config::ClusterFile& file) {
                const bench::Stage stage((*words)[2]);
                return (*is_standalone ? play_standalone(file, node.index, stage)
                                       : play(file, node, stage))
                    .map(success);
            });
        });
    });
    command.group("");
    command.add_option("node", (*words)[0])->required();
    command.add_option("cluster", (*words)[1])->required();
    command.add_option("stage", (*words)[2])->required();
    command.add_flag("--standalone", *is_standalone);
}

}  // namespace

void add_bench_commands(Commands& commands) {
    auto seconds = std::make_shared<double>(24);
    commands
        .add("demo", "Trade through a price shock on this machine",
             [=] { return run_demo(*seconds); })
        .add_option("--seconds", *seconds, "Length")
        ->capture_default_str();
    add_bench(commands);
    add_generate(commands);
    add_play(commands);
    add_settle(commands);
    add_bench_node(commands);
}

}  // namespace headroom::cli
