#include "floor.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <vector>

namespace headroom {
namespace {

constexpr std::size_t steps = 240;  // Shares are so many parts of the room.
// An account is tight while each gateway could hold fewer than so many mean orders.
constexpr double tight_orders = 4;

using ByShare = std::array<double, steps + 1>;

// For each gateway, how many orders needed just each share: what it had added in a round trip.
std::vector<ByShare> needs_of(std::span<const Passed> orders, std::uint32_t gateways,
                              std::int64_t round_trip_us) {
    std::vector<ByShare> needs(gateways);
    std::vector<double> lately(gateways);
    double all_lately = 0;
    auto oldest = orders.begin();
    for (const Passed& order : orders) {
        for (; oldest->time_us <= order.time_us - round_trip_us; ++oldest) {
            lately[oldest->gateway] -= oldest->added;
            all_lately -= oldest->added;
        }
        const double room = order.room + all_lately;
        const double need = lately[order.gateway] += order.added;
        all_lately += order.added;
        const double share = order.added > 0 ? std::clamp(need / (room + 1e-9), 0.0, 1.0) : 0;
        ++needs[order.gateway][static_cast<std::size_t>(std::ceil(share * steps))];
    }
    return needs;
}

}  // namespace

Floor floor_of(std::span<const Passed> orders, std::uint32_t gateways, std::int64_t round_trip_us) {
    ByShare best{};  // The most orders that the gateways so far can pass, with each total share.
    std::vector<double> counts;
    for (ByShare passed : needs_of(orders, gateways, round_trip_us)) {
        std::partial_sum(passed.begin(), passed.end(), passed.begin());
        counts.push_back(passed.back());
        for (std::size_t total = steps + 1; passed.back() > 0 && total-- > 0;) {
            double most = 0;
            for (std::size_t own = 0; own <= total; ++own) {
                most = std::max(most, best[total - own] + passed[own]);
            }
            best[total] = most;
        }
    }
    double added = 0;
    double adding = 1e-9;
    for (const Passed& order : orders) {
        added += order.added;
        adding += order.added > 0 ? 1 : 0;
    }
    const auto owner = std::ranges::max_element(counts) - counts.begin();
    const auto forwarded = std::ranges::count_if(orders, [&](const Passed& order) {
        return order.gateway != owner && order.room < tight_orders * gateways * added / adding;
    });
    return {static_cast<double>(orders.size()) - best.back(), static_cast<double>(forwarded)};
}

}  // namespace headroom
