// A whole cluster of the shipped state machines in a simulated world, recording its own history.
#pragma once

#include <cstdio>
#include <set>

#include "archive/archiver.h"
#include "audit/audit.h"
#include "audit/whereabouts.h"
#include "journal/keeper.h"
#include "journal/memory_disk.h"
#include "journal/replica.h"
#include "ledger/policies.h"
#include "simulation/market.h"
#include "simulation/operator.h"
#include "simulation/real_venue.h"
#include "simulation/terminal.h"

namespace headroom::sim {

// The product's timing of leases and failover, with a coarser tick and small tables.
Settings small_settings();

class ShardThreads;

struct Blueprint {
    Reference firm;
    // What ledgers and gateways start with, if that is only the first part of the firm.
    std::optional<Reference> founding;
    Settings settings = small_settings();
    Network network;
    journal::KeeperSizes keeper_sizes{256 << 10};
    journal::ReplicaSizes replica_sizes{8 << 10};
    Duration run_time = 200ms;  // Of a risk run with no holdings.
    Duration run_time_per_holding = 20ms;
    archive::ArchiverSizes archiver_sizes{1 << 10, 4 << 10, 200ms};
    ledger::Policies policies = ledger::best_policies;
    audit::ArraySource arrays;          // If its model gives them.
    std::optional<PostalService> post;  // Without it, ledgers have no lenders.
    bool lenders_spin = true;
    // If set, each shard has a thread, which may take so long to notice a message.
    std::optional<Duration> shard_lag_max;
    // Each exchange is then an adapter in front of a RealVenue.
    bool has_adapters = false;
    bool adapters_send_ahead = true;
    bool moves_accounts = false;  // Whenever faults are injected.
    // If set, each ledger node runs inside what this returns, such as a stopwatch.
    std::function<std::unique_ptr<Node>(std::unique_ptr<Node>)> wrap_ledger;
    std::FILE* log = nullptr;  // If set, gets every fault, log line, trace and answer.
};

struct Traced {
    Duration time{};
    NodeId node;
    Trace trace;
    bool lease_ran = false;  // For a reclaim: the incarnation could still approve.
};

// An order or amend that an exchange took.
struct Accepted {
    Duration time{};
    Token token;
};

struct ExchangeEvent {
    Duration time{};
    std::uint32_t exchange = 0;
    venue::Event event;
};

struct Played {
    Duration time{};
    std::vector<prices::Tick> ticks;
};

class Cluster {
public:
    using Fault = history::FaultAction;

    Cluster(std::uint64_t seed, Blueprint blueprint);
    ~Cluster();

    [[nodiscard]] World& world() { return *world_; }
    [[nodiscard]] const Settings& settings() const { return blueprint_.settings; }
    [[nodiscard]] const Reference& firm() const { return blueprint_.firm; }
    [[nodiscard]] Duration keeps_packs_for() const { return blueprint_.archiver_sizes.keep_for; }
    [[nodiscard]] Post* post() { return post_ ? &*post_ : nullptr; }
    [[nodiscard]] Market& market() { return market_; }
    [[nodiscard]] Operator& tool() { return *tool_; }
    [[nodiscard]] const Operator& tool() const { return *tool_; }
    [[nodiscard]] Terminal& gateway(std::uint32_t index) { return terminals_.at(index); }
    [[nodiscard]] journal::MemoryDisk& disk(NodeId node) { return disks_.at(node); }
    // The last node to have led the shard.
    [[nodiscard]] NodeId leader(std::uint32_t shard) const { return leaders_.at(shard); }
    [[nodiscard]] bool moves_accounts() const { return blueprint_.moves_accounts; }
    // Its times are the world's, in nanoseconds.
    [[nodiscard]] const audit::Whereabouts& whereabouts() const { return whereabouts_; }
    [[nodiscard]] std::uint32_t shard_of(AccountId id) const {
        return whereabouts_.last_shard_of(id);
    }
    [[nodiscard]] const std::vector<Traced>& traces() const { return traces_; }
    [[nodiscard]] const std::vector<std::string>& alerts() const { return alerts_; }
    [[nodiscard]] const std::vector<Accepted>& accepted() const { return accepted_; }
    [[nodiscard]] const std::deque<ExchangeEvent>& exchange_events() const { return events_; }
    [[nodiscard]] const std::deque<RealVenue>& real_venues() const { return real_venues_; }
    [[nodiscard]] const std::vector<Played>& tape() const { return tape_; }

    // Until every shard has done its opening runs and every gateway is ready.
    [[nodiscard]] Result<> wait_until_ready(Duration timeout = 5s);
    void add_risk_worker(std::uint32_t index);
    // Only the new nodes and the tool know of them.
    void add_ledgers(std::uint32_t count);
    // The node's own copy. Only its counts of nodes may change while it runs.
    [[nodiscard]] Settings& settings_of(NodeId node);
    // Until then a node has none of the topology's added shards.
    void restart_with_all_shards(NodeId node);

    // Records the fault or repair, and applies it to the whole node. A rollback goes to the last
    // copy_disk(), and `degrade` is only recorded.
    void apply(Fault fault, NodeId node);
    void copy_disk(NodeId node);
    [[nodiscard]] bool has_shard_threads() const { return blueprint_.shard_lag_max.has_value(); }
    // Stops one thread of a ledger node that is up. It records nothing.
    void pause_shard(NodeId node, std::uint32_t shard, Duration length);
    // Records a fault that the caller applies by itself, such as a cut of one link.
    void record(Fault fault, NodeId node, std::string_view detail = {});

    // With all faults repaired: cancels what is open, and waits for the books to settle and for
    // every dead gateway's budget to come back.
    [[nodiscard]] Result<> settle();
    // Settles, and audits the history. Call it once, last.
    [[nodiscard]] Result<audit::Findings> finish();

private:
    class Venues;
    using DiskFactory = std::function<std::unique_ptr<Node>(Host&, journal::Disk&)>;

    [[nodiscard]] const Reference& founding() const {
        return blueprint_.founding ? *blueprint_.founding : blueprint_.firm;
    }
    void add_nodes();
    void add_exchange(std::uint32_t index);
    void add_ledger(std::uint32_t index);
    std::unique_ptr<Node> make_ledger(Host& host, journal::Disk& disk, std::uint32_t index);
    void add_with_disk(NodeId node, const DiskFactory& make);
    void stop(Fault fault, NodeId node);
    void on_trace(NodeId node, Trace trace);
    [[nodiscard]] Result<> settled();
    [[nodiscard]] Result<> record_books();
    [[nodiscard]] Result<> record_journals();

    Blueprint blueprint_;
    std::map<NodeId, Settings> own_settings_;
    history::Recorder recorder_;
    history::Log<history::FaultRecord> faults_;
    std::map<NodeId, history::Log<history::TraceRecord>> trace_logs_;
    std::vector<Traced> traces_;
    audit::Whereabouts whereabouts_{blueprint_.settings.topology};
    std::vector<std::string> alerts_;
    std::vector<Accepted> accepted_;
    std::deque<ExchangeEvent> events_;
    std::vector<Played> tape_;
    std::vector<NodeId> leaders_;
    std::set<NodeId> rejoining_;
    std::map<std::uint32_t, ShardThreads*> shard_threads_;  // Of each ledger's latest start.
    std::map<NodeId, journal::MemoryDisk> disks_;
    std::map<NodeId, journal::MemoryDisk::Snapshot> disk_copies_;
    std::unique_ptr<World> world_;
    std::optional<Post> post_;
    Market market_;
    std::unique_ptr<Venues> venues_;
    std::deque<RealVenue> real_venues_;
    std::deque<Terminal> terminals_;
    Operator* tool_ = nullptr;
    Duration ready_at_{};
    bool has_added_shards_ = false;
};

}  // namespace headroom::sim
