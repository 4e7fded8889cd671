// In which settings the nodes of one cluster may differ, as they do during a change.
#include "config/terms.h"
#include "config/text_values.h"

namespace headroom::config {
namespace {

// Any other must be equal, so that a new setting is safe until someone has shown that no node
// relies on another's. journal/rolling-changes.md goes through them.
constexpr auto rolling_terms = std::to_array<std::string_view>({
    // They only size or pace the node that reads them.
    "tick",
    "loan_wait",
    "run_age_max",
    "ring_records",
    "open_orders_max",
    "connections_max",
    "answers_remembered",
    // Each node holds to its own bound on prices, by its own clock.
    "price_threshold",
    "market_collar",
    "price_age_max",
    "price_grace",
    "blind_max",
    "gain_wait",
    // Who leads a shard rests on the keepers' fence, and not on who stands by or when they bid.
    "ledgers",
    // Each adapter has its own, and states them only for `status`.
    "the venue file",
    "listings.csv",
    // These only within the reliances below.
    "leader_heartbeat",
    "leader_timeout",
    "lease_renewal",
    "unsaved_age_max",
});

// One node's `used` must be within so many times another's `expected`.
struct Reliance {
    const char* used;
    const char* expected;
    double times;
};
constexpr std::array reliances{
    // A leader that is well would be unseated,
    Reliance{"leader_heartbeat", "leader_timeout", 0.5},
    // or would take its gateways for cut off.
    Reliance{"lease_renewal", "lease_renewal", 1.5},
    // An exchange would forget orders that a dead gateway had not saved.
    Reliance{"unsaved_age_max", "unsaved_age_max", 1.5},
};

std::optional<Duration> duration_in(const runtime::Terms& terms, const std::string& name) {
    const auto found = terms.find(name);
    if (found == terms.end()) return std::nullopt;
    return parse_duration(found->second).value_or(Duration{});
}

std::string broken_reliance(const runtime::Terms& one, const runtime::Terms& other) {
    for (const auto& [used, expected, times] : reliances) {
        const auto value = duration_in(one, used);
        const auto bound = duration_in(other, expected);
        if (!value || !bound || *value <= times * *bound) continue;
        return fmt::format(
            "{} of {} is over {} times another node's {} of {}; change it in smaller steps", used,
            duration_text(*value), times, expected, duration_text(*bound));
    }
    return {};
}

}  // namespace

std::string objections(const runtime::Terms& here, const runtime::Terms& there) {
    if (runtime::differences(here, there).empty()) return {};
    runtime::Terms fixed = here;
    for (const std::string_view name : rolling_terms) fixed.erase(std::string(name));
    if (std::string unlike = runtime::differences(fixed, there); !unlike.empty()) return unlike;
    if (std::string broken = broken_reliance(here, there); !broken.empty()) return broken;
    return broken_reliance(there, here);
}

}  // namespace headroom::config
