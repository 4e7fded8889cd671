#include "bench/layout.h"

namespace headroom::bench {
namespace {

// A simulated exchange is one thread. It stands for the outside world, so it must not be what
// limits a run.
constexpr double exchange_orders_per_s = 500'000;

// Three leaders are wholly busy on a wild day at a firm's peak. See journal/leader-cost.md.
constexpr double peak_orders_per_s = 1'500'000;
// But on one machine a fourth leader's core does more for the checks. See journal/sharing-cores.md.
constexpr double one_machine_peak_orders_per_s = 3'000'000;
constexpr std::size_t many_accounts = 500'000;
constexpr std::uint32_t peak_shards = 4;
// Beside the leaders'. A leader that has to share its core stops accounts by its late word.
constexpr std::size_t centre_cores_min = 2;

// Each role's nodes go to three sites in turn. Exchanges stand outside, and so does a lone feed.
void place_in_sites(config::ClusterFile& file) {
    for (const std::string& name : file.process_names()) {
        const std::string role = config::role_of(name);
        if (role == "exchange" || (role == "feed" && file.feeds == 1)) continue;
        file.placements[name].site =
            fmt::format("site:{}", std::stoul(name.substr(role.size() + 1)) % 3);
    }
}

}  // namespace

Result<config::ClusterFile> wanted_cluster(const RunOptions& options) {
    auto file = options.config.empty() ? config::ClusterFile{} : config::load(options.config);
    if (!file) return file;
    Topology& topology = file->settings.topology;
    if (options.shards != 0) topology.shards = options.shards;
    if (options.answer_when) file->settings.answer_when = *options.answer_when;
    if (options.round_trip_ms != 0) {
        file->link_delay = Duration(static_cast<std::int64_t>(options.round_trip_ms * 1e6 / 2));
    }
    if (options.centre_trip_ms != 0) {
        file->centre_delay = Duration(static_cast<std::int64_t>(options.centre_trip_ms * 1e6 / 2));
    }
    const Duration least(std::llround(options.round_trip_min_us * 1e3));
    file->round_trip_min = std::max(file->round_trip_min, least);
    if (options.sockets) file->shared_memory = false;
    topology.keepers = std::max(topology.keepers, 3U);
    topology.price_relays = std::max(topology.price_relays, 2U);
    topology.risk_workers = std::max(topology.risk_workers, 2U);
    file->etcd_members = std::max(file->etcd_members, 3U);
    file->feeds = options.config.empty() ? 2 : std::max(file->feeds, 1U);
    file->settings.archivers = options.archives ? 1 : 0;
    file->settings.trim_after = {};
    if (!options.live) file->consoles = 0;
    return file;
}

void lay_out(config::ClusterFile& file, const RunOptions& options, const Prepared& prepared,
             const Scratch& scratch) {
    Topology& topology = file.settings.topology;
    topology.gateways = prepared.orders_by_gateway.size();
    const double orders_per_s =
        static_cast<double>(prepared.orders()) * 1e6 / std::max<double>(1e6, prepared.length_us);
    // What docs/operations.md advises for a firm's peak: more shards, and a node for each replica.
    if (options.config.empty()) {
        const double peak =
            options.hosts.names.empty() ? one_machine_peak_orders_per_s : peak_orders_per_s;
        if (options.shards == 0 &&
            (orders_per_s >= peak || prepared.reference.accounts().size() >= many_accounts))
            topology.shards = peak_shards;
        topology.ledgers = std::min(3 * (topology.shards + options.added_shards), shards_max);
    }
    topology.shards += options.added_shards;
    topology.added_shards += options.added_shards;
    topology.ledgers = options.ledgers != 0 ? options.ledgers : std::max(topology.ledgers, 3U);
    const auto needed =
        static_cast<std::uint32_t>(std::lround(orders_per_s / exchange_orders_per_s));
    topology.exchanges = options.exchanges != 0
                             ? options.exchanges
                             : std::clamp(needed, topology.exchanges, exchanges_max);
    // A gateway's ring should hold a second of its orders.
    const double busiest = static_cast<double>(std::ranges::max(prepared.orders_by_gateway)) /
                           static_cast<double>(std::max<std::uint64_t>(1, prepared.orders()));
    while (options.config.empty() && file.settings.ring_records < busiest * orders_per_s) {
        file.settings.ring_records *= 2;
    }

    // The file may describe a real cluster. Nothing of that one's hosts or data is touched.
    const config::ClusterFile defaults;
    file.host = defaults.host;
    file.base_port = defaults.base_port;
    file.placements.clear();
    if (file.site_delay != Duration{}) place_in_sites(file);
    file.secret_file.clear();
    file.data_folder = scratch.disk() / "data";
    file.reference_folder = scratch.disk() / "reference";
    file.history_folder = scratch.bulk() / "history";
    file.ring_folder = scratch.bulk() / "rings";
    file.cpus.clear();
}

CoreWishes with_needs(CoreWishes wishes, const config::ClusterFile& file) {
    const Topology& topology = file.settings.topology;
    // An exchange falls seconds behind if it has to share with the agents. It needs half a core.
    if (wishes.exchange_cores == 0) wishes.exchange_cores = (3 * topology.exchanges + 1) / 4;
    wishes.lender_cores = file.settings.loan_wait > Duration{} ? 1 : 0;
    // Everything waits for these, so they never queue behind the many agent threads.
    if (wishes.centre_cores == 0) {
        wishes.centre_cores = std::min(topology.shards, topology.ledgers) + topology.keepers;
    }
    return wishes;
}

void place_on_cores(config::ClusterFile& file, const CoreWishes& wishes, CorePlan& plan) {
    const Topology& topology = file.settings.topology;
    file.risk_slots = risk_slots_for(plan.risk_cores, topology.risk_workers);
    if (!plan.risk_cpus.empty()) file.cpus["risk"] = plan.risk_cpus;
    const std::vector<int> own = set_aside_cores(plan, wishes.exchange_cores);
    for (std::uint32_t index = 0; index < topology.exchanges && !own.empty(); ++index) {
        file.placements[node_name({Role::exchange, index})].cpus =
            own.size() < topology.exchanges ? own : std::vector{own[index]};
    }
    if (const auto cpus = set_aside_cores(plan, wishes.lender_cores); !cpus.empty()) {
        file.cpus["lender"] = cpus;
    }
    std::vector<int> centre = set_aside_cores(plan, wishes.centre_cores);
    if (centre.empty()) return;
    // A node's further shards have threads, which get what the keepers can spare.
    const std::size_t spare =
        centre.size() - std::min<std::size_t>(centre.size(), topology.keepers);
    const std::size_t leaders =
        std::min<std::size_t>(topology.shards, std::max<std::size_t>(topology.ledgers, spare));
    if (centre.size() >= leaders + centre_cores_min) {
        file.cpus["leader"].assign(centre.end() - std::ptrdiff_t(leaders), centre.end());
        centre.resize(centre.size() - leaders);
    }
    for (const char* role : {"ledger", "keeper", "prices", "feed"}) file.cpus[role] = centre;
}

}  // namespace headroom::bench
