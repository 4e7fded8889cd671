#include "bench/run.h"

#include <fstream>

#include "bench/layout.h"
#include "bench/performance.h"
#include "bench/spread.h"
#include "bench/verdict.h"
#include "config/fault_hooks.h"
#include "config/founding.h"
#include "csv/reference_files.h"
#include "history/cut.h"
#include "runtime/clock.h"
#include "runtime/socket.h"

namespace headroom::bench {
namespace {

// The cluster's own command starts every role but the three that play the workload.
cluster::LocalOptions with_players(const Scratch& scratch, const Stage& stage,
                                   const WaysOptions& ways, bool is_part,
                                   const MockNetwork* network) {
    cluster::LocalOptions options{
        .command = [&](const std::string& name) -> std::vector<std::string> {
            const bool is_gateway = name.starts_with("gateway:");
            const bool is_simulated = name.starts_with("exchange:") && !ways.has_venues;
            if (!is_gateway && !is_simulated && !name.starts_with("feed:")) return {};
            std::vector<std::string> words{std::filesystem::read_symlink("/proc/self/exe"),
                                           "bench-node", name, scratch.disk() / "cluster.toml",
                                           stage.folder()};
            if (is_gateway && ways.via) words.emplace_back("--standalone");
            return words;
        },
        .is_part = is_part};
    if (network != nullptr) options.way_in = std::bind_front(&MockNetwork::way_into, network);
    return options;
}

// The first machine also gets the others' histories, compressed.
std::uint64_t own_bulk_bytes(const RunOptions& options) {
    const std::uint64_t all = bulk_bytes(options.source);
    const std::size_t hosts = options.hosts.names.size();
    if (hosts == 0) return all;
    return options.hosts.me == 0 ? all / 2 : all / std::max<std::size_t>(1, hosts / 4);
}

class Run {
public:
    Run(const RunOptions& options, config::ClusterFile file, const Scratch& scratch, Hosts& hosts,
        Instant began)
        : options_(options),
          file_(std::move(file)),
          scratch_(scratch),
          hosts_(hosts),
          began_(began) {}

    Result<bool> play() {
        if (auto ready = greet().and_then([&] { return prepare_stage(); }); !ready) {
            return tl::unexpected(ready.error());
        }
        lay_out(file_, options_, prepared_, scratch_);
        if (prepared_.has_spreads && options_.ways.is_used())
            return failure("a workload with spreads is played with no --via and no --venue");
        if (options_.ways.has_venues || prepared_.has_spreads) {
            auto named = with_exchanges_named(prepared_.reference, file_.settings.topology,
                                              prepared_.has_spreads);
            if (!named) return tl::unexpected(named.error());
            prepared_.reference = std::move(*named);
        }
        place();
        history_ = file_.history_folder;
        say("Starting {} processes for {} accounts and {} gateways", file_.process_names().size(),
            prepared_.reference.accounts().size(), prepared_.orders_by_gateway.size());
        Result<> performed = perform();
        std::filesystem::remove_all(stage_.folder());
        if (performed && hosts_.are_several()) performed = collect_histories();
        // A failed run's history and logs are the ones most wanted.
        const Result<> kept = keep_outputs(options_, file_, history_);
        if (!performed) return tl::unexpected(performed.error());
        say("Auditing{}", hosts_.is_first() ? "" : " on " + options_.hosts.names[0]);
        fmt::print("{}", ways_summary_);
        auto clean = hosts_.is_first() ? judge(history_, options_.report) : true;
        return kept ? clean : tl::unexpected(kept.error());
    }

private:
    // Each machine looks up the next one's address, since its own name may resolve to loopback.
    Result<> greet() {
        if (!hosts_.are_several()) return {};
        const HostOptions& hosts = options_.hosts;
        if (options_.source.gateways == 0) return failure("--hosts needs --gateways for a folder");
        const Json terms{workload_of(options_.source),
                         hosts.names,
                         hosts.centre,
                         hosts.audit_one_in,
                         options_.source.gateways,
                         options_.exchanges,
                         options_.cores.risk_cores,
                         config::to_toml(file_)};
        const std::size_t count = hosts.names.size();
        const auto all =
            hosts_.pool({{"terms", std::hash<Json>()(terms)},
                         {"cores", allowed_cpus().size()},
                         {"next", runtime::numeric_host({hosts.names[(hosts.me + 1) % count]})}});
        if (!all) return tl::unexpected(all.error());
        for (std::size_t host = 0; host < count; ++host) {
            if (all->at(host).at("terms") != all->front().at("terms")) {
                return failure("{} was given other flags than {}", hosts.names[host],
                               hosts.names[0]);
            }
            machines_.push_back(
                {all->at((host + count - 1) % count).at("next"), all->at(host).at("cores")});
        }
        return {};
    }

    [[nodiscard]] std::uint32_t host_of(NodeId player) const {
        if (!hosts_.are_several()) return 0;
        return host_of_player(options_.hosts, options_.source.gateways, player);
    }

    // Each machine makes only its own schedules, and learns the others' sizes.
    Result<> prepare_stage() {
        Source source = options_.source;
        source.has_adapters = options_.ways.has_venues;
        const auto is_played_here = [&](NodeId player) {
            return host_of(player) == options_.hosts.me;
        };
        // Both feeds play the first one's schedule.
        auto prepared = prepare(source, &stage_, [&](NodeId player) {
            return is_played_here(player) ||
                   (player.role == Role::feed && is_played_here({Role::feed, file_.feeds - 1}));
        });
        if (!prepared) return tl::unexpected(prepared.error());
        prepared_ = std::move(*prepared);
        if (!prepared_.remark.empty()) fmt::print(stderr, "{}\n", prepared_.remark);
        return hosts_.pool(prepared_.orders_by_gateway).map([&](const Json& all) {
            for (std::uint32_t index = 0; index < prepared_.orders_by_gateway.size(); ++index) {
                prepared_.orders_by_gateway[index] =
                    all.at(host_of({Role::gateway, index})).at(index);
            }
        });
    }

    void place() {
        std::vector<int> cpus = allowed_cpus();
        std::ifstream interrupts("/proc/interrupts");
        sort_by_interrupts(cpus, interrupts);
        std::vector<bool> here;
        for (const NodeId gateway : file_.nodes(Role::gateway)) {
            here.push_back(host_of(gateway) == options_.hosts.me);
        }
        CoreWishes wishes = with_needs(options_.cores, file_);
        const auto plan = [&] {
            const auto& orders = prepared_.orders_by_gateway;
            return hosts_.are_several() ? plan_host(cpus, orders, here, wishes.check_cores)
                                        : plan_cores(cpus, orders, wishes);
        };
        claims_ = claim_cores(cpus, plan().check_cores + 1);
        plan_ = plan();
        ways_plan_ = plan_ways(options_.ways, file_, wishes, plan_);
        plan_.waiting = options_.waiting.value_or(plan_.waiting);
        hosts_.are_several() ? place_on_hosts(file_, options_.hosts, machines_, wishes.risk_cores)
                             : place_on_cores(file_, wishes, plan_);
    }

    Result<> lay_network() {
        if (!options_.mock.is_used) return {};
        return MockNetwork::lay(file_, options_.mock).and_then([&](auto network) {
            network_ = std::move(network);
            file_.secret_file = scratch_.disk() / "cluster.key";
            return config::create_cluster_secret(file_);
        });
    }

    // The nodes inherit the driver's cores, and so stay off the check threads'.
    Result<> perform() {
        std::filesystem::create_directories(file_.reference_folder);
        std::filesystem::create_directories(file_.history_folder);
        seat_players(stage_.board(), plan_);
        stage_.board().orders = prepared_.orders();
        Floor floor(stage_);
        Ways ways(options_.ways, ways_plan_, stage_, prepared_);
        const std::vector<int> all_cpus = allowed_cpus();
        auto performed =
            csv::write_reference(prepared_.reference, file_.reference_folder)
                .and_then([&] { return floor.prepare(plan_, prepared_.length_us * 1us); })
                .and_then([&] {
                    run_on(plan_.service_cpus);
                    return ways.open(file_, plan_);
                })
                .and_then([&] { return lay_network(); })
                .and_then([&] {
                    return cluster::LocalCluster::create(
                        file_, scratch_.disk(),
                        with_players(scratch_, stage_, options_.ways, hosts_.are_several(),
                                     network_.get()));
                })
                .and_then([&](const auto& cluster) {
                    file_ = cluster->file();
                    return Performance(*cluster, hosts_, stage_, prepared_, options_, ways,
                                       network_.get())
                        .perform(plan_, floor, began_);
                });
        run_on(all_cpus);
        ways_summary_ = ways.summary();
        return performed;
    }

    Result<> collect_histories() {
        say("Collecting the histories");
        const Path cut = scratch_.disk() / "cut";
        return history::cut(history_, cut, {.share_count = options_.hosts.audit_one_in})
            .and_then([&](std::uint64_t /*bytes*/) {
                std::filesystem::remove_all(std::exchange(history_, cut));
                return hosts_.collect(cut);
            });
    }

    const RunOptions& options_;
    config::ClusterFile file_;
    const Scratch& scratch_;
    Hosts& hosts_;
    Instant began_;
    const Stage stage_{scratch_.bulk() / "stage"};
    std::vector<Machine> machines_;
    Prepared prepared_;
    std::vector<Descriptor> claims_;
    CorePlan plan_;
    WaysPlan ways_plan_;
    std::unique_ptr<MockNetwork> network_;
    std::string ways_summary_;
    Path history_;
};

}  // namespace

Result<bool> run(const RunOptions& options) {
    const Instant began = runtime::now();
    if (options.ways.tls && !options.ways.is_used()) return failure("--tls needs --via or --venue");
    auto file = check_outputs(options).and_then([&] { return wanted_cluster(options); });
    if (!file) return tl::unexpected(file.error());
    if (options.mock.is_used) {
        if (auto left = MockNetwork::leave_real_network(); !left)
            return tl::unexpected(left.error());
    }
    const Scratch scratch(options.scratch, own_bulk_bytes(options));
    setenv(config::fault_hooks_variable, "1", 1);
    auto hosts = Hosts::meet(options.hosts);
    if (!hosts) return tl::unexpected(hosts.error());
    auto clean = Run(options, std::move(*file), scratch, *hosts, began).play();
    if (!clean) hosts->abandon(clean.error());
    return clean;
}

}  // namespace headroom::bench
