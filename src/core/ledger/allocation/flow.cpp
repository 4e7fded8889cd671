#include "ledger/allocation/flow.h"

#include <algorithm>
#include <cmath>

namespace headroom::ledger {
namespace {

// Visits are remembered by count, so a quiet account's history lasts and a busy one's is fresh.
// Those that send runs of orders change gateways sooner, and lose more by it.
constexpr double places_remembered_lone_orders = 512;
constexpr double places_remembered_lone_s = 0.5;
constexpr double places_remembered_visits = 20;
constexpr double places_remembered_s = 0.15;
constexpr double sizes_remembered_orders = 2048;
constexpr double rate_remembered_s = 1;
constexpr double surge_remembered_s = 2;
constexpr double use_remembered_s = 60;

// Until an account has sent about so many orders, its sizes are taken to have a sigma of one.
constexpr double prior_orders = 16;
constexpr double sigma_min = 0.1;
constexpr double sigma_max = 1.5;
constexpr double large_deviations = 3.5;
constexpr double freak_means = 50;

// A burst may fill a basket of so many mean orders, or be so many times the last fall in use. Room
// for it is taken from the allowance, and held up by a change of leader, so it gets at most this
// part of the spare.
constexpr double basket_orders = 1000;
constexpr double burst_falls = 1.5;
constexpr double burst_part_max = 0.85;

}  // namespace

double Flow::size_at(double deviations) const {
    return mean * std::exp(sigma * (deviations - sigma / 2));
}

double Flow::burst(double used, double spare) const {
    return std::min(std::max(basket_orders * mean - used, burst_falls * (used_max - used)),
                    burst_part_max * spare);
}

void Flow::gather(Sample& sample, const Sample& report) const {
    const double orders = report.orders;
    const double sizes = report.sizes;
    const double squares = report.squares;
    if (!(orders > 0 && sizes > 0 && squares > 0 && std::isfinite(sizes + squares))) return;
    // This is the largest order's size if it dwarfs the others, and otherwise less.
    const double largest = squares / sizes;
    const double cut = mean > 0 ? std::min(1.0, freak_means * mean / largest) : 1;
    sample.orders += orders;
    sample.visits += report.visits;
    sample.sizes += sizes * cut;
    sample.squares += squares * cut * cut;
    sample.largest = std::max(sample.largest, largest);
}

double Flow::learn(const Sample& sample, double elapsed_s) {
    orders_per_s = (orders_per_s * rate_remembered_s + sample.orders) /
                   (rate_remembered_s + std::min(elapsed_s, rate_remembered_s));
    surge /= 1 + elapsed_s / surge_remembered_s;
    used_max /= 1 + elapsed_s / use_remembered_s;
    if (sample.orders == 0) return 1;

    const double sizes_kept = sizes_remembered_orders / (sizes_remembered_orders + sample.orders);
    remembered = {remembered.orders * sizes_kept + sample.orders,
                  remembered.sizes * sizes_kept + sample.sizes,
                  remembered.squares * sizes_kept + sample.squares,
                  std::max(remembered.largest * sizes_kept, sample.largest),
                  remembered.visits * sizes_kept + sample.visits};
    run = std::max(remembered.orders / remembered.visits, 1.0);
    mean = remembered.sizes / remembered.orders;
    const double variance = std::log(remembered.squares / remembered.sizes / mean);
    const double trust = remembered.orders / (remembered.orders + prior_orders);
    sigma = std::sqrt(
        std::clamp(trust * variance + (1 - trust), sigma_min * sigma_min, sigma_max * sigma_max));
    large = std::max(remembered.largest, size_at(large_deviations));

    const double memory_s = std::max(places_remembered_lone_s / run, places_remembered_s);
    const double memory = std::max({places_remembered_lone_orders / (run * run),
                                    places_remembered_visits, orders_per_s / run * memory_s});
    const double kept = memory / (memory + sample.visits);
    visits_seen = (visits_seen + sample.visits) * kept;
    return kept;
}

}  // namespace headroom::ledger
