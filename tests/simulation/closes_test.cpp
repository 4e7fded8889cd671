// What a ledger takes for a split when its books have no closing prices, and which it doubts.
#include "bad_print.h"

namespace headroom::sim {
namespace {

using Closes = Scenario;

// An earlier release noted none, and neither does a night without prices.
TEST_F(Closes, AStockThatHasDoubledSinceTheFoundingHasNotSplit) {
    blueprint.settings.topology.shards = 1;
    start();
    cluster().market().move({delta}, 2);
    world().run_for(100ms);
    const NodeId feed{Role::feed, 0};
    world().pause(feed);
    world().run_for(1s);
    for (const auto kind : {CommandKind::close_day, CommandKind::open_day, CommandKind::close_day})
        command({.kind = kind});
    for (const Fault fault : {Fault::power_loss, Fault::start}) {
        for (std::uint32_t index = 0; index < 3; ++index)
            cluster().apply(fault, {Role::ledger, index});
        for (std::uint32_t index = 0; index < blueprint.settings.topology.price_relays; ++index)
            cluster().apply(fault, {Role::prices, index});
    }
    world().run_for(2s);
    world().resume(feed);
    world().run_for(2s);
    command({.kind = CommandKind::open_day});
    EXPECT_TRUE(insist(0, order(roomy, 1, delta), 3s));
}

class DoubtedClose : public BadPrint {
protected:
    void close_at_a_jump() {
        start();
        print(alfa, 140, 100ms);
        command({.kind = CommandKind::close_day});
        world().run_for(100ms);
        EXPECT_EQ(doubted(), std::vector{alfa});
    }
    std::vector<InstrumentId> doubted() {
        return cluster().tool().shard(0).value_or(ShardView{}).doubted_closes;
    }
};

TEST_F(DoubtedClose, IsConfirmedWithoutAFeed) {
    close_at_a_jump();
    cluster().apply(Fault::pause, Market::feed);
    world().run_for(1s);
    command({.kind = CommandKind::restrict, .flag = raw(Restriction::none), .target = raw(alfa)});
    EXPECT_TRUE(doubted().empty());
    cluster().apply(Fault::resume, Market::feed);
    command({.kind = CommandKind::open_day});
}

TEST_F(DoubtedClose, StaysSoThroughAFailoverUntilItHasLasted) {
    close_at_a_jump();
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::power_loss, leader);
    world().run_for(2s);
    cluster().apply(Fault::start, leader);
    EXPECT_EQ(doubted(), std::vector{alfa});
    world().run_for(gain_wait);
    EXPECT_TRUE(doubted().empty());
    command({.kind = CommandKind::open_day});
}

// A step of one to two scan ranges holds up no night, so only its return shows a print.
class WideClose : public BadPrint {
protected:
    void close_at(double price) {
        start();
        print(alfa, price, 100ms);
        command({.kind = CommandKind::close_day});
        world().run_for(100ms);
    }
    std::optional<Price> before_close() {
        return price_among(
            cluster().tool().shard(0, {.with_market = 1}).value_or(ShardView{}).before_closes,
            alfa);
    }
    double close_after(double price) {
        print(alfa, price, 100ms);
        const ShardView view = cluster().tool().shard(0, {.with_market = 1}).value_or(ShardView{});
        command({.kind = CommandKind::open_day});
        return to_double(price_among(view.closes, alfa).value_or(Price{}));
    }
};

TEST_F(WideClose, GivesWayIfThePriceComesBack) {
    close_at(115);
    EXPECT_EQ(close_after(100.5), 100.5);
}

TEST_F(WideClose, StandsThoughTheOldPriceShowsOnceMore) {
    close_at(115);
    print(alfa, 100, 500ms);
    EXPECT_EQ(close_after(115.5), 115);
}

TEST_F(WideClose, StandsIfThePriceGoesElsewhere) {
    close_at(85);
    EXPECT_EQ(close_after(94), 85);
}

TEST_F(WideClose, StandsOnceItIsConfirmed) {
    close_at(115);
    confirm(100ms);
    EXPECT_EQ(close_after(100), 115);
}

TEST_F(WideClose, StaysUnprovedIfItsFeedStopsAndIsBackAtTheOldPrice) {
    close_at(115);
    cluster().apply(Fault::pause, Market::feed);
    world().run_for(2 * gain_wait);
    EXPECT_EQ(before_close(), price_near(100));
    cluster().apply(Fault::resume, Market::feed);
    world().run_for(500ms);
    print(alfa, 100, 2 * gain_wait);
    EXPECT_EQ(before_close(), price_near(100));
    EXPECT_EQ(close_after(100), 115);
}

TEST_F(WideClose, IsUnprovedThroughAFailoverUntilItHasLasted) {
    close_at(106);
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::power_loss, leader);
    world().run_for(2s);
    cluster().apply(Fault::start, leader);
    EXPECT_EQ(before_close(), price_near(100));
    world().run_for(gain_wait + 1s);
    EXPECT_EQ(before_close(), std::nullopt);
    command({.kind = CommandKind::open_day});
}

TEST_F(WideClose, IsNotUnprovedOnceItHasGivenWayOrIsConfirmed) {
    close_at(108);
    print(alfa, 100.5, 500ms);
    EXPECT_EQ(before_close(), std::nullopt);
    print(alfa, 108, 500ms);
    EXPECT_EQ(before_close(), price_near(100));
    confirm(100ms);
    EXPECT_EQ(before_close(), std::nullopt);
    command({.kind = CommandKind::open_day});
}

TEST_F(WideClose, AStepOfTheWholeMarketNeedsNoProof) {
    start();
    cluster().market().move(blueprint.firm.underlyings(), 0.93);
    world().run_for(100ms);
    command({.kind = CommandKind::close_day});
    world().run_for(100ms);
    EXPECT_EQ(before_close(), std::nullopt);
    command({.kind = CommandKind::open_day});
}

TEST_F(WideClose, OneWithinARangeGivesWayIfThePriceComesBack) {
    close_at(108);
    EXPECT_EQ(close_after(100), 100);
}

TEST_F(WideClose, ButStandsIfOnlyAPartOfItsStepIsGivenBack) {
    close_at(104);
    EXPECT_EQ(close_after(102.5), 104);
}

class ClosingFigures : public BadPrint {
protected:
    // The audit knows only the first edition of the contracts.
    void TearDown() override {
        if (!is_revised_) BadPrint::TearDown();
    }

    ShardView view() { return cluster().tool().shard(0, {.with_market = 1}).value_or(ShardView{}); }
    std::optional<Price> at_close(InstrumentId id) { return price_among(view().at_close, id); }
    void set_feed(Fault fault) {
        cluster().apply(fault, Market::feed);
        world().run_for(1s);
    }
    void give(CommandKind kind) {
        command({.kind = kind});
        world().run_for(100ms);
    }
    void revise(Revision revision) {
        revision.extent = blueprint.firm.extent();
        command({.kind = CommandKind::revise, .revision = {std::move(revision)}});
        is_revised_ = true;
    }

private:
    bool is_revised_ = false;
};

TEST_F(ClosingFigures, AreTheLastOfAFeedThatIsBackBeforeTheMorning) {
    start();
    print(alfa, 101, 100ms);
    set_feed(Fault::pause);
    give(CommandKind::close_day);
    set_feed(Fault::resume);
    print(alfa, 91, 100ms);
    give(CommandKind::open_day);
    EXPECT_EQ(at_close(alfa), price_near(101));
}

TEST_F(ClosingFigures, AreUnknownWhereARestartHasLostAMove) {
    start();
    print(alfa_call, 0.4, 0s);
    print(alfa, 115, 1s);
    set_feed(Fault::pause);
    for (const Fault fault : {Fault::power_loss, Fault::start}) {
        for (const NodeId node : world().nodes()) {
            if (node.role == Role::ledger || node.role == Role::prices ||
                node.role == Role::gateway)
                cluster().apply(fault, node);
        }
    }
    world().run_for(6s);
    give(CommandKind::close_day);
    EXPECT_EQ(at_close(alfa), unknown_at_close);
    EXPECT_EQ(at_close(alfa_call), unknown_at_close);
    EXPECT_EQ(at_close(delta), blueprint.firm.contract(delta).opening_price);
    EXPECT_EQ(at_close(alfa_put), std::nullopt);
    set_feed(Fault::resume);
    give(CommandKind::open_day);
}

TEST_F(ClosingFigures, KeepTheVolatilitiesThatTheFeedOrAnOperatorChangesLater) {
    start();
    print(alfa_call, 0.35, 100ms);
    give(CommandKind::close_day);
    give(CommandKind::open_day);
    print(alfa_call, 0.44, 100ms);
    Contract put = blueprint.firm.contract(alfa_put);
    put.volatility = 0.6;
    revise({.contracts = {{alfa_put, 0, put}}});
    EXPECT_EQ(at_close(alfa_call), price_near(0.35));
    EXPECT_EQ(at_close(alfa_put), price_near(0.3));
}

TEST_F(ClosingFigures, KeepAStatedPriceThatTheFeedHasYetToAgreeWith) {
    start();
    give(CommandKind::close_day);
    Contract stock = blueprint.firm.contract(delta);
    stock.opening_price = {};
    revise({.starts_day = 1,
            .contracts = {{delta, 0, stock}},
            .awaited = {awaiting(delta, price_near(75), price_near(0.75))}});
    print(delta, 74, 100ms);
    give(CommandKind::open_day);
    give(CommandKind::close_day);
    EXPECT_EQ(view().has_closes, 1);
    EXPECT_EQ(price_among(view().closes, delta), Price{});
}

}  // namespace
}  // namespace headroom::sim
