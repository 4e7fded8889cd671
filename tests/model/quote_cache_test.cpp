#include "model/quote_book.h"

#include <gtest/gtest.h>

#include <random>

#include "model/run.h"
#include "prices/client.h"

namespace headroom::model {
namespace {

constexpr InstrumentId stock{0};
constexpr InstrumentId call{1};

struct Quotes : testing::Test {
    Quotes() {
        Contract contract{.scan_range = 0.12, .opening_price = price_near(100)};
        EXPECT_TRUE(reference.add(Instrument{"ACME", "tools", contract}));
        contract.kind = InstrumentKind::call;
        contract.strike = 100;
        contract.expiry_days = 30;
        contract.volatility = 0.3;
        EXPECT_TRUE(reference.add(Instrument{"ACME-C", "tools", contract}));
        book.extend(reference, reference.opening_prices(), requoted);
        requoted.clear();
    }

    Reference reference;
    QuoteBook book;
    std::vector<InstrumentId> requoted;
};

// A quote's two marks are the instrument's values at the ends of the prices that it is sound for.
TEST_F(Quotes, HoldAtEveryPriceOfAPathWithRunsAndJumps) {
    std::mt19937_64 random(1);
    std::normal_distribution<double> normal;
    double price = 100;
    for (int step = 0; step < 200'000; ++step) {
        const double run = step / 100 % 2 == 0 ? 0.0006 : -0.0006;
        price *= std::exp(run + normal(random) * (step % 97 == 0 ? 0.005 : 0.0003));
        book.move(stock, price_near(price), requoted);
        for (const InstrumentId id : {stock, call}) {
            const auto value_at = [&](double ratio) {
                return value_of(reference.contract(id), price_near(price * ratio));
            };
            ASSERT_LE(book.quote(id).buy.mark, value_at(1 - prices::conflation) + 1e-6) << step;
            ASSERT_GE(book.quote(id).sell.mark, value_at(1 + prices::conflation) - 1e-6) << step;
        }
    }
}

TEST_F(Quotes, LastLongerWhileThePriceRunsOneWay) {
    for (int step = 0; step <= 1000; ++step) {
        book.move(stock, price_near(100 - step * 0.005), requoted);
    }
    // Ten bands' reach.
    EXPECT_EQ(std::ranges::count(requoted, call), 6);
}

TEST_F(Quotes, StandWhileThePriceBouncesWithinTheirBands) {
    for (const double price : {100.1, 99.9, 100.1, 99.9}) {
        book.move(stock, price_near(price), requoted);
    }
    EXPECT_TRUE(requoted.empty());
}

}  // namespace
}  // namespace headroom::model
