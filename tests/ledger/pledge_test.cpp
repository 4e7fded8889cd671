#include "ledger/statements/pledge.h"

#include <gtest/gtest.h>

namespace headroom::ledger {
namespace {

TEST(Pledges, OlderTermsAlsoCountTheFillsThatTheirSheetLacks) {
    Pledges pledges;
    pledges.add({10, 100}, {.confirmed = 0, .next = 1});
    pledges.on_listed(30);
    pledges.add({5, 100}, {.confirmed = 0, .next = 2});
    pledges.on_listed(20);
    EXPECT_EQ(pledges.binding(0).unlisted, 50);
    EXPECT_EQ(pledges.binding(1).unlisted, 80);
    EXPECT_EQ(pledges.binding(2).unlisted, HUGE_VAL);
}

TEST(Pledges, BindUntilConfirmedAndNotTwiceAsLongHoweverOftenTermsChange) {
    Pledges pledges;
    for (std::uint64_t next = 11; next < 100; ++next) {
        const double allowance = 100 - static_cast<double>(next);
        pledges.add({allowance}, {next - 10, next});
        if (next < 20) continue;
        EXPECT_GE(pledges.binding(next - 10).allowance, allowance + 9);
        EXPECT_LE(pledges.binding(next - 10).allowance, allowance + 20);
    }
}

}  // namespace
}  // namespace headroom::ledger
