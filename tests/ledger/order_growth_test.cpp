#include "ledger/books/order_growth.h"

#include <gtest/gtest.h>

#include "model/lot.h"
#include "model/run.h"

namespace headroom::ledger {
namespace {

const Contract call{.kind = InstrumentKind::call,
                    .multiplier = 100,
                    .scan_range = 0.12,
                    .opening_price = price_near(100),
                    .strike = 100,
                    .expiry_days = 30,
                    .volatility = 0.3};

// A blind spot is scaled by twice the growth.
void expect_bounded(const Contract& before, const Contract& after) {
    const double growth = order_growth(before, after, true);
    const double value = model::value_of(before, before.opening_price);
    for (const Side side : {Side::buy, Side::sell}) {
        for (const double part : {0.5, 1.0, 1.5}) {
            const auto charge = [&](const Contract& contract) {
                return to_double(model::unit_charge(contract, before.opening_price, side,
                                                    price_near(part * value)));
            };
            EXPECT_LE(charge(after), (1 + 2 * growth) * charge(before))
                << before.strike << " " << before.expiry_days << " " << after.expiry_days;
        }
    }
}

TEST(OrderGrowth, BoundsWhatDaysAddToAnOptionsOrder) {
    Contract option = call;
    for (const InstrumentKind kind : {InstrumentKind::call, InstrumentKind::put}) {
        option.kind = kind;
        for (const double days_left : {4, 12, 36, 108, 720}) {
            option.expiry_days = days_left;
            for (int strike = 50; strike <= 200; strike += 5) {
                option.strike = strike;
                for (const std::uint32_t days : {1, 3, 4}) {
                    Contract older = option;
                    older.expiry_days -= days;
                    expect_bounded(option, older);
                }
            }
        }
    }
}

TEST(OrderGrowth, BoundsWhatAHigherFloorAddsToAFuturesOrder) {
    const Contract future{
        .kind = InstrumentKind::future, .scan_range = 0.1, .opening_price = price_near(2)};
    Contract repriced = future;
    repriced.opening_price = price_near(50);
    expect_bounded(future, repriced);
}

TEST(OrderGrowth, HasNoBoundForANewSectorOrForOtherLotsOnAnOpenDay) {
    Contract changed = call;
    changed.sector = 1;
    EXPECT_EQ(order_growth(call, changed, true), HUGE_VAL);
    changed = call;
    changed.multiplier = 150;
    EXPECT_EQ(order_growth(call, changed, false), HUGE_VAL);
}

}  // namespace
}  // namespace headroom::ledger
