#include "gateway/early_stops.h"

#include <gtest/gtest.h>

namespace headroom::gateway {
namespace {

constexpr AccountId account{3};
constexpr Terms open{.allowance = Coarse::below(1), .stop = Reason::none};

TEST(EarlyStops, OutlastEveryOlderUpdateButNotTheirOwn) {
    EarlyStops stops;
    stops.add({account, 0, {.allowance = Coarse::below(1), .stop = Reason::price_move}}, 5);
    stops.add({account, 0, {.allowance = Coarse::below(0.5), .stop = Reason::none}}, 7);
    EXPECT_EQ(stops.allow(AccountId{4}, open, 3), open);
    for (const std::uint64_t sequence : {3, 4, 5}) {
        EXPECT_EQ(stops.allow(account, open, sequence),
                  (Terms{.allowance = Coarse::below(0.5), .stop = Reason::price_move}));
    }
    EXPECT_EQ(stops.allow(account, open, 6), open);
    EXPECT_EQ(stops.allow(account, open, 7), open);
}

TEST(EarlyStops, NeverLetAStoppedAccountReduce) {
    const Terms shut{.stop = Reason::kill_switch};
    const Terms reducing{.stop = Reason::price_move, .reduces = 1};
    EXPECT_EQ(stricter_of(shut, reducing), shut);
    EXPECT_EQ(stricter_of(reducing, shut).reduces, 0);
    EXPECT_EQ(stricter_of(open, reducing), reducing);
}

}  // namespace
}  // namespace headroom::gateway
