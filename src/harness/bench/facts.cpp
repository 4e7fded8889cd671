#include "bench/facts.h"

#include <sys/utsname.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "bench/scratch.h"

namespace headroom::bench {
namespace {

using Json = nlohmann::ordered_json;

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

Json workload_of(const Source& source) {
    Json keys{{"name", source.name}};
    if (!source.recipe) return keys;
    const workload::Recipe& recipe = *source.recipe;
    keys.update(
        {{"seed", recipe.seed}, {"rate", recipe.orders_per_s}, {"seconds", recipe.seconds}});
    if (recipe.kind == workload::Kind::fragmentation) keys["hot_limit"] = recipe.hot_limit_orders;
    if (recipe.kind == workload::Kind::day) keys["life_speed"] = recipe.life_speed;
    if (recipe.has_shock()) {
        keys["shock_shape"] = name_in(workload::shock_shapes_by_name(), recipe.shock_shape);
        keys["shock_fall"] = recipe.shock_fall;
    }
    return keys;
}

}  // namespace

std::string facts_json(const Source& source, const config::ClusterFile& file, std::uint64_t orders,
                       std::uint64_t journal_bytes, const std::optional<LocalFacts>& local) {
    Json facts{{"workload", workload_of(source)},
               {"hardware", hardware(local ? local->plan.cores : allowed_cpus().size())},
               {"settings", settings(file)},
               {"floor_late_ppm", nullptr},
               {"risk_cores", file.settings.topology.risk_workers * file.risk_slots}};
    if (orders != 0) {
        facts["journal_bytes_per_order"] =
            static_cast<double>(journal_bytes) / static_cast<double>(orders);
    }
    if (local) {
        if (local->floor_late_ppm) facts["floor_late_ppm"] = *local->floor_late_ppm;
        if (!local->plan.risk_cpus.empty()) facts["risk_cores"] = local->plan.risk_cores;
        facts["set_up_s"] = seconds_in(local->set_up);
        // A run in which they did has failed before it gets here.
        facts["settings"]["gateways_share_memory"] = false;
        facts["settings"]["check_cores"] = local->plan.check_cores;
        facts["settings"]["waiting"] = name_in(waitings_by_name(), local->plan.waiting);
    }
    // A folder's name need not be UTF-8.
    return facts.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace headroom::bench
