#include <gtest/gtest.h>

#include <map>

#include "rows.h"
#include "venue/script.h"

namespace headroom::workload {
namespace {

Recipe day(std::uint64_t seed, bool life_speed = false) {
    Recipe recipe = small(Kind::day);
    recipe.seed = seed;
    recipe.life_speed = life_speed;
    return recipe;
}

struct Played {
    std::vector<double> first_moves;  // By underlying, from the price of the opening runs.
    std::vector<double> last_moves;
    std::int64_t silence_us_max = 0;  // Of the 20 busiest, between two of their ticks.
};

Played play_ticks(const Recipe& recipe) {
    Reference reference;
    const DayMarket market(recipe, reference);
    const std::size_t count = market.listing().underlyings().size();
    Played played{std::vector<double>(count), std::vector<double>(count)};
    std::vector<std::int64_t> ticked_us(count, -1);
    std::int64_t last_us = 0;
    market.ticks([&](const ScheduledTick& tick) {
        const auto rank = raw(tick.underlying);
        ASSERT_GE(tick.time_us, std::exchange(last_us, tick.time_us));
        ASSERT_LT(tick.time_us, recipe.length_us());
        ASSERT_GT(tick.price, Price{});
        const Price opening = reference.contract(tick.underlying).opening_price;
        played.last_moves.at(rank) = to_double(tick.price) / to_double(opening) - 1;
        const std::int64_t before_us = std::exchange(ticked_us[rank], tick.time_us);
        if (before_us < 0) played.first_moves[rank] = played.last_moves[rank];
        if (before_us >= 0 && rank < 20) {
            played.silence_us_max = std::max(played.silence_us_max, tick.time_us - before_us);
        }
    });
    return played;
}

double median_size(std::vector<double> moves) {
    std::ranges::sort(moves, {}, [](double move) { return std::abs(move); });
    return std::abs(moves[moves.size() / 2]);
}

TEST(Day, TwentySeedsRunFromCalmToACrash) {
    std::vector<double> medians;
    double best = 0;
    std::int64_t silence_us = 0;
    for (std::uint64_t seed = 1; seed <= 20; ++seed) {
        const Played played = play_ticks(day(seed));
        medians.push_back(median_size(played.last_moves));
        best = std::max(best, std::ranges::max(played.last_moves));
        silence_us = std::max(silence_us, played.silence_us_max);
    }
    EXPECT_LT(std::ranges::min(medians), 0.012);
    EXPECT_GT(std::ranges::max(medians), 0.06);
    EXPECT_GT(best, 0.5);
    EXPECT_GT(silence_us, 200'000);  // A halt of a quarter of an hour.
}

TEST(Day, AtLifesSpeedPricesHaveMovedSinceTheRunsAndThenMoveLittle) {
    const Played played = play_ticks(day(1, true));
    std::vector<double> during = played.last_moves;
    for (std::size_t rank = 0; rank < during.size(); ++rank)
        during[rank] -= played.first_moves[rank];
    EXPECT_GT(median_size(played.first_moves), 0.001);
    EXPECT_LT(median_size(during), median_size(play_ticks(day(1)).last_moves) / 3);
}

TEST(Day, ScanRangesSpanAllThatAFirmLists) {
    Reference reference;
    const Listing listing({.kind = Kind::day}, reference);
    std::vector<double> ranges;
    for (const Instrument& each : reference.instruments())
        ranges.push_back(each.contract.scan_range);
    EXPECT_EQ(std::ranges::min(ranges), 0.002);
    EXPECT_EQ(std::ranges::max(ranges), 0.5);
    EXPECT_NEAR(median_size(ranges), 0.11, 0.02);
}

TEST(Day, ARecipeDecidesEveryRowAndItsSize) {
    for (const bool life_speed : {false, true}) {
        const Generator generator(day(2, life_speed));
        const auto rows = rows_of(generator);
        EXPECT_TRUE(rows == rows_of(Generator(day(2, life_speed))));
        EXPECT_NEAR(static_cast<double>(rows.size()), 600'000, 1000);
        EXPECT_LT(rows.back().time_us, 6'000'000);
        EXPECT_GT(std::ranges::min(counts_by(rows, [](const Row& row) { return row.gateway; })), 0);
        std::int64_t last_us = 0;
        generator.orders(3, [&](std::uint32_t gateway, const ScheduledOrder& order) {
            ASSERT_EQ(gateway, 3);
            ASSERT_GE(order.time_us, std::exchange(last_us, order.time_us));
            ASSERT_GT(order.quantity, 0);
        });
    }
}

TEST(Day, TradersQuoteSendBasketsCloseFlipAndChangeGateways) {
    const Generator generator(day(3));
    struct Seen {
        std::map<InstrumentId, Quantity> held;
        Row last;
        int one_sided = 0;  // Orders in a row, each for another name.
    };
    std::vector<Seen> accounts(generator.recipe().accounts);
    for (std::uint32_t id = 0; id < accounts.size(); ++id) {
        for (const Position& position : generator.reference().account(AccountId{id}).positions) {
            accounts[id].held[position.instrument] = position.quantity;
        }
    }
    std::map<std::string, int> counts;
    for (const Row& row : rows_of(generator)) {
        auto& [held, last, one_sided] = accounts[raw(row.account)];
        const bool same_name = row.instrument == last.instrument;
        one_sided = row.side == last.side && !same_name ? one_sided + 1 : 0;
        Quantity& position = held[row.instrument];
        const Quantity lots = signed_quantity(row.side, row.quantity);
        counts["quotes"] += same_name && row.side != last.side ? 1 : 0;
        counts["baskets"] += one_sided == 100 ? 1 : 0;
        counts["moves"] +=
            last.quantity > 0 && row.gateway != last.gateway && row.time_us > last.time_us + 500'000
                ? 1
                : 0;
        if (row.price == market_price) {
            counts["closes"] += lots == -position ? 1 : 0;
            counts["flips"] += lots == -2 * position ? 1 : 0;
        }
        if (venue::unpack(row.venue_data).fill_quantity > 0) position += lots;
        last = row;
    }
    EXPECT_GT(counts["quotes"], 100'000);
    for (const char* what : {"baskets", "moves", "closes", "flips"})
        EXPECT_GT(counts[what], 100) << what;
}

TEST(Day, FillsComeInStormsAndAuctions) {
    auto rows = rows_of(Generator(day(4)));
    const auto script = [](const Row& row) { return venue::unpack(row.venue_data); };
    EXPECT_NEAR(share_of(rows, [&](const Row& row) { return script(row).fill_quantity > 0; }), 0.06,
                0.03);
    const auto end_us = [&](const Row& row) { return row.time_us + script(row).life_us; };
    std::erase_if(rows, [&](const Row& row) {
        return script(row).fill_quantity == 0 || end_us(row) >= 6'000'000;
    });
    const auto by_slot = counts_by(rows, [&](const Row& row) { return end_us(row) / 10'000; });
    const double usual = median_size(by_slot);
    EXPECT_GE(std::ranges::count_if(by_slot, [&](double fills) { return fills > 15 * usual; }), 2);
}

TEST(Day, WorksAtTheSmallestSizeAndTheLongest) {
    for (const bool life_speed : {false, true}) {
        for (const double seconds : {0.01, 3600.0}) {
            const Generator generator({.kind = Kind::day,
                                       .seconds = seconds,
                                       .orders_per_s = 10'000 / seconds,
                                       .gateways = 1,
                                       .accounts = 1,
                                       .life_speed = life_speed});
            EXPECT_NEAR(static_cast<double>(rows_of(generator).size()), 10'000, 200);
        }
    }
}

}  // namespace
}  // namespace headroom::workload
