#include "bench/remote.h"

#include <future>
#include <thread>

#include "bench/facts.h"
#include "bench/floor.h"
#include "bench/injector.h"
#include "bench/players.h"
#include "bench/settle.h"
#include "cluster/probes.h"
#include "runtime/clock.h"

namespace headroom::bench {
namespace {

Instant start_of(const RemoteOptions& options) {
    const auto start_wall_ns = static_cast<std::int64_t>(options.start_unix_s * 1e9);
    return runtime::now() + Duration(start_wall_ns - runtime::wall_ns());
}

Result<config::ClusterFile> load_cluster(RemoteOptions& options) {
    return config::load(options.cluster_file).map([&](config::ClusterFile file) {
        options.source.gateways = file.settings.topology.gateways;
        if (options.source.recipe) options.source.recipe->gateways = options.source.gateways;
        std::filesystem::create_directories(options.history);
        file.history_folder = std::filesystem::absolute(options.history);
        return file;
    });
}

Result<> record_faults(const Path& file, Instant start, history::Recorder& recorder) {
    if (file.empty()) return {};
    const auto faults = workload::read_faults(file);
    if (!faults) return tl::unexpected(faults.error());
    auto log = recorder.open<history::FaultRecord>(NodeId{Role::tool});
    for (const workload::Fault& fault : *faults) {
        if (fault.node.ends_with(":leader")) {
            return failure("{}: name the ledger node that was hit by its number", file.string());
        }
        if (fault.action == workload::Action::correct) continue;
        if (fault.role() == "site") {
            return failure("{}: name each node of {} that was hit", file.string(), fault.node);
        }
        log.append(fault_record(fault.node, fault.action, start + Duration(fault.time_us * 1000)));
    }
    return {};
}

Result<> prepare_floor(Floor& floor, std::uint32_t gateway, const PlayOptions& how,
                       Duration length) {
    const CorePlan plan{.waiting = how.waiting,
                        .check_cpu = std::vector(gateway + 1, how.cpu),
                        .floor_cpu = how.floor_cpu};
    return floor.prepare(plan, std::min(length, Duration(std::llround(how.floor_s * 1e9))));
}

Result<> print_floor(Floor& floor) {
    return floor.finish().map([](std::optional<double> late_ppm) {
        if (late_ppm) fmt::print(stderr, "floor_late_ppm {:.0f}\n", *late_ppm);
    });
}

}  // namespace

Result<> play_remote(RemoteOptions options, NodeId node, const PlayOptions& how) {
    const auto file = load_cluster(options);
    if (!file) return tl::unexpected(file.error());
    if (node.index >= file->count(node.role)) {
        return failure("{} has no {}", file->path.string(), node_name(node));
    }
    const Stage stage(options.history / fmt::format("stage-{}-{}-{:.0f}", role_name(node.role),
                                                    node.index, options.start_unix_s));
    Board& board = stage.board();
    std::vector<int> others = allowed_cpus();
    std::erase(others, how.cpu);
    Floor floor(stage);
    if (board.start_ns == 0) {
        // Both feeds play the first one's schedule.
        const NodeId player = node.role == Role::feed ? NodeId{Role::feed, 0} : node;
        const auto prepared =
            prepare(options.source, &stage, [&](NodeId each) { return each == player; });
        if (!prepared) return tl::unexpected(prepared.error());
        if (node.role == Role::gateway && how.floor_s > 0) {
            run_on(others);
            const Duration length = prepared->length_us * 1us;
            if (auto ready = prepare_floor(floor, node.index, how, length); !ready) return ready;
            std::erase(others, how.floor_cpu);
        }
        const auto& recipe = options.source.recipe;
        board.orders = recipe ? static_cast<std::uint64_t>(recipe->orders_per_s * recipe->seconds)
                              : prepared->orders();
        board.length_us = prepared->length_us;
        board.start_ns = nanos(start_of(options));
        floor.begin(Instant{Duration(board.start_ns)});
    } else if (std::chrono::abs(start_of(options) - Instant{Duration(board.start_ns)}) > 1s) {
        // The elapsed clock has started again, and the board may have lost its last writes.
        return failure("{} is from before a reboot; move it away", stage.folder().string());
    } else if (node.role == Role::gateway) {
        board.seats[node.index].ready.set(1);  // It was here before, so this is a restart.
    }
    board.waiting = how.waiting;
    if (node.role == Role::gateway) board.seats[node.index].cpu = how.cpu;
    run_on(others);

    const Instant end{Duration(board.start_ns + board.length_us * 1000)};
    auto printed = std::async(std::launch::async, [&] { return print_floor(floor); });
    return play(*file, node, stage, end + std::chrono::seconds(how.linger_s))
        .and_then([&] { return printed.get(); })
        .map([&] { std::filesystem::remove_all(stage.folder()); });
}

Result<> settle_remote(RemoteOptions options) {
    const auto file = load_cluster(options);
    if (!file) return tl::unexpected(file.error());
    const auto prepared = prepare(options.source, nullptr);
    if (!prepared) return tl::unexpected(prepared.error());
    auto client = cluster::connect(*file);
    if (!client) return tl::unexpected(client.error());

    const Instant start = start_of(options);
    history::Recorder recorder(options.history);
    std::this_thread::sleep_for(start + Duration(prepared->length_us * 1000) + 1s - runtime::now());
    if (auto recorded = record_faults(options.applied_faults, start, recorder); !recorded) {
        return recorded;
    }
    recorder.write(setup_of(*file, *prepared, start));
    if (const auto settled = settle(*file, *client, 30s); !settled) {
        fmt::print(stderr, "The cluster did not settle: {}\n", settled.error());
    }
    return record_books(*file, *client, prepared->reference.accounts().size(), recorder)
        .map([&](const GatewayTotals& totals) {
            recorder.write_facts(
                facts_json(options.source, *file, prepared->orders(), totals, std::nullopt));
        });
}

}  // namespace headroom::bench
