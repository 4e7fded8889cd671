#include "ledger/statements/sizing.h"

#include <gtest/gtest.h>

namespace headroom::ledger {
namespace {

// A busy account with a quick lender, whose terms follow each change of its room.
struct SizedAccount {
    // True if the terms have changed.
    bool resize(double spare) {
        const Use use{.used = used,
                      .spare = spare,
                      .told = terms,
                      .gateways = 60,
                      .loans_are_quick = true,
                      .pace = Pace::busy};
        handed_out = hand_out(use, flow, lag).amount;
        const Terms next = restated(terms,
                                    {.left = spare - handed_out,
                                     .unlisted = used + handed_out,
                                     .large_order = flow.large,
                                     .pace = Pace::busy,
                                     .age = 1s},
                                    lag);
        return std::exchange(terms, next) != next;
    }

    const Flow flow{.orders_per_s = 5000, .mean = 10, .large = 200, .surge = 500};
    const Lag lag{Settings{}};
    double used = 100'000;
    double handed_out = 0;
    Terms terms;
};

TEST(Sizing, TheLendersShareBearsALossSoThatTermsStand) {
    SizedAccount account;
    ASSERT_TRUE(account.resize(1'000'000));
    const double before = account.handed_out;
    for (double spare = 1'000'000; spare > 870'000; spare -= 1000)
        ASSERT_FALSE(account.resize(spare)) << spare;
    EXPECT_LT(account.handed_out, 0.95 * before);
}

TEST(Sizing, AndItBearsMoreUse) {
    SizedAccount account;
    ASSERT_TRUE(account.resize(1'000'000));
    for (; account.used < 160'000; account.used += 1000)
        ASSERT_FALSE(account.resize(1'100'000 - account.used)) << account.used;
}

TEST(Sizing, TermsNeverPromiseWhatIsHandedOutOrStarveTheLender) {
    SizedAccount account;
    for (double spare = 1'000'000; spare > 1000; spare *= 0.97) {
        account.resize(spare);
        ASSERT_LE(account.terms.allowance.value() + account.handed_out, spare);
        ASSERT_GE(account.terms.unlisted.value(), account.used + account.handed_out);
        ASSERT_GE(account.handed_out, 0.2 * spare);
    }
}

TEST(Sizing, ARoomyAccountsAllowanceBearsAWholeScanRangeOnAllThatIsLeased) {
    SizedAccount account;
    account.resize(1'000'000);
    EXPECT_GT(account.terms.allowance.value(), account.terms.unlisted.value());
}

}  // namespace
}  // namespace headroom::ledger
