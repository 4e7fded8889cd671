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

}  // namespace
}  // namespace headroom::sim
