#include "model/arrays.h"

#include <gtest/gtest.h>

#include <random>

namespace headroom::model {
namespace {

// Four instruments on two underlyings, with every term that a group can have.
class RandomArrays : public testing::TestWithParam<int> {
protected:
    using Lots = std::array<Quantity, 4>;

    RandomArrays() {
        group.rank = draw(1, 3);
        group.offset = draw(0, 1) == 0 ? 1 : 0.6;
        group.spread_charge = draw(0, 1) * 7;
        for (std::uint32_t index = 0; index < held.size(); ++index) {
            LotArray& lot = group.instruments.emplace_back(LotArray{
                std::to_string(index), {}, draw(-2, 2), draw(0, 2), draw(0, 3), draw(0, 20)});
            for (int s = 0; s < 8; ++s) lot.losses.push_back(draw(-20, 20));
            names.holdings.push_back({.symbol = lot.symbol});
            held[index] = static_cast<Quantity>(draw(-9, 9));
        }
    }
    double draw(int least, int most) { return std::uniform_int_distribution(least, most)(random); }
    double margin_of(const Lots& lots, std::vector<float>& numbers) {
        Portfolio portfolio;
        for (std::uint32_t index = 0; index < lots.size(); ++index) {
            portfolio.holdings.push_back(
                {InstrumentId{index}, 0, lots[index], {}, {.underlying = InstrumentId{index % 2}}});
        }
        return pack_arrays({&group, 1}, portfolio, names, {}, numbers).value();
    }
    double margin_of(const Lots& lots) {
        std::vector<float> unused;
        return margin_of(lots, unused);
    }

    std::mt19937 random{static_cast<unsigned>(GetParam())};
    ArrayGroup group;
    RunNames names;
    Lots held{};
};

TEST_P(RandomArrays, FillsCountExactlyAndNoPartOfTheOrdersNeedsMoreThanTheBound) {
    std::vector<float> numbers;
    const double before = margin_of(held, numbers);
    ArraySums sums(numbers);
    for (std::uint32_t index = 0; index < held.size(); ++index) {
        const double lots = draw(-9, 9);
        sums.add_fill(InstrumentId{index}, {}, {}, lots);
        held[index] += static_cast<Quantity>(lots);
    }
    const double filled = margin_of(held);
    EXPECT_NEAR(sums.need_of_fills(), filled - before, 1e-3);

    std::vector<std::tuple<std::uint32_t, Side, int, double>> orders;
    for (int count = 0; count < 6; ++count) {
        const auto& [index, side, lots, cost] =
            orders.emplace_back(draw(0, 3), draw(0, 1) == 0 ? Side::buy : Side::sell, draw(1, 12),
                                draw(0, 1) * draw(0, 30));
        sums.add_orders(InstrumentId{index}, {}, {}, side, {1.0 * lots, lots * cost, cost});
    }
    double worst = 0;
    for (int trial = 0; trial < 400; ++trial) {
        Lots after = held;
        double paid = 0;
        for (const auto& [index, side, lots, cost] : orders) {
            const double part = trial % 2 == 0 ? draw(0, 1) * lots : draw(0, lots);
            after[index] += signed_quantity(side, static_cast<Quantity>(part));
            paid += part * cost;
        }
        worst = std::max(worst, margin_of(after) + paid - filled);
    }
    EXPECT_GE(sums.need_of_orders(), worst - 1e-3);
    EXPECT_LE(sums.need_of_orders(), 3 * worst + 100);
}

INSTANTIATE_TEST_SUITE_P(, RandomArrays, testing::Range(0, 100));

TEST(Arrays, NumbersThatAreCutShortHaveNone) {
    const ArrayGroup group{{{"A", {1, -1}}}};
    std::vector<float> numbers;
    ASSERT_TRUE(pack_arrays({&group, 1}, {.holdings = {{}}}, {.holdings = {{"A"}}}, {}, numbers));
    EXPECT_TRUE(ArraySums(numbers).has({}));
    for (numbers.pop_back(); !numbers.empty(); numbers.pop_back()) {
        EXPECT_FALSE(ArraySums(numbers).is_well_formed());
        EXPECT_FALSE(ArraySums(numbers).has({}));
    }
}

}  // namespace
}  // namespace headroom::model
