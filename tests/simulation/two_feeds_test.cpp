// Either of two feeds may be lost, late or wrong.
#include <gmock/gmock.h>

#include "bad_print.h"
#include "model/lot.h"
#include "prices/client.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

using testing::Contains;
using testing::HasSubstr;

constexpr NodeId first{Role::feed, 0};
constexpr NodeId second{Role::feed, 1};

struct Listener final : Node {
    Listener(Host& host, const Blueprint& blueprint)
        : client(host, blueprint.settings, blueprint.firm.opening_prices()) {}
    void on_message(Instant now, NodeId from, Frame frame) override {
        client.on_message(now, from, frame);
    }
    Instant on_tick(Instant now) override { return client.on_tick(now); }

    prices::Client client;
};

class TwoFeeds : public BadPrint {
protected:
    static constexpr NodeId listener{Role::tool, 77};

    void begin() {
        blueprint.settings.price_feeds = 2;
        blueprint.settings.tick = 1ms;
        start();
        world().add(listener,
                    [this](Host& host) { return std::make_unique<Listener>(host, blueprint); });
        world().run_for(1500ms);
    }
    const prices::Client& heard() { return static_cast<Listener*>(world().node(listener))->client; }
    NodeId leader() { return {Role::feed, heard().place().term % 2}; }
    NodeId standby() { return leader() == first ? second : first; }

    // Every name rises by 0.5% a second.
    void drift(Duration length) {
        for (Duration at{}; at < length; at += 5ms)
            cluster().market().move(cluster().market().underlyings(), 1.000025, {}, at);
    }
    // Of an order on each gateway in each millisecond, from an account that bears a move of 2%.
    std::size_t refusals_in(Duration length) {
        std::size_t refused = 0;
        for (const Duration end = world().now() + length; world().now() < end;
             world().run_for(1ms)) {
            for (std::uint32_t gateway = 0; gateway < 3; ++gateway) {
                Order small = order(geared, 1);
                small.venue_data = venue::fill_after(1000, 0);
                refused += ask(gateway, small).approved() ? 0 : 1;
            }
        }
        return refused;
    }
    void misprint(NodeId feed, double price, Duration then) {
        cluster().market().flaws.at(feed.index).misprints = {{alfa, 0, price_near(price)}};
        world().run_for(then);
    }
};

class OneOfTwoFeeds
    : public TwoFeeds,
      public testing::WithParamInterface<std::pair<Cluster::Fault, Cluster::Fault>> {};

TEST_P(OneOfTwoFeeds, FailsAndThenTheOtherWithNoRefusal) {
    const auto [fault, repair] = GetParam();
    begin();
    drift(2s);
    refusals_in(100ms);
    for (int round = 0; round < 3; ++round) {
        const NodeId feed = leader();
        cluster().apply(fault, feed);
        if (fault == Fault::degrade) world().slow_down(feed, 50ms);
        EXPECT_EQ(refusals_in(200ms), 0);
        EXPECT_NE(leader(), feed);
        cluster().apply(repair, feed);
        world().slow_down(feed, {});
        EXPECT_EQ(refusals_in(200ms), 0);
        EXPECT_NE(leader(), feed);
    }
}

INSTANTIATE_TEST_SUITE_P(, OneOfTwoFeeds,
                         testing::Values(std::pair(Cluster::Fault::power_loss,
                                                   Cluster::Fault::start),
                                         std::pair(Cluster::Fault::pause, Cluster::Fault::resume),
                                         std::pair(Cluster::Fault::cut, Cluster::Fault::heal),
                                         std::pair(Cluster::Fault::degrade, Cluster::Fault::heal)));

TEST_F(TwoFeeds, AFeedThatIsLostWithARelayCostsNoOrder) {
    begin();
    drift(1s);
    refusals_in(100ms);
    const std::array lost{leader(), NodeId{Role::prices, 0}};
    for (const NodeId node : lost) cluster().apply(Fault::power_loss, node);
    EXPECT_EQ(refusals_in(200ms), 0);
    const std::uint32_t term = heard().place().term;
    for (const NodeId node : lost) cluster().apply(Fault::start, node);
    EXPECT_EQ(refusals_in(200ms), 0);
    EXPECT_EQ(heard().place().term, term);
}

// The new relay asks the new feed, which may not have heard from the other relay yet.
TEST_F(TwoFeeds, AFeedAndARelayThatComeBackTogetherDoNotTakeTheLead) {
    begin();
    drift(3s);
    const std::array lost{first, NodeId{Role::prices, 0}};
    for (Duration away = 100ms; away < 104ms; away += 500us) {
        for (const NodeId node : lost) cluster().apply(Fault::power_loss, node);
        world().run_for(away);
        const std::uint32_t term = heard().place().term;
        for (const NodeId node : lost) cluster().apply(Fault::start, node);
        world().run_for(100ms);
        ASSERT_EQ(heard().place().term, term);
    }
}

TEST_F(TwoFeeds, WhenOneRelayLosesTheLeaderTheOtherTurnsToo) {
    begin();
    drift(1s);
    refusals_in(100ms);
    const std::uint32_t term = heard().place().term;
    world().cut(leader(), {Role::prices, 1});
    EXPECT_EQ(refusals_in(500ms), 0);
    EXPECT_EQ(heard().place().term, term + 1);
    world().heal_all();
}

TEST_F(TwoFeeds, WithARelayForEachAllFollowTheSameOne) {
    begin();
    drift(1s);
    world().cut(first, {Role::prices, 1});
    world().cut(second, {Role::prices, 0});
    refusals_in(200ms);
    EXPECT_EQ(refusals_in(500ms), 0);
    world().heal_all();
}

// The fall is half in each life, and the second half comes while nobody leads.
TEST_F(TwoFeeds, ASwingCountsFromAnAnchorInTheLostFeed) {
    begin();
    const FeedPlace anchor = heard().place();
    print(alfa, 99, 20ms);
    const NodeId lost = leader();
    cluster().apply(Fault::power_loss, lost);
    print(alfa, 98, 25ms);
    ASSERT_EQ(heard().prices()[raw(alfa)], price_near(98));
    const prices::Swing swing = heard().swings().since(anchor, heard().swings().stamp.edition);
    const double fall = 0.02 * model::staleness(0.12);
    EXPECT_GE(swing.fall, fall);
    EXPECT_LT(swing.fall, 1.1 * fall);
    EXPECT_EQ(swing.rise, 0);
    cluster().apply(Fault::start, lost);
}

TEST_F(TwoFeeds, TheOneWithTheFasterSourceComesToLeadAndStays) {
    begin();
    drift(4s);
    refusals_in(100ms);
    const std::uint32_t term = heard().place().term;
    cluster().market().flaws.at(leader().index).lag = 50ms;
    EXPECT_EQ(refusals_in(700ms), 0);
    EXPECT_EQ(heard().place().term, term + 1);
    world().run_for(3s);
    EXPECT_EQ(heard().place().term, term + 1);
}

TEST_F(TwoFeeds, ASourceThatBeatsButHasFrozenIsLeft) {
    begin();
    drift(4s);
    const NodeId frozen = leader();
    cluster().market().flaws.at(frozen.index).lag = 1h;
    world().run_for(4s);
    EXPECT_NE(leader(), frozen);
}

// A fall to 92 would leave 2,960 of its room.
TEST_F(TwoFeeds, WhileTheyDisagreeTheRoomMustHoldAtBothPrices) {
    const AccountId holder = add_account(blueprint.firm, 10'000, {{alfa, 0, 1000}});
    begin();
    cluster().market().flaws.at(standby().index).misprints = {{bravo, 0, price_near(36)}};
    world().run_for(30ms);
    misprint(standby(), 92, 40ms);
    EXPECT_FALSE(may_spend(holder));
    world().run_for(gain_wait);
    EXPECT_FALSE(may_spend(holder));
    EXPECT_TRUE(insist(0, order(holder, 100, delta), 100ms));
    EXPECT_THAT(cluster().alerts(),
                Contains(HasSubstr("the two feeds disagree on ALFA (100 in use, and 92)")));

    const NodeId ledger = cluster().leader(0);
    cluster().apply(Fault::kill, ledger);
    cluster().apply(Fault::start, ledger);
    EXPECT_FALSE(insist(0, order(holder, 1000, delta), 1s));
    misprint(standby(), 100, 100ms);
    EXPECT_TRUE(may_spend(holder));
}

// An exchange's false print reaches both.
// At 90, a bid at 100 needs 20.80.
TEST_F(TwoFeeds, WhileTheyDisagreeNewAndOpenOrdersCountAtTheWorsePrice) {
    const AccountId bidder = add_account(blueprint.firm, 21'000);
    begin();
    ASSERT_TRUE(ask(1, order(bidder, 1000), 200ms).approved());
    misprint(standby(), 90, 500ms);
    EXPECT_GE(charge(order(roomy, 1), 100), 20.8);
    EXPECT_EQ(verdict_of(reason(0, order(bidder, 1000, delta), 200ms)),
              Verdict::refuse_unavailable);
    misprint(standby(), 100, 1s);
    EXPECT_NEAR(charge(order(roomy, 1), 100), 12, 0.01);
    EXPECT_TRUE(insist(0, order(bidder, 1000, delta), 1s));
}

TEST_F(TwoFeeds, ThatBothComeToAJumpDoesNotConfirmIt) {
    begin();
    misprint(standby(), 130, 100ms);
    print(alfa, 130);
    EXPECT_FALSE(may_spend(geared));
}

TEST_F(TwoFeeds, AFeedThatTakesOverWithAnOldPriceHandsNoRoomBackThoughItOnceConfirmedThat) {
    const AccountId holder = add_account(blueprint.firm, 10'000, {{alfa, 0, 1000}});
    blueprint.run_time = 60s;
    begin();
    const NodeId lost = leader();
    print(alfa, 92, 100ms);
    auto& misprints = cluster().market().flaws.at(standby().index).misprints;
    misprints = {{alfa, prices::Remark::confirmed_bit, price_near(100)}};
    world().run_for(1s);
    cluster().apply(Fault::kill, lost);
    world().run_for(1s);
    misprints = {{alfa, prices::Remark::confirmed_bit, price_near(100.01)}};
    world().run_for(1s);
    EXPECT_FALSE(may_spend(holder));
    EXPECT_TRUE(insist(0, order(holder, 100, delta), 100ms));
    misprint(leader(), 92, 100ms);
    cluster().apply(Fault::start, lost);
}

}  // namespace
}  // namespace headroom::sim
