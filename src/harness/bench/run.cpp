#include "bench/run.h"

#include <fstream>
#include <thread>

#include "bench/apart.h"
#include "bench/facts.h"
#include "bench/floor.h"
#include "bench/injector.h"
#include "bench/layout.h"
#include "bench/progress.h"
#include "bench/settle.h"
#include "bench/verdict.h"
#include "console/tokens.h"
#include "csv/reference_files.h"
#include "runtime/clock.h"

namespace headroom::bench {
namespace {

constexpr Duration start_patience = 600s;
constexpr Duration settle_patience = 60s;
constexpr Duration watch_interval = 50ms;

template <class... Args>
void say(fmt::format_string<Args...> format, Args&&... args) {
    fmt::print("{}\n", fmt::format(format, std::forward<Args>(args)...));
    std::fflush(stdout);
}

// The cluster's own command starts every role but the three that play the workload.
cluster::LocalOptions with_players(const Scratch& scratch, const Stage& stage) {
    return {.command = [&](const std::string& name) -> std::vector<std::string> {
        if (!name.starts_with("gateway:") && !name.starts_with("exchange:") && name != "feed:0") {
            return {};
        }
        return {std::filesystem::read_symlink("/proc/self/exe"), "bench-node", name,
                scratch.disk() / "cluster.toml", stage.folder()};
    }};
}

// From a started cluster to its recorded books.
class Performance {
public:
    Performance(cluster::LocalCluster& cluster, const Stage& stage, const Prepared& prepared,
                const RunOptions& options)
        : cluster_(cluster),
          stage_(stage),
          prepared_(prepared),
          options_(options),
          recorder_(cluster.file().history_folder),
          injector_(cluster, recorder_) {}

    Result<> perform(LocalFacts facts, Floor& floor, Instant began) {
        return open()
            .and_then([&] { return check_gateways_apart(); })
            .and_then([&] {
                start_ = runtime::now() + 500ms;
                facts.set_up = start_ - began;
                recorder_.write(setup_of(cluster_.file(), prepared_, start_));
                stage_.board().start_ns = nanos(start_);
                floor.begin(start_);
                say("Playing {} orders and {} faults over {:.1f} s", prepared_.orders(),
                    prepared_.faults.size(), static_cast<double>(prepared_.length_us) / 1e6);
                return play();
            })
            .and_then([&] { return check_gateways_apart(); })
            .and_then([&] { return close(); })
            .and_then([&](std::uint64_t journal_bytes) {
                return floor.finish().map([&](std::optional<double> late_ppm) {
                    facts.floor_late_ppm = late_ppm;
                    return journal_bytes;
                });
            })
            .map([&](std::uint64_t journal_bytes) {
                recorder_.write_facts(facts_json(options_.source, cluster_.file(),
                                                 prepared_.orders(), journal_bytes, facts));
            });
    }

private:
    Result<> open() {
        return cluster_.start_all({"gateway"})
            .and_then([&] { return cluster_.wait_opened(start_patience); })
            .and_then([&] { return cluster_.start_all(); })
            .and_then([&] { return wait_for_seats(&Seat::ready, "ready"); })
            .and_then([&] { return injector_.take_snapshots(prepared_.faults); })
            .and_then([&] { return cluster_.wait_gateways_ready(start_patience); });
    }

    Result<> check_gateways_apart() {
        std::vector<int> processes;
        for (const NodeId gateway : cluster_.file().nodes(Role::gateway)) {
            processes.push_back(cluster_.pid(node_name(gateway)));
        }
        return check_apart(processes, stage_.folder());
    }

    Result<> play() {
        std::optional<Progress> progress;
        if (options_.live) {
            if (cluster_.file().consoles != 0) {
                const auto link = console::sign_in_link(cluster_.file(), console::Access::read);
                say("Console, while this runs: {}", link ? *link : link.error());
            }
            progress.emplace(cluster_, stage_, prepared_.reference);
        }
        const auto at = [&](std::int64_t time_us) { return start_ + Duration(time_us * 1000); };
        auto fault = prepared_.faults.begin();
        Instant line_at = progress ? start_ + 1s : Instant::max();
        for (;;) {
            const Instant now = runtime::now();
            const Instant fault_at =
                fault == prepared_.faults.end() ? Instant::max() : at(fault->time_us);
            if (now >= fault_at) {
                if (auto applied = injector_.apply(*fault++); !applied) return applied;
                continue;
            }
            if (progress && now >= line_at)
                progress->print(std::exchange(line_at, line_at + 1s) - start_);
            if (fault_at == Instant::max() && now >= at(prepared_.length_us)) return {};
            if (auto alive = cluster_.check_children(); !alive) return alive;
            std::this_thread::sleep_for(std::min({fault_at, line_at, now + watch_interval}) - now);
        }
    }

    Result<std::uint64_t> close() {
        return injector_.heal_all()
            .and_then([&] { return wait_for_seats(&Seat::finished, "finished"); })
            .and_then([&] {
                const auto settled = settle(cluster_.file(), cluster_.client(), settle_patience);
                if (!settled) say("The cluster did not settle: {}", settled.error());
                return cluster_.check_children();
            })
            .and_then([&] {
                return record_books(cluster_.file(), cluster_.client(),
                                    prepared_.reference.accounts().size(), recorder_);
            });
    }

    Result<> wait_for_seats(Counter Seat::*flag, std::string_view what) {
        const Instant deadline = runtime::now() + start_patience;
        for (std::size_t gateway = 0; gateway < prepared_.orders_by_gateway.size(); ++gateway) {
            while ((stage_.board().seats[gateway].*flag).get() == 0) {
                if (auto alive = cluster_.check_children(); !alive) return alive;
                if (runtime::now() > deadline)
                    return failure("gateway:{} is not {}", gateway, what);
                std::this_thread::sleep_for(watch_interval);
            }
        }
        return {};
    }

    cluster::LocalCluster& cluster_;
    const Stage& stage_;
    const Prepared& prepared_;
    const RunOptions& options_;
    history::Recorder recorder_;
    Injector injector_;
    Instant start_;
};

// The nodes inherit the driver's cores, and so stay off the check threads'.
Result<> perform_on_cluster(config::ClusterFile& file, const Scratch& scratch, const Stage& stage,
                            const Prepared& prepared, const RunOptions& options,
                            const LocalFacts& facts, Instant began) {
    std::filesystem::create_directories(file.reference_folder);
    std::filesystem::create_directories(file.history_folder);
    if (auto written = csv::write_reference(prepared.reference, file.reference_folder); !written) {
        return written;
    }
    seat_players(stage.board(), facts.plan);
    stage.board().orders = prepared.orders();
    Floor floor(stage);
    if (auto ready = floor.prepare(facts.plan, Duration(prepared.length_us * 1000)); !ready) {
        return ready;
    }
    const std::vector<int> all_cpus = allowed_cpus();
    run_on(facts.plan.service_cpus);
    auto performed =
        cluster::LocalCluster::create(file, scratch.disk(), with_players(scratch, stage))
            .and_then([&](const auto& cluster) {
                file = cluster->file();
                return Performance(*cluster, stage, prepared, options).perform(facts, floor, began);
            });
    run_on(all_cpus);
    return performed;
}

}  // namespace

Result<bool> run(const RunOptions& options) {
    const Instant began = runtime::now();
    auto file = check_outputs(options).and_then([&] { return wanted_cluster(options); });
    if (!file) return tl::unexpected(file.error());
    const Scratch scratch(options.scratch, bulk_bytes(options.source));
    const Stage stage(scratch.bulk() / "stage");
    const auto prepared = prepare(options.source, &stage);
    if (!prepared) return tl::unexpected(prepared.error());
    if (!prepared->remark.empty()) fmt::print(stderr, "{}\n", prepared->remark);

    std::vector<int> cpus = allowed_cpus();
    std::ifstream interrupts("/proc/interrupts");
    sort_by_interrupts(cpus, interrupts);
    const auto plan = [&] { return plan_cores(cpus, prepared->orders_by_gateway, options.cores); };
    const std::vector<Descriptor> claims = claim_cores(cpus, plan().check_cores + 1);
    LocalFacts facts{plan()};
    facts.plan.waiting = options.waiting.value_or(facts.plan.waiting);

    lay_out(*file, options, *prepared, facts.plan, scratch);
    say("Starting {} processes for {} accounts and {} gateways", file->process_names().size(),
        prepared->reference.accounts().size(), prepared->orders_by_gateway.size());
    const auto performed =
        perform_on_cluster(*file, scratch, stage, *prepared, options, facts, began);
    std::filesystem::remove_all(stage.folder());
    // A failed run's history and logs are the ones most wanted.
    const auto kept = options.history.empty() ? Result<>() : keep_history(*file, options.history);
    if (!performed) return tl::unexpected(performed.error());
    say("Auditing");
    auto clean = judge(file->history_folder, options.report);
    return kept ? clean : tl::unexpected(kept.error());
}

}  // namespace headroom::bench
