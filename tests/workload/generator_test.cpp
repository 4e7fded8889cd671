#include "workload/generator.h"

#include <gtest/gtest.h>

#include <queue>
#include <set>

#include "model/charge.h"
#include "model/run.h"
#include "venue/script.h"

namespace headroom::workload {
namespace {

Recipe small(Kind kind) {
    return {.kind = kind,
            .seed = 7,
            .seconds = 6,
            .orders_per_s = 100'000,
            .ticks_per_s = 20'000,
            .gateways = 12,
            .accounts = 1200};
}

struct Row : ScheduledOrder {
    std::uint32_t gateway = 0;
    friend bool operator==(const Row&, const Row&) = default;
};

std::vector<Row> rows_of(const Generator& generator) {
    std::vector<Row> rows;
    for (std::uint32_t index = 0; index < generator.recipe().gateways; ++index) {
        generator.orders(index, [&](std::uint32_t gateway, const ScheduledOrder& order) {
            rows.push_back({order, gateway});
        });
    }
    std::stable_sort(rows.begin(), rows.end(),
                     [](const Row& a, const Row& b) { return a.time_us < b.time_us; });
    return rows;
}

template <class Predicate>
double share_of(const std::vector<Row>& rows, Predicate predicate) {
    return static_cast<double>(std::count_if(rows.begin(), rows.end(), predicate)) /
           static_cast<double>(rows.size());
}

template <class Key>
std::vector<double> counts_by(const std::vector<Row>& rows, Key key) {
    std::vector<double> counts;
    for (const Row& row : rows) {
        counts.resize(std::max<std::size_t>(counts.size(), key(row) + 1));
        ++counts[key(row)];
    }
    return counts;
}

double limit_of(const Reference& reference, const Account& account) {
    const model::Portfolio portfolio = model::opening_portfolio(reference, account);
    return to_double(model::limit_from_tables(portfolio));
}

double charge_of(const Reference& reference, const Row& row) {
    const Contract& contract = reference.contract(row.instrument);
    const model::Quote both = model::quote_for(contract, contract.opening_price);
    const model::SideQuote quote = row.side == Side::buy ? both.buy : both.sell;
    return quote.loss * contract.multiplier * row.quantity;
}

TEST(Generator, ARecipeDecidesEveryRow) {
    Recipe recipe = small(Kind::shock);
    recipe.seconds = 0.5;
    const auto first = rows_of(Generator(recipe));
    EXPECT_TRUE(first == rows_of(Generator(recipe)));
    ++recipe.seed;
    EXPECT_FALSE(first == rows_of(Generator(recipe)));
}

TEST(Generator, PeakIsBurstyAndUneven) {
    const Generator generator(small(Kind::peak));
    const auto rows = rows_of(generator);
    const auto total = static_cast<double>(rows.size());
    EXPECT_NEAR(total, 600'000, 6000);

    auto by_account = counts_by(rows, [](const Row& row) { return raw(row.account); });
    std::sort(by_account.begin(), by_account.end(), std::greater());
    EXPECT_GT(std::accumulate(by_account.begin(), by_account.begin() + 12, 0.0), 0.7 * total);

    const auto by_gateway = counts_by(rows, [](const Row& row) { return row.gateway; });
    EXPECT_GT(std::ranges::max(by_gateway), 1.5 * std::ranges::min(by_gateway));
    const auto by_millisecond = counts_by(rows, [](const Row& row) { return row.time_us / 1000; });
    EXPECT_GT(std::ranges::max(by_millisecond), 300);
}

TEST(Generator, PeakHasEveryKindOfOrderAndFate) {
    const Generator generator(small(Kind::peak));
    const auto rows = rows_of(generator);
    const auto script = [](const Row& row) { return venue::unpack(row.venue_data); };
    EXPECT_NEAR(share_of(rows, [&](const Row& row) { return script(row).fill_quantity > 0; }), 0.05,
                0.002);
    EXPECT_NEAR(share_of(rows, [](const Row& row) { return row.price == market_price; }), 0.01,
                0.002);
    EXPECT_GT(share_of(rows, [&](const Row& row) { return script(row).life_us > 10'000'000; }),
              0.02);
    EXPECT_GT(share_of(rows, [&](const Row& row) { return script(row).life_us < 10'000; }), 0.02);
    for (const auto kind : {InstrumentKind::stock, InstrumentKind::future, InstrumentKind::call,
                            InstrumentKind::put}) {
        const auto is_kind = [&](const Row& row) {
            return generator.reference().contract(row.instrument).kind == kind;
        };
        EXPECT_GT(share_of(rows, is_kind), 0.02);
    }
}

TEST(Generator, AboutATenthOfTheAccountsRunIntoTheirLimit) {
    Recipe recipe = small(Kind::peak);
    recipe.accounts = 400;
    const Generator generator(recipe);
    const Reference& reference = generator.reference();
    std::vector<double> room;
    for (const Account& account : reference.accounts())
        room.push_back(limit_of(reference, account));
    EXPECT_GT(std::ranges::min(room), 0);

    using Release = std::tuple<std::int64_t, AccountId, double>;
    std::priority_queue<Release, std::vector<Release>, std::greater<>> releases;
    std::set<AccountId> full;
    for (const Row& row : rows_of(generator)) {
        for (; !releases.empty() && std::get<0>(releases.top()) <= row.time_us; releases.pop()) {
            room[raw(std::get<1>(releases.top()))] += std::get<2>(releases.top());
        }
        const double charge = charge_of(reference, row);
        if (charge > room[raw(row.account)]) {
            full.insert(row.account);
            continue;
        }
        room[raw(row.account)] -= charge;
        const venue::Script script = venue::unpack(row.venue_data);
        releases.emplace(row.time_us + script.life_us, row.account,
                         charge * (row.quantity - script.fill_quantity) / row.quantity);
    }
    EXPECT_NEAR(static_cast<double>(full.size()), 40, 8);
}

TEST(Generator, TheFragmentedAccountShiftsAndWantsMostOfItsLimit) {
    const Generator generator(small(Kind::fragmentation));
    auto rows = rows_of(generator);
    const auto by_account = counts_by(rows, [](const Row& row) { return raw(row.account); });
    const auto hot =
        static_cast<AccountId>(std::ranges::max_element(by_account) - by_account.begin());
    std::erase_if(rows, [&](const Row& row) { return row.account != hot; });

    double charged = 0;
    double mean_demand = 0;
    for (const Row& row : rows) {
        const double charge = charge_of(generator.reference(), row);
        const venue::Script script = venue::unpack(row.venue_data);
        const double absorbing_s = 2.0 * script.fill_quantity / row.quantity;
        charged += charge;
        mean_demand += charge * (script.life_us / 1e6 + absorbing_s) / generator.recipe().seconds;
    }
    const double limit = limit_of(generator.reference(), generator.reference().account(hot));
    EXPECT_NEAR(limit / (charged / static_cast<double>(rows.size())), 2000, 100);
    EXPECT_NEAR(mean_demand / limit, 0.85, 0.04);

    const auto counts =
        counts_by(rows, [](const Row& row) { return row.time_us / 2'000'000 * 12 + row.gateway; });
    ASSERT_EQ(counts.size(), 36);
    EXPECT_GT(std::ranges::min(counts), 0);
    std::set<std::ptrdiff_t> busiest;
    for (auto period = counts.begin(); period != counts.end(); period += 12) {
        busiest.insert(std::max_element(period, period + 12) - period);
    }
    EXPECT_GT(busiest.size(), 1);
}

// Each underlying's move since the opening, as the ticks up to `time_us` show it.
std::vector<double> moves_at(const Generator& generator, std::int64_t time_us) {
    std::vector<double> moves(generator.recipe().accounts / 4);
    std::int64_t last_us = 0;
    generator.ticks([&](const ScheduledTick& tick) {
        ASSERT_GE(tick.time_us, std::exchange(last_us, tick.time_us));
        const Price opening = generator.reference().contract(tick.underlying).opening_price;
        if (tick.time_us > time_us) return;
        moves.at(raw(tick.underlying)) = to_double(tick.price) / to_double(opening) - 1;
    });
    return moves;
}

TEST(Generator, AShockTakesEveryPriceDownWithin100msAndOrdersJump) {
    const Generator generator(small(Kind::shock));
    for (const double move : moves_at(generator, 2'000'000)) EXPECT_NEAR(move, 0, 0.003);
    for (const double move : moves_at(generator, 2'100'000)) EXPECT_NEAR(move, -0.05, 0.003);

    const auto in_the_second_after = [](const Generator& any) {
        return counts_by(rows_of(any), [](const Row& row) { return row.time_us / 1'000'000; })[2];
    };
    EXPECT_GT(in_the_second_after(generator),
              1.5 * in_the_second_after(Generator(small(Kind::peak))));
}

TEST(Generator, EachShockShapeMovesWhatItShould) {
    struct Case {
        ShockShape shape;
        std::int64_t time_us;
        double busiest_move;
        bool spares_some;
    };
    for (const Case& each : {Case{ShockShape::sector, 2'100'000, -0.05, true},
                             Case{ShockShape::name, 2'100'000, -0.2, true},
                             Case{ShockShape::drift, 3'000'000, -0.025, false},
                             Case{ShockShape::second_leg, 2'700'000, -0.1, false},
                             Case{ShockShape::rebound, 2'700'000, 0, true},
                             Case{ShockShape::hover, 2'500'000, -0.018, false},
                             Case{ShockShape::bad_print, 2'000'500, -0.3, true},
                             Case{ShockShape::bad_print, 2'002'000, 0, true},
                             Case{ShockShape::gap, 2'999'999, 0, true},
                             Case{ShockShape::gap, 3'000'000, -0.1, true}}) {
        SCOPED_TRACE(raw(each.shape));
        Recipe recipe = small(Kind::shock);
        recipe.accounts = 200;
        recipe.shock_shape = each.shape;
        const auto moves = moves_at(Generator(recipe), each.time_us);
        EXPECT_NEAR(moves.front(), each.busiest_move, 0.003);
        EXPECT_EQ(std::ranges::max(moves) > -0.003, each.spares_some);
    }
}

TEST(Generator, WorksAtTheSmallestSize) {
    const Generator generator({.kind = Kind::fragmentation,
                               .seconds = 1,
                               .orders_per_s = 100,
                               .gateways = 1,
                               .accounts = 1});
    EXPECT_NEAR(static_cast<double>(rows_of(generator).size()), 100, 40);
}

}  // namespace
}  // namespace headroom::workload
