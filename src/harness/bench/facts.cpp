#include "bench/facts.h"

#include <sys/utsname.h>

#include <fstream>

#include "audit/histogram.h"
#include "bench/cpu_meter.h"
#include "bench/scratch.h"

namespace headroom::bench {
namespace {

template <class Value>
std::string name_in(const std::map<std::string, Value>& names, Value value) {
    const auto found = std::find_if(names.begin(), names.end(),
                                    [&](const auto& entry) { return entry.second == value; });
    return found->first;
}

Json hardware(std::size_t cores) {
    std::ifstream lines("/proc/cpuinfo");
    std::string line;
    while (std::getline(lines, line) && !line.starts_with("model name")) {
    }
    utsname system{};
    uname(&system);
    return {{"cpu", lines ? line.substr(line.find(": ") + 2) : system.machine},
            {"cores", cores},
            {"memory_gib", memory_bytes("MemTotal") >> 30},
            {"kernel", system.release}};
}

Json settings(const config::ClusterFile& file) {
    const Topology& topology = file.settings.topology;
    Json keys{{"shards", topology.shards},
              {"ledgers", topology.ledgers},
              {"keepers", topology.keepers},
              {"etcd_members", file.etcd_members},
              {"price_relays", topology.price_relays},
              {"risk_workers", topology.risk_workers},
              {"exchanges", topology.exchanges},
              {"added_round_trip_ms", 2e3 * seconds_in(file.link_delay)},
              {"added_centre_trip_ms", 2e3 * seconds_in(file.centre_delay)},
              {"round_trip_min_us", static_cast<double>(file.round_trip_min.count()) / 1e3},
              {"links", file.shared_memory ? "shared memory" : "sockets"}};
    visit_settings(file.settings, [&]<class Value>(const std::string& key, const Value& value) {
        if constexpr (std::is_same_v<Value, Duration>) {
            keys[key + "_ms"] = static_cast<double>(value.count()) / 1e6;
        } else if constexpr (std::is_same_v<Value, AnswerWhen>) {
            keys[key] = answer_when_names[raw(value)];
        } else {
            keys[key] = value;
        }
    });
    return keys;
}

Json spread_of(const std::vector<double>& times_us) {
    if (times_us.empty()) return nullptr;
    audit::Histogram times;
    for (const double time_us : times_us) times.add(std::llround(time_us));
    return {{"min", times.min()},
            {"p50", times.quantile(0.5)},
            {"p99", times.quantile(0.99)},
            {"max", times.max()}};
}

void add_measures(Json& facts, const RunFacts& run) {
    CoresUsed cores;
    double floor_orders = 0;
    double floor_late = 0;
    double stolen = 0;
    std::vector<double> round_trips_us;
    for (Json machine : run.machines) {
        for (const auto& [key, used] : machine["cores_used"].items())
            cores[key] += used.get<double>();
        if (const Json& late_ppm = machine["floor_late_ppm"]; late_ppm.is_number()) {
            floor_orders += machine["orders"].get<double>();
            floor_late += machine["orders"].get<double>() * late_ppm.get<double>();
        }
        stolen += machine["cores_stolen"].get<double>();
        std::ranges::copy(machine["round_trips_us"], std::back_inserter(round_trips_us));
        machine.erase("round_trips_us");
        if (run.machines.size() > 1) facts["machines"].push_back(machine);
        if (run.machines.size() == 1) facts["turns"] = machine["turns"];
    }
    if (floor_orders > 0) facts["floor_late_ppm"] = floor_late / floor_orders;
    facts["cores_used"] = cores;
    facts["cores_stolen"] = stolen;
    // Runs yield to everything else, so the cores that they may use say little.
    facts["risk_cores"] = cores["risk"];
    std::vector<double> idle_round_trips_us;
    // Clocks drift, so these hold all through the run. See audit/clocks.h.
    for (std::size_t other = 0; other < run.leads_before.size(); ++other) {
        const Hosts::Lead before = run.leads_before[other];
        const Hosts::Lead after = run.leads_after[other];
        idle_round_trips_us.push_back(seconds_in(before.most - before.least) * 1e6);
        facts["machines"][other + 1]["clock_lead_ns"] = {
            std::min(before.least, after.least).count(), std::max(before.most, after.most).count()};
    }
    Json& links = facts["links"];
    links["idle_round_trip_us"] = spread_of(idle_round_trips_us);
    links["ledger_round_trip_us"] = spread_of(round_trips_us);
    const Json& idle = links["idle_round_trip_us"];
    const Json& settings = facts.at("settings");
    const double added_us = (settings.at("added_round_trip_ms").get<double>() +
                             settings.at("added_centre_trip_ms").get<double>()) *
                            1e3;
    links["floor_trip_us"] =
        std::max(settings.at("round_trip_min_us").get<double>(),
                 added_us + (idle.is_null() ? 0 : idle.at("p50").get<double>()));
}

void add_mock_network(Json& facts, const RunFacts& run) {
    facts["settings"].update({{"links", "mock machines"},
                              {"added_round_trip_ms", 2e3 * seconds_in(run.mock_delay)},
                              {"jitter_ms", run.mock.jitter_ms},
                              {"packet_rate", run.mock.packets_per_s},
                              {"stall_rate", run.mock.stalls_per_s}});
    facts["links"]["per_s_by_role"] = run.machines.front().at("per_s_by_role");
}

void add_plan(Json& settings, const CorePlan& plan, const config::ClusterFile& file) {
    settings["check_cores"] = plan.check_cores;
    settings["agent_cores"] = plan.service_cpus.size();
    settings["centre_cores"] = file.cpus_of("ledger:0").size() + file.cpus_of("leader").size();
    settings["waiting"] = name_in(waitings_by_name(), plan.waiting);
}

}  // namespace

Json workload_of(const Source& source) {
    Json keys{{"name", source.name}};
    if (!source.recipe) return keys;
    const workload::Recipe& recipe = *source.recipe;
    keys.update({{"seed", recipe.seed},
                 {"rate", recipe.orders_per_s},
                 {"seconds", recipe.seconds},
                 {"accounts", recipe.accounts},
                 {"tick_rate", recipe.ticks_per_s}});
    if (recipe.kind == workload::Kind::fragmentation) keys["hot_limit"] = recipe.hot_limit_orders;
    if (recipe.kind == workload::Kind::day) keys["life_speed"] = recipe.life_speed;
    if (recipe.kind == workload::Kind::large) keys["instruments"] = recipe.instruments;
    if (recipe.rush != workload::Rush::none)
        keys["rush"] = name_in(workload::rushes_by_name(), recipe.rush);
    if (recipe.routed) keys["routed"] = true;
    if (recipe.has_shock()) {
        keys["shock_shape"] = name_in(workload::shock_shapes_by_name(), recipe.shock_shape);
        keys["shock_fall"] = recipe.shock_fall;
    }
    return keys;
}

std::string facts_json(const Source& source, const config::ClusterFile& file, std::uint64_t orders,
                       const GatewayTotals& totals, const std::optional<RunFacts>& run) {
    Json facts{{"workload", workload_of(source)},
               {"hardware", hardware(run ? run->plan.cores : allowed_cpus().size())},
               {"settings", settings(file)},
               {"floor_late_ppm", nullptr},
               {"cores_used", nullptr}};
    facts["settings"]["risk_threads"] = file.settings.topology.risk_workers * file.risk_slots;
    for (std::size_t cause = 0; cause < price_cause_names.size(); ++cause)
        facts["price_move_by_cause"][price_cause_names[cause]] = totals.price_moves[cause];
    if (orders != 0) {
        facts["journal_bytes_per_order"] =
            static_cast<double>(totals.journal_bytes) / static_cast<double>(orders);
    }
    if (run) {
        if (run->mock.is_used) add_mock_network(facts, *run);
        add_measures(facts, *run);
        facts["set_up_s"] = seconds_in(run->set_up);
        // A run in which they did has failed before it gets here.
        facts["settings"]["gateways_share_memory"] = false;
        if (run->machines.size() == 1) add_plan(facts["settings"], run->plan, file);
    }
    // A folder's name need not be UTF-8.
    return facts.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace headroom::bench
