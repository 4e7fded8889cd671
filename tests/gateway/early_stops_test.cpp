#include "gateway/early_stops.h"

#include <gtest/gtest.h>

#include <thread>

#include "gateway/by_account.h"
#include "gateway/published_terms.h"

namespace headroom::gateway {
namespace {

constexpr Terms open{.allowance = Coarse::below(1), .stop = Reason::none};

TEST(EarlyStops, OutlastEveryOlderUpdateButNotTheirOwn) {
    EarlyStop stop;
    EXPECT_EQ(stop.allow(open, 3), open);
    stop.add({.allowance = Coarse::below(1), .stop = Reason::price_move}, 5);
    stop.add({.allowance = Coarse::below(0.5), .stop = Reason::none}, 7);
    for (const std::uint64_t sequence : {3, 4, 5}) {
        EXPECT_EQ(stop.allow(open, sequence),
                  (Terms{.allowance = Coarse::below(0.5), .stop = Reason::price_move}));
    }
    EXPECT_EQ(stop.allow(open, 6), open);
    EXPECT_EQ(stop.allow(open, 7), open);
    stop.add(open, 9);
    EXPECT_EQ(stop.allow(open, 7), open);
}

TEST(EarlyStops, NeverLetAStoppedAccountReduce) {
    const Terms shut{.stop = Reason::kill_switch};
    const Terms reducing{.stop = Reason::price_move, .reduces = 1};
    EXPECT_EQ(stricter_of(shut, reducing), shut);
    EXPECT_EQ(stricter_of(reducing, shut).reduces, 0);
    EXPECT_EQ(stricter_of(open, reducing), reducing);
}

TEST(LentTerms, AreTakenOnlyIfTheAgentHasSaidNothingSinceTheAsk) {
    PublishedTerms terms;
    const Terms at_first_ask = terms.load();
    terms.publish({.stop = Reason::kill_switch});
    terms.take_from_lender(at_first_ask, open);
    terms.take_from_lender(terms.load(), open);
    EXPECT_EQ(terms.load().stop, Reason::kill_switch);

    terms.forget();
    const Terms at_second_ask = terms.load();
    terms.forget();
    terms.take_from_lender(at_first_ask, open);
    terms.take_from_lender(at_second_ask, open);
    EXPECT_FALSE(terms.load().lets_trade());
    terms.take_from_lender(terms.load(), open);
    EXPECT_EQ(terms.load(), open);
}

TEST(AccountSlots, AreTheSameForTwoThreadsThatNameAnAccountAtOnce) {
    AccountSlots slots(4 * AccountSlots::direct_max);
    SharedByAccount<std::atomic<int>> counts(slots);
    const auto count_every_fourth = [&] {
        for (std::size_t stopped_account = 0; stopped_account < counts.size(); stopped_account += 4)
            ++counts[stopped_account];
    };
    std::thread other(count_every_fourth);
    count_every_fourth();
    other.join();

    std::size_t named = 0;
    slots.for_each([&](AccountId id) {
        EXPECT_EQ(raw(id), 4 * named++);
        EXPECT_EQ(counts[raw(id)], 2);
    });
    EXPECT_EQ(named, AccountSlots::direct_max);
}

}  // namespace
}  // namespace headroom::gateway
