#include "traffic.h"

#include <fmt/core.h>

#include <map>

#include "venue/script.h"
#include "workload/generator.h"

namespace headroom::splitting {
namespace {

using workload::Dice;

// The one instrument is charged about 1 a lot.
constexpr double mean_lots = 100;
constexpr Price lot_price{10'000'000};

enum class Sizes { log_normal, narrow, pareto, equal };
enum class Spread { zipf, homes, uniform };

// Amounts are in mean orders.
struct Habit {
    std::string name;
    std::uint32_t accounts = 1;
    double orders_per_s = 0;
    double limit = 0;
    double demand = 0.85;  // What would be open if all were approved, as a part of the limit.
    Spread spread = Spread::zipf;
    double shift_s = 2;  // For Zipf flow.
    Sizes sizes = Sizes::log_normal;
    double fill_chance = 0;
    double silent_s = 0;  // All orders come after this.
    double giant = 0;     // Twice a second comes an order of this part of the limit, with a retry.
};

double draw_size(Dice& dice, Sizes sizes) {
    if (sizes == Sizes::equal) return 1;
    if (sizes == Sizes::pareto)
        return std::min(40.0, std::pow(1 - dice.fraction(), -1 / 1.5) / 2.8);
    return std::min(40.0, dice.heavy_tailed(sizes == Sizes::narrow ? 0.5 : 1));
}

workload::Weights draw_spread(Dice& dice, Spread spread) {
    std::vector<double> shares(gateways, 1.0 / gateways);
    if (spread == Spread::zipf) {
        const std::vector<double> by_rank = workload::zipf_shares(gateways, 1);
        const std::vector<std::uint32_t> ranks = dice.permutation(gateways);
        for (std::uint32_t gateway = 0; gateway < gateways; ++gateway)
            shares[gateway] = by_rank[ranks[gateway]];
    } else if (spread == Spread::homes) {
        const std::uint32_t homes = dice.below(3) + 1;
        for (std::uint32_t home = 0; home < homes; ++home)
            shares[dice.below(gateways)] += 32 * dice.heavy_tailed(0.7) / homes;
    }
    return {shares.begin(), shares.end()};
}

// All are buys, since the ledger would net opposite fills and the checkers that score it do not.
void add_orders(Dice& dice, const Habit& habit, AccountId account, double seconds,
                std::vector<Arrival>& arrivals) {
    const double life_s = habit.demand * habit.limit / habit.orders_per_s;
    const auto add = [&](double time_s, std::uint32_t gateway, double size, double lives_s) {
        const int lots = std::max(1, static_cast<int>(size * mean_lots));
        const auto life_us = 1 + static_cast<std::uint64_t>(lives_s * 1e6);
        arrivals.push_back(
            {workload::ScheduledOrder{.time_us = static_cast<std::int64_t>(time_s * 1e6),
                                      .price = lot_price,
                                      .venue_data = venue::fill_after(
                                          life_us, dice.chance(habit.fill_chance) ? lots : 0),
                                      .account = account,
                                      .quantity = lots,
                                      .side = Side::buy},
             gateway});
    };
    workload::Weights spread = draw_spread(dice, habit.spread);
    double shift_at_s = habit.shift_s;
    for (double time_s = habit.silent_s;
         (time_s += dice.exponential() / habit.orders_per_s) < seconds;) {
        for (; habit.spread == Spread::zipf && time_s >= shift_at_s; shift_at_s += habit.shift_s)
            spread = draw_spread(dice, habit.spread);
        const std::uint32_t gateway = dice.pick(spread);
        const double size = draw_size(dice, habit.sizes);
        add(time_s, gateway, size, life_s * dice.heavy_tailed(1));
    }
    for (int turn = 0; habit.giant > 0 && turn < 2 * seconds; ++turn) {
        const double time_s = (turn + dice.fraction() / 2) / 2;
        add(time_s, dice.below(gateways), habit.giant * habit.limit, 0.05);
        arrivals.back().order.retries = 1;
    }
}

Traffic from_habits(const std::vector<Habit>& habits, double seconds, std::uint64_t seed) {
    Traffic traffic;
    (void)traffic.reference.add(
        Instrument{"X", "all", {.scan_range = 0.1, .opening_price = lot_price}});
    for (const Habit& habit : habits) {
        for (std::uint32_t count = 0; count < habit.accounts; ++count) {
            const AccountId id{static_cast<std::uint32_t>(traffic.class_of.size())};
            (void)traffic.reference.add(Account{.name = fmt::format("A{}", raw(id)),
                                                .desk = "desk",
                                                .equity = money_below(habit.limit * mean_lots)});
            traffic.class_of.push_back(traffic.classes.size());
            Dice dice(seed, workload::Stream::orders, raw(id));
            add_orders(dice, habit, id, seconds, traffic.arrivals);
        }
        traffic.classes.push_back({habit.name});
        if (habit.spread == Spread::zipf)
            traffic.classes.back().steady_us = std::llround(habit.shift_s * 1e6);
    }
    return traffic;
}

// The product's own generator. In a part of the firm, each account is as busy as at full size.
Traffic from_generator(double part, std::uint64_t seed) {
    workload::Recipe recipe{.seed = seed, .ticks_per_s = 20'000};
    recipe.orders_per_s *= part;
    recipe.accounts = static_cast<std::uint32_t>(std::lround(recipe.accounts * part));
    const workload::Generator generator(recipe);
    Traffic traffic{.reference = generator.reference()};
    traffic.run_slowdown = static_cast<int>(std::lround(1 / part));
    std::vector<double> orders(traffic.reference.accounts().size());
    for (std::uint32_t gateway = 0; gateway < gateways; ++gateway) {
        generator.orders(gateway, [&](std::uint32_t, const workload::ScheduledOrder& order) {
            traffic.arrivals.push_back({order, gateway});
            ++orders[raw(order.account)];
        });
    }
    generator.ticks([&](const workload::ScheduledTick& tick) { traffic.ticks.push_back(tick); });
    for (const char* rate : {"under 10/s", "10-100/s", "100-1000/s", "over 1000/s"}) {
        traffic.classes.push_back({rate});
    }
    for (const double count : orders) {
        const double decade = std::log10(1 + count / generator.recipe().seconds);
        traffic.class_of.push_back(std::min(3U, static_cast<std::uint32_t>(decade)));
    }
    return traffic;
}

std::vector<Habit> hot_habits() {
    return {{"2000 5k/s", 2, 5000, 2000},
            {"2000 66k/s", 1, 66'000, 2000},
            {"2000 200k/s", 1, 200'000, 2000},
            {"2000 20k/s 5ms", 1, 20'000, 2000, 0.85, Spread::zipf, 0.005},
            {"2000 pareto", 1, 20'000, 2000, 0.85, Spread::zipf, 2, Sizes::pareto},
            {"2000 narrow", 1, 20'000, 2000, 0.85, Spread::zipf, 2, Sizes::narrow},
            {"200 5k/s", 2, 5000, 200},
            {"200 66k/s", 1, 66'000, 200},
            {"200 narrow", 2, 5000, 200, 0.85, Spread::zipf, 2, Sizes::narrow},
            {"200 equal", 2, 5000, 200, 0.85, Spread::zipf, 2, Sizes::equal}};
}

std::vector<Habit> cold_habits() {
    return {{"homes 30", 300, 5, 30, 0.2, Spread::homes},
            {"homes 100", 300, 5, 100, 0.1, Spread::homes},
            {"homes 300", 200, 20, 300, 0.1, Spread::homes},
            {"homes 1000", 100, 100, 1000, 0.1, Spread::homes},
            {"homes 100000", 100, 100, 100'000, 0.01, Spread::homes},
            {"uniform 30", 100, 5, 30, 0.2, Spread::uniform},
            {"uniform 300", 100, 20, 300, 0.1, Spread::uniform},
            {"uniform 3000", 100, 100, 3000, 0.1, Spread::uniform},
            {"scarce homes 8", 100, 20, 8, 0.5, Spread::homes},
            {"scarce zipf 20", 20, 500, 20, 0.5},
            {"scarce equal 20", 20, 500, 20, 0.5, Spread::zipf, 2, Sizes::equal}};
}

std::vector<Habit> full_habits() {
    const Sizes sizes = Sizes::log_normal;
    return {{"110% homes 20/s", 100, 20, 20, 1.1, Spread::homes},
            {"150% homes 200/s", 30, 200, 100, 1.5, Spread::homes},
            {"110% all 10k/s", 1, 10'000, 5000, 1.1, Spread::uniform},
            {"200% all 10k/s", 1, 10'000, 5000, 2, Spread::uniform},
            {"fills homes 100/s", 30, 100, 30, 0.8, Spread::homes, 2, sizes, 0.05},
            {"fills all 10k/s", 1, 10'000, 3000, 0.8, Spread::uniform, 2, sizes, 0.05},
            {"exhausted 10k/s", 1, 10'000, 100, 1e4, Spread::uniform},
            {"burst homes", 4, 20'000, 20'000, 0.2, Spread::homes, 2, sizes, 0, 9.5},
            {"giant, retried", 20, 0.001, 1000, 1e-6, Spread::homes, 2, sizes, 0, 0, 0.6},
            {"giant in flow", 2, 2000, 1000, 0.3, Spread::uniform, 2, sizes, 0, 0, 0.4},
            {"giant too large", 2, 2000, 1000, 0.3, Spread::uniform, 2, sizes, 0, 0, 1.2}};
}

}  // namespace

Traffic make_traffic(const std::string& scenario, std::uint64_t seed) {
    Traffic traffic;
    if (scenario == "hot") traffic = from_habits(hot_habits(), 6, seed);
    if (scenario == "cold") traffic = from_habits(cold_habits(), 10, seed);
    if (scenario == "full") traffic = from_habits(full_habits(), 10, seed);
    if (scenario == "tenth") traffic = from_generator(0.1, seed);
    if (scenario == "peak") traffic = from_generator(1, seed);
    std::stable_sort(
        traffic.arrivals.begin(), traffic.arrivals.end(),
        [](const Arrival& a, const Arrival& b) { return a.order.time_us < b.order.time_us; });
    return traffic;
}

}  // namespace headroom::splitting
