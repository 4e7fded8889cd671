// Options with an interest rate and a yield, against the formula of Black, Scholes and Merton.
#include <gtest/gtest.h>

#include "model/lot.h"

namespace headroom::model {
namespace {

double textbook_value(const Contract& option, double price, double rate, double yield) {
    const auto below = [](double at) { return std::erfc(-at / std::sqrt(2)) / 2; };
    const double years = option.expiry_days / 365;
    const double forward = price * std::exp((rate - yield) * years);
    const double deviation = option.volatility * std::sqrt(years);
    const double upper = std::log(forward / option.strike) / deviation + deviation / 2;
    const double way = option.kind == InstrumentKind::call ? 1 : -1;
    return way * std::exp(-rate * years) *
           (forward * below(way * upper) - option.strike * below(way * (upper - deviation)));
}

TEST(Carry, RunsAndChargesValueAnOptionOnItsDiscountedForward) {
    for (const InstrumentKind kind : {InstrumentKind::call, InstrumentKind::put}) {
        for (const double strike : {3000, 6000, 9000}) {
            const Contract option{.kind = kind,
                                  .multiplier = 100,
                                  .scan_range = 0.1,
                                  .strike = strike,
                                  .expiry_days = 730,
                                  .volatility = 0.2,
                                  .carry_rate = 4000,
                                  .carry_yield = 1300};
            const Price price = price_near(6000);
            const double fair = textbook_value(option, 6000, 0.04, 0.013);
            EXPECT_NEAR(Pricer(option, price).at().value, fair, 1e-4);
            EXPECT_NEAR(value_of(Specification(option), Mark::of(option, price)), fair, 0.02);
        }
    }
}

}  // namespace
}  // namespace headroom::model
