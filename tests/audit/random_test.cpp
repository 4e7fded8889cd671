// Random trading against a plain checker, which values every order afresh for each answer. The
// audit takes short cuts, and must still agree with it.
#include <gtest/gtest.h>

#include <random>

#include "audit/scene.h"
#include "model/scenarios.h"

namespace headroom::audit {
namespace {

using model::ByScenario;
using Prices = std::array<Price, 2>;

constexpr double step_ms = 10;
constexpr int steps = 500;

struct Trade {
    InstrumentId instrument{};
    double quantity = 0;  // Negative to sell.
    double price = 0;
};

class PlainChecker {
public:
    explicit PlainChecker(const Scene& scene) : scene_(scene) {}

    [[nodiscard]] bool fits(const Trade& order, const Prices& prices, double rounding) const {
        ByScenario before{};
        for (const Trade& fill : fills) add(before, fill, prices, false);
        for (const auto& [serial, each] : open) add(before, each, prices, true);
        ByScenario after = before;
        add(after, order, prices, true);
        const auto passes = [&](const Prices& portfolio_prices) {
            const ByScenario room = room_at(portfolio_prices);
            double deficit = 0;
            for (std::size_t s = 0; s < room.size(); ++s) {
                deficit = std::max(deficit, before[s] - room[s]);
            }
            for (std::size_t s = 0; s < room.size(); ++s) {
                if (after[s] > before[s] && after[s] > room[s] + deficit + rounding) return false;
            }
            return true;
        };
        return passes(run_prices_) && (!is_past_threshold(prices) || passes(prices));
    }

    void fill(const Trade& trade, const Prices& prices) {
        if (net_of(trade.instrument) == 0) bases_[trade.instrument] = price_of(trade, prices);
        fills.push_back(trade);
    }

    void complete_run(const Prices& prices, double cap) {
        for (const Trade& fill : std::exchange(fills, {})) {
            positions_[fill.instrument] += fill.quantity;
            cash_ -= fill.quantity * fill.price;
        }
        run_prices_ = prices;
        cap_ = cap;
    }

    std::map<std::uint64_t, Trade> open;
    std::vector<Trade> fills;

private:
    [[nodiscard]] Price price_of(const Trade& trade, const Prices& prices) const {
        return prices.at(raw(scene_.contract(trade.instrument).underlying));
    }
    [[nodiscard]] double net_of(InstrumentId instrument) const {
        double net = 0;
        for (const Trade& fill : fills) net += fill.instrument == instrument ? fill.quantity : 0;
        return net;
    }

    void add(ByScenario& losses, const Trade& trade, const Prices& prices, bool is_open) const {
        static const model::Scenarios scenarios(model::tabulated_series);
        const Contract& contract = scene_.contract(trade.instrument);
        const model::Cells cells = scenarios.cells_of(contract.underlying, contract.sector);
        const double value = model::value_of(contract, price_of(trade, prices));
        const double locked_in = trade.quantity * (trade.price - value);
        model::ByCell by_cell;
        for (int cell = 0; cell < model::cell_count; ++cell) {
            const model::Pricer pricer(contract, price_of(trade, prices), model::shock_of(cell));
            const double moved = trade.quantity * (value - pricer.at().value);
            by_cell[cell] =
                is_open ? std::max(0.0, moved + std::max(0.0, locked_in)) : moved + locked_in;
        }
        for (std::size_t s = 0; s < losses.size(); ++s) losses[s] += by_cell[cells[s]];
    }

    // The portfolio's worth in each scenario, less any equity above the cap.
    [[nodiscard]] ByScenario room_at(const Prices& prices) const {
        ByScenario room{};
        for (const auto& [instrument, quantity] : positions_) {
            add(room, {instrument, quantity, 0}, prices, false);
        }
        const double equity = cash_ - room[model::cell_of({})];
        for (double& each : room) each = cash_ - each - std::max(0.0, equity - cap_);
        return room;
    }

    [[nodiscard]] bool is_past_threshold(const Prices& prices) const {
        const auto moved = [&](InstrumentId instrument, Price base) {
            return std::abs(to_double(price_of({instrument}, prices)) / to_double(base) - 1) >
                   Scene::threshold;
        };
        const auto holding_moved = [&](const auto& held) {
            return held.second != 0 && moved(held.first, price_of({held.first}, run_prices_));
        };
        const auto fill_moved = [&](const auto& base) {
            return net_of(base.first) != 0 && moved(base.first, base.second);
        };
        return std::ranges::any_of(positions_, holding_moved) ||
               std::ranges::any_of(bases_, fill_moved);
    }

    const Scene& scene_;
    std::map<InstrumentId, double> positions_{{Scene::stock, 100}};
    std::map<InstrumentId, Price> bases_;
    double cash_ = 1000;
    double cap_ = INFINITY;
    Prices run_prices_{price_near(100), price_near(100)};
};

// Plays one account. Each answer rests on prices up to `lag_steps` old, but on none from before
// the latest fill.
class Day {
public:
    Day(std::uint64_t seed, int lag_steps, bool is_checked)
        : random_(seed), lag_steps_(lag_steps), is_checked_(is_checked) {}

    Findings play() {
        const double volatility = between(0, 1) < 0.5 ? 0.001 : 0.006;
        for (int step = 1; step <= steps; ++step) {
            const double ms = step * step_ms;
            move_prices(ms, volatility);
            if (!placed_.empty() && between(0, 1) < 0.5) end_one(ms + 1);
            if (between(0, 1) < 0.005) run(ms + 4);
            order(ms + 7);
        }
        return scene_.audit();
    }

    // They differ by orders for puts that are all but worthless.
    std::uint64_t had_room = 0;
    std::uint64_t had_room_roughly = 0;

private:
    double between(double low, double high) {
        return low + (high - low) * static_cast<double>(random_() >> 11) * 0x1p-53;
    }

    void move_prices(double ms, double volatility) {
        Prices prices = tape_.back();
        for (const InstrumentId stock : {Scene::stock, Scene::other_stock}) {
            const double reach = between(0, 1) < 0.005 ? 0.1 : volatility;
            Price& price = prices.at(raw(stock));
            price = price_near(to_double(price) * (1 + between(-reach, reach)));
            scene_.tick(ms, to_double(price), stock);
        }
        tape_.push_back(prices);
    }

    void end_one(double ms) {
        std::swap(placed_[random_() % placed_.size()], placed_.back());
        const Placed& placed = placed_.back();
        const Trade trade = checker_.open.extract(placed.answer.token.serial).mapped();
        if (between(0, 1) < 0.3) {
            scene_.fill(ms, placed, placed.order.quantity);
            checker_.fill(trade, tape_.back());
            filled_at_ = tape_.size();
        } else {
            scene_.cancel(ms, placed);
        }
        placed_.pop_back();
    }

    // A cap shows only where it lowers a run's limit, so these caps are below any equity.
    void run(double ms) {
        const bool is_capped = between(0, 1) < 0.3 && scene_.equity() > dollars(2000);
        const double cap = is_capped ? std::round(between(0, 2000)) : INFINITY;
        scene_.saved(ms + 1, scene_.start_capped_run(ms, money_below(cap)));
        checker_.complete_run(tape_.back(), cap);
    }

    void order(double ms) {
        Twist twist{.instrument = InstrumentId(random_() % 3),
                    .side = random_() % 2 == 0 ? Side::buy : Side::sell,
                    .through = between(-1, 0.5),
                    .unit_charge = dollars(1000)};
        const auto quantity = static_cast<Quantity>(std::pow(400, between(0, 1)));
        const Trade trade{twist.instrument,
                          static_cast<double>(signed_quantity(twist.side, quantity)),
                          to_double(scene_.price_for(twist))};
        const std::size_t lag =
            std::min<std::size_t>(random_() % (lag_steps_ + 1), tape_.size() - filled_at_);
        const bool fits = checker_.fits(trade, tape_[tape_.size() - 1 - lag], 1e-6);
        had_room += fits ? 1 : 0;
        had_room_roughly += fits || checker_.fits(trade, tape_.back(), 1e-4) ? 1 : 0;
        if ((is_checked_ && !fits) || between(0, 1) < 0.1) twist.reason = Reason::no_headroom;
        const Placed placed = scene_.order(ms, quantity, twist);
        if (twist.reason != Reason::none) return;
        placed_.push_back(placed);
        checker_.open[placed.answer.token.serial] = trade;
    }

    std::mt19937_64 random_;
    int lag_steps_;
    bool is_checked_;
    Scene scene_;
    PlainChecker checker_{scene_};
    std::vector<Prices> tape_{{price_near(100), price_near(100)}};
    std::size_t filled_at_ = 1;  // The tape's size then.
    std::vector<Placed> placed_;
};

constexpr std::uint64_t seeds = 40;

TEST(RandomDays, HadRoomIsWhatAPlainCheckerSays) {
    for (std::uint64_t seed = 0; seed < seeds; ++seed) {
        Day day(seed, 0, true);
        const Findings findings = day.play();
        EXPECT_GE(findings.total().had_room, day.had_room) << seed;
        EXPECT_LE(findings.total().had_room, day.had_room_roughly) << seed;
        EXPECT_LT(day.had_room, steps) << seed;
        EXPECT_EQ(findings.count(Count::over_true_limit), 0U) << seed;
        EXPECT_EQ(violations_in(findings), Counts{}) << seed;
    }
}

TEST(RandomDays, ACheckerWhosePricesAreUpTo50MsOldBreaksNoPromise) {
    for (std::uint64_t seed = 0; seed < seeds; ++seed) {
        EXPECT_EQ(Day(seed, 5, true).play().examples, std::vector<std::string>{}) << seed;
    }
}

TEST(RandomDays, ACheckerWhosePricesAreOlderIsFound) {
    std::uint64_t found = 0;
    for (std::uint64_t seed = 0; seed < seeds / 4; ++seed) {
        found += Day(seed, 20, true).play().count(Violation::stale_approval);
    }
    EXPECT_GT(found, 0U);
}

TEST(RandomDays, NoCheckAtAllIsAlwaysFound) {
    for (std::uint64_t seed = 0; seed < seeds; ++seed) {
        EXPECT_GT(Day(seed, 0, false).play().count(Violation::overspend), 0U) << seed;
    }
}

}  // namespace
}  // namespace headroom::audit
