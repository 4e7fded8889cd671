#include <gtest/gtest.h>

#include "rows.h"
#include "venue/script.h"

namespace headroom::workload {
namespace {

constexpr std::int64_t rush_at_us = 2'000'000;

Recipe rushed(Rush rush) {
    Recipe recipe = small(rush == Rush::makers ? Kind::full : Kind::peak);
    recipe.rush = rush;
    return recipe;
}

// How many of the rows have their `time_of` in the span, as a multiple of the usual order rate.
template <class Time>
double times_the_rate(const std::vector<Row>& rows, std::int64_t from_us, std::int64_t length_us,
                      Time time_of) {
    const auto count = std::ranges::count_if(rows, [&](const Row& row) {
        const std::int64_t time_us = std::invoke(time_of, row);
        return time_us >= from_us && time_us < from_us + length_us;
    });
    return static_cast<double>(count) * 1e6 / static_cast<double>(length_us) /
           small(Kind::peak).orders_per_s;
}

std::int64_t end_us_of(const Row& row) {
    return row.time_us + venue::unpack(row.venue_data).life_us;
}

// Against the same span without a rush, which has the same swells.
double times_as_many(const std::vector<Row>& rows, std::int64_t from_us, std::int64_t length_us) {
    static const auto plain = rows_of(Generator(rushed(Rush::none)));
    return times_the_rate(rows, from_us, length_us, &Row::time_us) /
           times_the_rate(plain, from_us, length_us, &Row::time_us);
}

TEST(Rush, ABellEndsALull) {
    const auto rows = rows_of(Generator(rushed(Rush::bell)));
    EXPECT_NEAR(times_as_many(rows, 0, rush_at_us), 0.05, 0.01);
    EXPECT_NEAR(times_as_many(rows, rush_at_us, 50'000), 6.5, 1);
}

TEST(Rush, ARequoteEmptiesTheBooksAndFillsThemAgain) {
    const auto rows = rows_of(Generator(rushed(Rush::requote)));
    for (const std::int64_t at_us : {rush_at_us, rush_at_us + 1'000'000}) {
        EXPECT_GT(times_the_rate(rows, at_us, 1000, end_us_of), 300);
        EXPECT_NEAR(times_as_many(rows, at_us, 20'000), 10, 1.5);
        EXPECT_EQ(0, std::ranges::count_if(rows, [&](const Row& row) {
                      return row.time_us < at_us && end_us_of(row) > at_us &&
                             venue::unpack(row.venue_data).fill_quantity == 0;
                  }));
    }
}

TEST(Rush, FillsComeFasterThanOrdersDo) {
    auto rows = rows_of(Generator(rushed(Rush::fills)));
    std::erase_if(rows,
                  [](const Row& row) { return venue::unpack(row.venue_data).fill_quantity == 0; });
    EXPECT_NEAR(times_the_rate(rows, rush_at_us, 100'000, end_us_of), 1.5, 0.3);
    EXPECT_LT(times_the_rate(rows, rush_at_us + 100'000, 100'000, end_us_of), 0.1);
}

TEST(Rush, ThreeMakersSendHalfThroughEveryGateway) {
    const Generator generator(rushed(Rush::makers));
    const auto rows = rows_of(generator);
    const auto counts = counts_by(rows, [](const Row& row) { return raw(row.account); });
    std::vector<std::uint32_t> busiest(counts.size());
    std::iota(busiest.begin(), busiest.end(), 0);
    std::ranges::sort(busiest, std::greater(), [&](std::uint32_t id) { return counts[id]; });
    for (const std::uint32_t id : std::span(busiest).first(3)) {
        EXPECT_NEAR(counts[id] / static_cast<double>(rows.size()), 1.0 / 6, 0.04);
        std::vector<Row> own;
        std::ranges::copy_if(rows, std::back_inserter(own),
                             [&](const Row& row) { return raw(row.account) == id; });
        const auto by_gateway = counts_by(own, [](const Row& row) { return row.gateway; });
        EXPECT_EQ(by_gateway.size(), generator.recipe().gateways);
        EXPECT_GT(std::ranges::min(by_gateway), 0);
    }
}

TEST(Rush, IsRefusedWhereItWouldDoNothing) {
    EXPECT_FALSE(validate({.kind = Kind::day, .rush = Rush::bell}));
    EXPECT_FALSE(validate({.kind = Kind::peak, .rush = Rush::makers}));
    EXPECT_TRUE(validate({.kind = Kind::chaos, .rush = Rush::fills}));
}

}  // namespace
}  // namespace headroom::workload
