#include "node/roles.h"

#include <sys/resource.h>

#include "archive/archiver.h"
#include "config/founding.h"
#include "console/node.h"
#include "directory/member.h"
#include "journal/keeper.h"
#include "journal/log.h"
#include "ledger/node.h"
#include "model/own.h"
#include "node/leader_cores.h"
#include "node/lender_thread.h"
#include "node/model_program.h"
#include "node/moved_prices.h"
#include "node/node_disk.h"
#include "node/shard_threads.h"
#include "node/venue_role.h"
#include "prices/relay.h"
#include "risk/worker.h"
#include "runtime/clock.h"
#include "runtime/heap.h"
#include "runtime/stop_signals.h"
#include "standalone/standalone.h"
#include "venue/feed.h"

namespace headroom::node {
namespace {

constexpr std::uint64_t reserve_bytes = 64 << 20;  // Of a keeper's disk, and of an archiver's.
constexpr std::size_t warm_bytes_max = 512 << 20;  // Of one thread's heap.
constexpr std::size_t front_bytes_max = 64 << 20;

struct Stage {
    const config::ClusterFile& file;
    runtime::Loop& loop;
    const Settings& settings;

    [[nodiscard]] std::uint32_t index() const { return loop.self().index; }
    [[nodiscard]] Result<Reference> reference() const { return config::founding_reference(file); }
};

Result<> run_keeper(const Stage& stage) {
    // Each write copies what has gathered during the last. On fresh pages, a long one would make
    // the next longer still.
    runtime::warm_heap(32 << 20);
    // Many gateways can fill a segment faster than its pages can be touched for the first time.
    // Each log has two in memory.
    std::jthread warming;
    if (stage.settings.topology.gateways >= 8) {
        warming = runtime::warm_heap_behind(journal::KeeperSizes{}.image_bytes() * 2 *
                                            journal::log_count);
    }
    journal::KeeperSizes sizes;
    if (stage.file.small_files) sizes.segment_bytes = 256 << 10;
    const auto run = [&](journal::Disk& disk) {
        stage.loop.run(
            *journal::make_keeper(stage.loop, disk, stage.settings, stage.index(), sizes),
            stage.settings.centre_gather());
    };
    return with_disk(stage.file, stage.loop, run, reserve_bytes);
}

Result<> run_ledger(const Stage& stage) {
    auto reference = stage.reference();
    if (!reference) return tl::unexpected(reference.error());
    // About what an account comes to in the books, their checkpoints and a leader's tables.
    const Topology& topology = stage.settings.topology;
    const std::size_t shard_bytes =
        reference->accounts().size() * (24'000 + 512 * topology.gateways) / topology.shards;
    const std::vector<int> leader_cpus = stage.file.cpus_of("leader");
    const bool has_threads =
        wants_shard_threads(stage.file, stage.index(), cluster::allowed_cpus());
    stage.loop.log(Severity::info,
                   has_threads ? "each shard has a thread" : "all shards share one thread");
    const std::size_t bytes = has_threads ? std::min(shard_bytes, front_bytes_max)
                                          : shard_bytes * topology.shards_on(stage.index()).size();
    // A wild day takes more, and a fresh page can hold a leader up for 15 ms.
    const std::jthread warming = bytes > 64 << 20
                                     ? runtime::keep_heap_warm(std::min(bytes, warm_bytes_max))
                                     : runtime::warm_heap_behind(bytes);
    ledger::Policies policies = ledger::best_policies;
    policies.model = &model::model_of(stage.file.risk_model);
    journal::ReplicaSizes sizes;
    if (stage.file.small_files) sizes.checkpoint_age_max = 2s;
    const auto datagrams = stage.loop.open_datagrams();
    if (!datagrams) return tl::unexpected(datagrams.error());
    const std::vector<int> cpus = stage.file.cpus_of("lender");
    ledger::Lender lender(stage.settings, reference->accounts().size(), stage.index(),
                          !cpus.empty());
    const std::jthread lending = start_lender(lender, **datagrams, cpus);
    return with_disk(stage.file, stage.loop, [&](journal::Disk& disk) {
        const Duration gather = stage.settings.centre_gather();
        const ShardThreadOptions threads{gather, leader_cpus,
                                         std::min(2 * shard_bytes, warm_bytes_max)};
        const auto ledger = ledger::make_node(
            stage.loop, disk, stage.settings, *reference, stage.index(), policies, sizes, &lender,
            has_threads ? make_shard_threads(stage.loop, threads) : nullptr);
        OnLeaderCores node(stage.loop, *ledger, leader_cpus);
        stage.loop.run(node, gather);
    });
}

Result<> run_archiver(const Stage& stage) {
    // Nothing waits for it, so on shared cores it gives way to all. Its disk's threads inherit
    // this.
    constexpr int least_priority = 19;
    if (stage.file.cpus_of(node_name(stage.loop.self())).empty()) {
        setpriority(PRIO_PROCESS, 0, least_priority);
    }
    const auto run = [&](journal::Disk& disk) {
        const archive::ArchiverSizes sizes{
            .keep_for = std::chrono::ceil<Duration>(stage.file.archive_keep_days * 24h)};
        stage.loop.run(
            *archive::make_archiver(stage.loop, disk, stage.settings, stage.index(), sizes));
    };
    return with_disk(stage.file, stage.loop, run, reserve_bytes);
}

Result<> run_risk_worker(const Stage& stage) {
    auto executor = stage.file.risk_model == model::Source::built_in
                        ? risk::make_thread_executor(stage.file.risk_slots)
                        : make_program_executor(stage.file);
    stage.loop.run(*risk::make_worker(stage.loop, stage.settings, std::move(executor),
                                      model::model_of(stage.file.risk_model)));
    return {};
}

Result<> run_relay(const Stage& stage) {
    // With many gateways, their pings then wait for the feed's next batch.
    stage.loop.run(*prices::make_relay(stage.loop, stage.settings),
                   4 * stage.settings.centre_gather());
    return {};
}

Result<> run_feed(const Stage& stage) {
    auto moves = open_moved_prices(stage.file, stage.loop);
    if (!moves) return tl::unexpected(moves.error());
    return stage.reference().map([&](const Reference& reference) {
        auto ticks =
            stage.file.feeds == 1
                ? venue::make_random_walk(reference, stage.loop.random(), stage.file.ticks_per_s)
                : venue::make_shared_walk(reference, stage.loop, stage.file.ticks_per_s);
        stage.loop.run(*venue::make_feed(stage.loop, stage.settings, reference, std::move(ticks),
                                         nullptr, std::move(*moves), stage.index()));
    });
}

Result<> run_exchange(const Stage& stage) {
    return run_simulated_exchange(stage.file, stage.loop, stage.settings);
}

Result<> run_console(const Stage& stage) {
    return console::make_node(stage.loop, stage.file, stage.settings.topology)
        .map([&](const auto& node) { stage.loop.run(*node); });
}

Result<> run_on_loop(const config::ClusterFile& file, NodeId self, Result<> (*role)(const Stage&)) {
    const Descriptor signals = runtime::catch_stop_signals();
    const auto member = directory::Member::join(file, self);
    if (!member) return tl::unexpected(member.error());
    runtime::Loop& loop = (*member)->loop();
    loop.watch(signals.get(), [&] { loop.stop(); });
    loop.log(Severity::info, "listening on " + file.address(self).text());
    return role({file, loop, (*member)->settings()}).map([&] {
        loop.log(Severity::info, "stopped");
    });
}

}  // namespace

Result<> run_role(const config::ClusterFile& file, NodeId self) {
    switch (self.role) {
        case Role::gateway:
            return standalone::run_gateway(file, self.index);
        case Role::keeper:
            return run_on_loop(file, self, run_keeper);
        case Role::ledger:
            return run_on_loop(file, self, run_ledger);
        case Role::archiver:
            return run_on_loop(file, self, run_archiver);
        case Role::risk:
            return run_on_loop(file, self, run_risk_worker);
        case Role::prices:
            return run_on_loop(file, self, run_relay);
        case Role::exchange:
            return run_on_loop(file, self, run_exchange);
        case Role::console:
            return run_on_loop(file, self, run_console);
        case Role::feed:
            return run_on_loop(file, self, run_feed);
        default:
            return failure("this program has no such role");
    }
}

}  // namespace headroom::node
