// A leader with many gateways speaks once a beat, but not of what can't wait.
#include "protocol/budget.h"
#include "scenario.h"

namespace headroom::sim {
namespace {

class Beats : public Scenario {
protected:
    static constexpr Duration beat = 12ms;

    Beats() {
        blueprint.settings.topology.shards = 1;
        blueprint.settings.tick = Settings{}.tick;
        blueprint.policies.beat_per_gateway = beat / blueprint.settings.topology.gateways;
    }

    // After a fall: from gateway 0's first report of use until the shard's stop of `tight`.
    std::optional<Duration> time_to_stop() {
        std::optional<Duration> reported_at;
        std::optional<Duration> stopped_at;
        world().on_send = [&](NodeId from, NodeId to, Frame frame) {
            world().host(to).dispatch<BudgetReport>(frame, [&](const BudgetReport& report) {
                if (!reported_at && from == gateway_node(0) && !report.usage.empty())
                    reported_at = world().now();
            });
            world().host(to).dispatch<PriceWord>(frame, [&](const PriceWord& word) {
                for (const AccountTerms& each : word.bounds) {
                    if (!stopped_at && each.account == tight && each.terms.stop != Reason::none)
                        stopped_at = world().now();
                }
            });
            return true;
        };
        cluster().market().set(alfa, price_near(98));
        world().run_for(50ms);
        world().on_send = nullptr;
        cluster().market().set(alfa, price_near(100));
        if (!reported_at || !stopped_at) return std::nullopt;
        return *stopped_at - *reported_at;
    }
};

TEST_F(Beats, AGatewayGetsOneWordABeatWhilePricesMove) {
    start();
    cluster().market().move({alfa}, 1.001, 600ms);
    int words = 0;
    world().on_send = [&](NodeId, NodeId to, Frame frame) {
        words += to == gateway_node(0) && frame.type == PriceWord::type ? 1 : 0;
        return true;
    };
    EXPECT_EQ(denials_during(600ms), 0U);
    world().on_send = nullptr;
    EXPECT_GT(words, 0);
    EXPECT_LE(words, 600ms / beat + 1);
}

TEST_F(Beats, AStopForOpenOrdersDoesNotWaitForTheBeat) {
    start();
    ASSERT_NE(insist(0, order(tight, 100), 1s), nullptr);
    for (Duration phase = 0ms; phase < beat; phase += 3ms) {
        world().run_for(1500ms + phase);
        EXPECT_LT(time_to_stop().value_or(1s), 2ms) << "a late stop";
    }
}

TEST_F(Beats, NorForTheReportsOfOtherAccounts) {
    blueprint.policies.slice_max = 1;
    std::vector<AccountId> others(400);
    for (AccountId& each : others) each = add_account(blueprint.firm, 1300);
    start();
    ASSERT_NE(insist(0, order(tight, 100), 1s), nullptr);
    for (const AccountId each : others) ASSERT_NE(insist(0, order(each, 100), 1s), nullptr);
    world().run_for(1500ms);
    EXPECT_LT(time_to_stop().value_or(1s), 2ms) << "a late stop";
}

}  // namespace
}  // namespace headroom::sim
