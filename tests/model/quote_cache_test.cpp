#include "model/quote_cache.h"

#include <gtest/gtest.h>

#include <random>

#include "model/run.h"
#include "prices/client.h"

namespace headroom::model {
namespace {

constexpr Contract stock{.scan_range = 0.12};
constexpr Contract call{.kind = InstrumentKind::call,
                        .scan_range = 0.12,
                        .strike = 100,
                        .expiry_days = 30,
                        .volatility = 0.3};

// A quote's two marks are the instrument's values at the ends of the prices that it is sound for.
TEST(Quotes, HoldAtEveryPriceOfAPathWithRunsAndJumps) {
    for (const Contract& contract : {stock, call}) {
        std::mt19937_64 random(1);
        std::normal_distribution<double> normal;
        Quoted quoted;
        double price = 100;
        for (int step = 0; step < 200'000; ++step) {
            const double run = step / 100 % 2 == 0 ? 0.0006 : -0.0006;
            price *= std::exp(run + normal(random) * (step % 97 == 0 ? 0.005 : 0.0003));
            quoted.follow(contract, price_near(price));
            const auto value_at = [&](double ratio) {
                return value_of(contract, price_near(price * ratio));
            };
            ASSERT_LE(quoted.quote.buy.mark, value_at(1 - prices::conflation) + 1e-6) << step;
            ASSERT_GE(quoted.quote.sell.mark, value_at(1 + prices::conflation) - 1e-6) << step;
        }
    }
}

TEST(Quotes, StandWhileThePriceBouncesWithinTheirBands) {
    for (const Contract& contract : {stock, call}) {
        Quoted quoted;
        EXPECT_TRUE(quoted.follow(contract, price_near(100)));
        for (const double price : {100.1, 99.9, 100.1, 99.9}) {
            EXPECT_FALSE(quoted.follow(contract, price_near(price)));
        }
    }
}

}  // namespace
}  // namespace headroom::model
