#include "rivals.h"

namespace headroom::splitting {

using ledger::Pot;
using ledger::Share;

void split_equally(const Pot& pot, std::span<Share> shares) {
    double limit = pot.spare;
    for (const Share& share : shares) limit += share.spent;
    for (Share& share : shares)
        share.target = std::max(0.0, limit / static_cast<double>(shares.size()) - share.spent);
}

void ask_when_low(const Pot& pot, std::span<Share> shares) {
    double free = 0;
    double spent = 0;
    for (const Share& share : shares) {
        free += share.free;
        spent += share.spent;
    }
    const double helping = (pot.spare + spent) / static_cast<double>(2 * shares.size());
    double pool = pot.spare - free;
    for (Share& share : shares) {
        share.target = pot.spare < free ? share.free * pot.spare / free : share.free;
        if (pool <= 0 || (share.free > helping / 4 && share.free >= share.wanted)) continue;
        const double more = std::min(pool, std::max(helping, share.wanted) - share.free);
        share.target += more;
        pool -= more;
    }
}

void level_in_proportion(const Pot& pot, std::span<Share> shares) {
    const double prior = 1 / static_cast<double>(shares.size());
    double weights = 0;
    for (const Share& share : shares) weights += share.weight + prior;
    for (Share& share : shares) share.target = pot.spare * (share.weight + prior) / weights;
}

void keep_at_home(const Pot& pot, std::span<Share> shares) {
    const double even = pot.spare / static_cast<double>(shares.size());
    const double away = pot.flow.mean > 0 ? std::min(4 * pot.flow.mean, even / 2) : even;
    for (Share& share : shares) share.target = away;
    std::max_element(shares.begin(), shares.end(), [](const Share& a, const Share& b) {
        return a.weight < b.weight;
    })->target += (even - away) * static_cast<double>(shares.size());
}

}  // namespace headroom::splitting
