// Splits an account's spare budget so that the next order, wherever it comes, most likely fits.
#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "ledger/policies.h"

namespace headroom::ledger {
namespace {

using Order = boost::container::small_vector<Share*, 256>;

// A roomy account keeps this part at the ledger, so that a refill needs no recall.
constexpr double reserve_part = 0.1;
// A share of less than so many mean orders is a sliver, and does more good elsewhere.
constexpr double sliver_orders = 1.0;

// The largest refused order comes first, so small ones can't starve it. The others together get at
// most half, since most refused orders never come again.
double serve_wanted(double spare, std::span<Share> shares, Order& served) {
    for (Share& share : shares) {
        if (share.wanted > 0 && share.wanted <= spare) served.push_back(&share);
    }
    std::sort(served.begin(), served.end(),
              [](Share* a, Share* b) { return a->wanted > b->wanted; });
    double taken = 0;
    const auto passed_over = [&](Share* share) {
        if (taken > 0 && taken + share->wanted > spare / 2) return true;
        taken += share->wanted;
        return false;
    };
    served.erase(std::remove_if(served.begin(), served.end(), passed_over), served.end());
    return taken;
}

// A gateway needs room for one large order, which grows only slowly with its part of the flow, and
// for the random walk of orders and releases over a round trip, which grows as the square root.
double need_of(const Pot& pot, const Share& share, double gateways) {
    const double part = (share.weight + 1 / gateways) / (pot.flow.orders_seen + 1);
    const double root = std::sqrt(part);
    return std::sqrt(root) + 0.5 * root * std::sqrt(pot.flow.orders_per_s * pot.round_trip_s);
}

// Leaves a need only on as many gateways as can hold a useful amount, and returns their sum. One
// that holds budget already is preferred, or it would bounce between equals.
double drop_slivers(double spare, double sliver, std::span<Share> shares) {
    const auto rank = [&](const Share* share) {
        return share->target * (1 + 0.3 * std::min(share->free / sliver, 1.0));
    };
    Order order;
    for (Share& share : shares) order.push_back(&share);
    std::sort(order.begin(), order.end(), [&](Share* a, Share* b) { return rank(a) > rank(b); });
    double needs = 0;
    for (Share* share : order) {
        if (needs > 0 && spare * share->target / (needs + share->target) < sliver)
            share->target = 0;
        needs += share->target;
    }
    return needs;
}

}  // namespace

void level_by_demand(const Pot& pot, std::span<Share> shares) {
    Order served;
    double spare = pot.spare - serve_wanted(pot.spare, shares, served);
    if (spare > 8 * pot.flow.large) spare *= 1 - reserve_part;

    double needs = 0;
    double least = HUGE_VAL;
    for (Share& share : shares) {
        share.target = need_of(pot, share, static_cast<double>(shares.size()));
        needs += share.target;
        least = std::min(least, share.target);
    }
    const double sliver = sliver_orders * pot.flow.mean;
    if (spare * least / needs < sliver) needs = drop_slivers(spare, sliver, shares);
    for (Share& share : shares) share.target *= spare / needs;
    for (Share* share : served) share->target += share->wanted;
}

}  // namespace headroom::ledger
