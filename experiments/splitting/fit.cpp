// Splits an account's spare budget so that the next order, wherever it comes, most likely fits.
//
// Shares in proportion to demand fail, because a gateway with a hundredth of the orders still gets
// whole ones. The best split gives the last unit of budget the same chance of being needed on every
// gateway: the chance that the next order comes there, times the density of sizes at its share.
// With log-normal sizes, that puts a share z = sqrt(2 ln(chance / price)) deviations above the
// commonest size, for the one price at which the shares add up. A gateway whose chance is too near
// the price would get a sliver that fits almost nothing, and gets none.
//
// journal/fragmentation.md has the measurements behind the constants.
#include <array>
#include <boost/container/small_vector.hpp>
#include <numbers>
#include <numeric>

#include "rivals.h"

namespace headroom::splitting {
namespace {

using namespace ledger;

// So much of each gateway's count of orders is put down to luck, and shared out evenly.
constexpr double luck_orders = 0.6;
// A gateway that holds budget counts as this much likelier, or it would bounce between equals.
constexpr double holder_advantage = 1.3;
// A gateway is on its own for so many round trips, while orders and releases push its budget about.
constexpr double alone_round_trips = 2;
constexpr double walk_weight = 0.25;
constexpr double walks_part_max = 0.25;
// More than this many deviations is no use against single orders.
constexpr double deviations_max = 5.5;
// What is left over goes in these parts to all alike and to the busy, against bursts. The rest
// stays at the ledger, where a refill needs no recall.
constexpr double leftover_even_part = 0.45;
constexpr double leftover_busy_part = 0.25;
// A little stays there even with nothing left over, and more before the first order shows where.
constexpr double reserve_part = 0.03;
constexpr double reserve_from_orders = 30;
constexpr double blind_reserve_part = 0.1;
// A refill is due at these parts of a need, and of a part of the leftover.
constexpr double low_busy = 0.75;
constexpr double low_idle = 0.6;
constexpr double low_leftover = 0.3;

// Gateways whose chances are within half a power of two are worked out together, so the search for
// the price costs the same for any number of them.
constexpr int grades = 48;
constexpr double grade_log_step = std::numbers::ln2 / 2;
constexpr int price_halvings = 10;

struct Grade {
    int index = 0;  // It grows as the chance falls.
    double members = 0;
    double walk = 0;  // What one more deviation needs for the orders and releases of a busy moment.
    double need = 0;  // Of each member.
};
using Grades = boost::container::small_vector<Grade, grades>;
template <class Value>
using PerShare = boost::container::small_vector<Value, 256>;

int grade_of(double chance) {
    return std::clamp(1 - std::ilogb(chance * chance + 1e-30), 0, grades - 1);
}

// The chance that the next order comes to each gateway.
PerShare<double> chances_of(std::span<const Share> shares) {
    double orders = 1e-9;
    double luck = orders;
    double pairs_together = 0;
    const double popularity = 1 / static_cast<double>(shares.size());
    for (const Share& share : shares) {
        orders += share.weight;
        luck += std::min(share.weight, luck_orders);
        pairs_together += share.weight * std::max(share.weight - 1, 0.0);
    }
    // An account that returns to a gateway no more often than chance would have it has no habits.
    // The prior is two pairs of orders, of which one came to the same gateway.
    const double pairs = orders * std::max(orders - 1, 0.0);
    const double habit = (pairs_together - popularity * pairs + 1) / (pairs + 2);
    const double trust = std::clamp(2 * habit * orders, 0.0, 1.0);
    PerShare<double> chances(shares.size());
    const double trust_per_order = trust / orders;
    std::transform(shares.begin(), shares.end(), chances.begin(), [&](const Share& share) {
        const double own = std::max(share.weight - luck_orders, 0.0) + luck * popularity;
        return trust_per_order * own + (1 - trust) * popularity;
    });
    return chances;
}

Grades sort_into_grades(const Pot& pot, const PerShare<double>& chances,
                        const PerShare<int>& graded) {
    std::array<double, grades> members{};
    std::array<double, grades> summed_chances{};
    for (std::size_t place = 0; place < chances.size(); ++place) {
        ++members[graded[place]];
        summed_chances[graded[place]] += chances[place];
    }
    const Flow& flow = pot.flow;
    const double root_mean_square = flow.mean * std::exp(flow.sigma * flow.sigma / 2);
    Grades all;
    for (int index = 0; index < grades; ++index) {
        if (members[index] == 0) continue;
        const double orders = flow.orders_per_s * alone_round_trips * pot.round_trip_s *
                              summed_chances[index] / members[index];
        // Each order has a release. With less than one order in the time, there is hardly a walk.
        const double steps = 2 * orders * std::min(1.0, orders);
        all.push_back({index, members[index], walk_weight * root_mean_square * std::sqrt(steps)});
    }
    // Walks that can't be covered anyway must not crowd the less likely gateways out.
    double walks = 0;
    for (const Grade& grade : all) walks += grade.walk * grade.members;
    const double walks_max = walks_part_max * pot.spare;
    for (Grade& grade : all) grade.walk *= walks > walks_max ? walks_max / walks : 1;
    return all;
}

// Sets the needs at a price, given as a grade, and returns their sum.
double needs_at(const Flow& flow, double price, Grades& all) {
    // About where a share passes the most orders for its size.
    const double sliver = std::max(0.3, 1.5 - 1.2 * flow.sigma);
    double sum = 0;
    for (Grade& grade : all) {
        const double square = 2 * grade_log_step * (price - grade.index);
        const double z = std::min(std::sqrt(std::max(square, 0.0)), deviations_max);
        grade.need = z < sliver ? 0 : flow.size_at(z - flow.sigma) + z * grade.walk;
        sum += grade.need * grade.members;
    }
    return sum;
}

// Sets needs that add up to `spare` or just over, unless there is more than can be needed.
double find_needs(const Flow& flow, double spare, Grades& all) {
    double dear = all.front().index;
    double cheap = all.back().index + deviations_max * deviations_max / (2 * grade_log_step);
    const double most = needs_at(flow, cheap, all);
    if (most <= spare) return most;
    for (int halving = 0; halving < price_halvings; ++halving) {
        const double price = (dear + cheap) / 2;
        (needs_at(flow, price, all) < spare ? dear : cheap) = price;
    }
    return needs_at(flow, cheap, all);
}

PerShare<double> needs_of(const Pot& pot, double spare, std::span<const Share> shares,
                          const PerShare<double>& chances) {
    PerShare<int> graded(shares.size());
    for (std::size_t place = 0; place < shares.size(); ++place) {
        const bool holds = shares[place].free > pot.flow.mean / 8;
        graded[place] = grade_of(chances[place] * (holds ? holder_advantage : 1));
    }
    Grades all = sort_into_grades(pot, chances, graded);
    const double excess = find_needs(pot.flow, spare, all) - spare;
    std::array<double, grades> need_of{};
    Grade last = all.front();
    for (const Grade& grade : all) {
        need_of[grade.index] = grade.need;
        if (grade.need > 0) last = grade;
    }
    PerShare<double> needs(shares.size());
    std::transform(graded.begin(), graded.end(), needs.begin(),
                   [&](int index) { return need_of[index]; });

    // The last grade that gets anything may have more members than can be served.
    // Serving one too many trims every share, which is ruin if the orders are all of one size.
    const double trim_max = std::min(pot.flow.sigma, 1.0) / 2;
    double unserved = excess > 0 ? std::ceil(excess / last.need - trim_max) : 0;
    if (last.index == all.front().index) unserved = std::min(unserved, last.members - 1);
    for (const double free_max : {last.need / 2, HUGE_VAL}) {
        for (std::size_t place = 0; place < shares.size() && unserved > 0; ++place) {
            if (graded[place] != last.index || needs[place] == 0 || shares[place].free > free_max) {
                continue;
            }
            needs[place] = 0;
            --unserved;
        }
    }
    return needs;
}

}  // namespace

void level_by_fit(const Pot& pot, std::span<Share> shares) {
    double spare = std::max(0.0, pot.spare - serve_wanted(pot.spare, shares));
    const double even = 1 / static_cast<double>(shares.size());
    if (pot.flow.mean <= 0 || spare == 0) {
        const double part = spare * (1 - blind_reserve_part) * even;
        for (Share& share : shares) {
            share.low = share.target + low_busy * part;
            share.target += part;
        }
        return;
    }
    if (spare > reserve_from_orders * pot.flow.mean) spare *= 1 - reserve_part;
    const PerShare<double> chances = chances_of(shares);
    const PerShare<double> needs = needs_of(pot, spare, shares, chances);
    const double needed = std::accumulate(needs.begin(), needs.end(), 0.0);
    const bool all_served = std::ranges::min(needs) > 0;
    const bool roomy = all_served && needed < 0.9 * spare;
    const double scale = roomy ? 1 : spare / needed;
    const double leftover = roomy ? spare - needed : 0;
    for (std::size_t place = 0; place < shares.size(); ++place) {
        Share& share = shares[place];
        const double need = needs[place] * scale;
        const double extra =
            leftover * (leftover_even_part * even + leftover_busy_part * chances[place]);
        const double low = chances[place] > even / 2 ? low_busy : low_idle;
        share.low = share.target + low * need + low_leftover * extra;
        share.target += need + extra;
    }
}

}  // namespace headroom::splitting
