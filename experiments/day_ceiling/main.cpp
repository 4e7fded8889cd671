// What share of a workload's orders could any checker approve? This one is central, counts by
// scenario, takes no time, and knows each account's true equity and margin 200 times a run.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>

#include "base/parallel.h"
#include "floor.h"
#include "model/run.h"
#include "venue/script.h"
#include "workload/generator.h"
#include "workload/need.h"

namespace headroom {
namespace {

using workload::LossTable;
using workload::ScheduledOrder;

constexpr std::int64_t slices = 200;

struct Arrival : ScheduledOrder {
    std::uint32_t gateway = 0;
};

// The market at the start of a slice.
struct Marks {
    LossTable losses;
    std::vector<double> lot_values;

    Marks(const Reference& reference, std::span<const Price> prices) : losses(reference, prices) {
        for (const Instrument& each : reference.instruments()) {
            const Contract& contract = each.contract;
            lot_values.push_back(contract.multiplier *
                                 model::value_of(contract, prices[raw(contract.underlying)]));
        }
    }
};

// Orders trade at the slice's marks, so it leaves out what their prices lock in.
class Checker {
public:
    Checker(const Reference& reference, const Account& account)
        : cash_(to_double(model::opening_cash(reference, account))) {
        for (const Position& position : account.positions) {
            lots_[position.instrument].held = static_cast<double>(position.quantity);
        }
    }

    std::vector<Arrival> orders;
    std::vector<Passed> approved;

    void play_until(std::int64_t end_us, const Marks& marks) {
        revalue(marks);
        for (; next_ < orders.size() && orders[next_].time_us < end_us; ++next_) {
            const Arrival& order = orders[next_];
            end_orders(order.time_us, marks);
            const double before = losses_.worst();
            open(order, marks, 1);
            if (losses_.worst() > std::max(equity_, before + 1e-6)) {
                open(order, marks, -1);
                continue;
            }
            approved.push_back({order.time_us, order.gateway,
                                static_cast<float>(std::max(0.0, losses_.worst() - before)),
                                static_cast<float>(std::max(0.0, equity_ - before))});
            ends_.emplace(order.time_us + venue::unpack(order.venue_data).life_us, next_);
        }
        end_orders(end_us, marks);
    }

private:
    struct Lots {
        double held = 0;
        std::array<double, 2> open{};  // Bought, and sold.
    };
    using End = std::pair<std::int64_t, std::size_t>;

    void revalue(const Marks& marks) {
        losses_ = {};
        equity_ = cash_;
        for (const auto& [id, lots] : lots_) {
            equity_ += lots.held * marks.lot_values[raw(id)];
            losses_.hold(marks.losses[id], lots.held);
            for (const double side : lots.open) {
                if (side != 0) losses_.open(marks.losses[id], side, 0);
            }
        }
    }

    void open(const ScheduledOrder& order, const Marks& marks, double weight) {
        const double lots = sign_of(order.side) * order.quantity;
        lots_[order.instrument].open[lots > 0 ? 0 : 1] += weight * lots;
        losses_.open(marks.losses[order.instrument], lots, 0, weight);
    }

    void end_orders(std::int64_t time_us, const Marks& marks) {
        for (; !ends_.empty() && ends_.top().first <= time_us; ends_.pop()) {
            const ScheduledOrder& order = orders[ends_.top().second];
            open(order, marks, -1);
            const double lots = sign_of(order.side) * venue::unpack(order.venue_data).fill_quantity;
            lots_[order.instrument].held += lots;
            losses_.hold(marks.losses[order.instrument], lots);
            cash_ -= lots * marks.lot_values[raw(order.instrument)];
        }
    }

    double cash_;
    double equity_ = 0;
    std::map<InstrumentId, Lots> lots_;
    workload::Losses losses_;
    std::priority_queue<End, std::vector<End>, std::greater<>> ends_;
    std::size_t next_ = 0;
};

void print_floor(std::span<const Checker> checkers, std::uint32_t gateways, double approved,
                 std::int64_t round_trip_us) {
    Floor sum;
    for (const Checker& checker : checkers) {
        const Floor floor = floor_of(checker.approved, gateways, round_trip_us);
        sum.denied += floor.denied;
        sum.forwarded += floor.forwarded;
    }
    fmt::print("At {} us, per million: a split denies {:.0f}, or an owner is forwarded {:.0f}\n",
               round_trip_us, 1e6 * sum.denied / approved, 1e6 * sum.forwarded / approved);
}

void report(const workload::Recipe& recipe, std::span<const std::int64_t> round_trips_us) {
    const workload::Generator generator(recipe);
    const Reference& reference = generator.reference();
    std::vector<Checker> checkers;
    for (const Account& account : reference.accounts()) checkers.emplace_back(reference, account);
    double orders = 0;
    double fills = 0;
    for (std::uint32_t gateway = 0; gateway < recipe.gateways; ++gateway) {
        generator.orders(gateway, [&](std::uint32_t /*gateway*/, const ScheduledOrder& order) {
            checkers[raw(order.account)].orders.push_back({order, gateway});
            ++orders;
            fills += venue::unpack(order.venue_data).fill_quantity > 0 ? 1 : 0;
        });
    }
    on_all_cores(checkers.size(), [&](std::size_t id) {
        std::ranges::stable_sort(checkers[id].orders, {}, &ScheduledOrder::time_us);
    });
    std::vector<workload::ScheduledTick> ticks;
    generator.ticks([&](const workload::ScheduledTick& tick) { ticks.push_back(tick); });

    const std::vector<Price> opening = reference.opening_prices();
    std::vector<Price> prices = opening;
    const auto move_of = [&](std::size_t id) {
        return to_double(prices[id]) / to_double(opening[id]) - 1;
    };
    double low = 0;
    auto tick = ticks.begin();
    for (std::int64_t slice = 0; slice < slices; ++slice) {
        for (; tick != ticks.end() && tick->time_us <= recipe.length_us() * slice / slices;
             ++tick) {
            prices[raw(tick->underlying)] = tick->price;
            low = std::min(low, move_of(0));
        }
        const Marks marks(reference, prices);
        on_all_cores(checkers.size(), [&](std::size_t id) {
            checkers[id].play_until(recipe.length_us() * (slice + 1) / slices, marks);
        });
    }
    double approved = 0;
    for (const Checker& checker : checkers)
        approved += static_cast<double>(checker.approved.size());
    std::array<int, 2> beyond{};
    for (std::size_t id = 0; id < prices.size(); ++id) {
        beyond[0] += std::abs(move_of(id)) > 0.1 ? 1 : 0;
        beyond[1] += std::abs(move_of(id)) > 0.32 ? 1 : 0;
    }
    fmt::print("| {} | {:.1f}% | {:+.1f}% | {} | {} | {:.1f}% | {:.2f}% |\n", recipe.seed,
               100 * low, 100 * move_of(0), beyond[0], beyond[1], 100 * fills / orders,
               100 * approved / orders);
    for (const std::int64_t round_trip_us : round_trips_us)
        print_floor(checkers, recipe.gateways, approved, round_trip_us);
    std::fflush(stdout);
}

}  // namespace
}  // namespace headroom

int main(int argc, char** argv) try {
    using namespace headroom;
    workload::Recipe recipe{.orders_per_s = 300'000, .gateways = 12};
    std::string name = "day";
    std::uint64_t seeds = 1;
    std::vector<std::int64_t> round_trips_us;
    CLI::App app("The share of a workload's orders that an ideal checker approves");
    app.add_option("workload", name)->check(CLI::IsMember(workload::kinds_by_name()));
    app.add_option("--seed", recipe.seed, "The first");
    app.add_option("--seeds", seeds, "How many");
    app.add_option("--rate", recipe.orders_per_s);
    app.add_option("--gateways", recipe.gateways);
    app.add_option("--accounts", recipe.accounts);
    app.add_option("--seconds", recipe.seconds);
    app.add_option("--round-trip-us", round_trips_us, "Also prints the floor for each")
        ->check(CLI::PositiveNumber);
    app.add_flag("--life-speed", recipe.life_speed);
    CLI11_PARSE(app, argc, argv);
    recipe.kind = workload::kinds_by_name().at(name);
    if (const auto valid = validate(recipe); !valid) throw std::invalid_argument(valid.error());
    fmt::print("| Seed | Index's low | Close | Names beyond 10% | 32% | Fills | Approved |\n");
    for (; seeds > 0; --seeds, ++recipe.seed) report(recipe, round_trips_us);
    return 0;
} catch (const std::exception& error) {
    fmt::print(stderr, "{}\n", error.what());
    return 1;
}
