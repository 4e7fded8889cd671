// What the seeds that move accounts don't measure, or can't bring about.
#include <gmock/gmock.h>

#include "scenario.h"

namespace headroom::sim {
namespace {

class Moves : public Scenario {
protected:
    void begin_move(AccountId account) {
        const std::uint32_t giver = cluster().shard_of(account);
        cluster().tool().move({.shard = 1 - giver, .giver = giver, .accounts = {account}},
                              [this](MoveState state) { ended = state; });
    }
    void finish_move() {
        ASSERT_TRUE(world().run_until([&] { return ended.has_value(); }, 5s));
        EXPECT_EQ(std::exchange(ended, {}), MoveState::done);
    }

    std::optional<MoveState> ended;
};

TEST_F(Moves, AMovedAccountWaitsBrieflyAndOthersNotAtAll) {
    start();
    denials_during(500ms);
    begin_move(investor);
    EXPECT_EQ(denials_during(200ms), 0);
    finish_move();
    begin_move(roomy);
    const std::size_t gateways = blueprint.settings.topology.gateways;
    EXPECT_LT(denials_during(300ms), gateways * (100ms / 10ms));
    finish_move();
    EXPECT_EQ(denials_during(100ms), 0);
}

TEST_F(Moves, ATransferThatIsRepeatedAfterAMoveCountsOnce) {
    start();
    const std::uint64_t id = cluster().tool().command(
        {.kind = CommandKind::transfer, .target = raw(investor), .amount = Money{500'000'000}});
    world().run_for(500ms);
    const Money cash = detail(investor).row.cash;
    begin_move(investor);
    finish_move();
    cluster().tool().repeat(id);
    world().run_for(500ms);
    EXPECT_TRUE(cluster().tool().finished(id));
    EXPECT_EQ(cluster().tool().error_of(id), "");
    EXPECT_EQ(detail(investor).row.cash, cash);
}

// As after `accept-loss` has given up the entries that had the move.
TEST_F(Moves, AnExchangesSwitchThatNoShardKnowsOfStopsTheFirm) {
    start();
    const SwitchAccounts lost{.receiver = 1, .giver = 0, .number = 1, .rows = {{investor, 1, 1}}};
    world().host(Operator::id).send({Role::exchange, 0}, lost);
    world().run_for(500ms);
    EXPECT_THAT(cluster().alerts(), testing::Contains(testing::HasSubstr("has lost a move")));
    EXPECT_EQ(reason(0, order(investor, 1)), Reason::kill_switch);
    EXPECT_EQ(reason(0, order(roomy_too, 1)), Reason::kill_switch);
}

}  // namespace
}  // namespace headroom::sim
