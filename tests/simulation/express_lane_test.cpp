// A busy account's word on prices waits for no other account's review.
#include "protocol/budget.h"
#include "scenario.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

class ExpressLane : public Scenario {
protected:
    ExpressLane() {
        blueprint.settings.topology.shards = 1;
        blueprint.settings.topology.gateways = 2;
        blueprint.policies.small_shard_max = 0;
        blueprint.policies.common_delay = 400ms;
    }
    void TearDown() override {
        world().on_send = nullptr;
        Scenario::TearDown();
    }

    // Sends 200 orders a second, which rest for 50 ms, and gives how many were denied.
    int trade_for(Duration time) {
        int denied = 0;
        for (const Duration end = world().now() + time; world().now() < end; world().run_for(5ms)) {
            Order brief = order(busy, 1, delta);
            brief.venue_data = venue::fill_after(50'000, 0);
            denied += ask(0, brief).approved() ? 0 : 1;
        }
        return denied;
    }

    // It could not bear ALFA's fall in all of its DELTA.
    AccountId busy = add_account(blueprint.firm, 3000, {{delta, 0, 1000}});
};

TEST_F(ExpressLane, TradesOnWhileTheCommonLaneWaitsForReviews) {
    start();
    ASSERT_NE(insist(1, order(geared, 1), 2s), nullptr);
    trade_for(2s);
    cluster().market().set(alfa, price_near(90));
    EXPECT_EQ(trade_for(300ms), 0);
}

TEST_F(ExpressLane, ItsWordIsNotForAnAccountThatWaitsForItsReview) {
    start();
    ASSERT_NE(insist(1, order(geared, 1), 2s), nullptr);
    trade_for(2s);
    ASSERT_NE(insist(1, order(geared, 1), 2s), nullptr);
    cluster().market().set(alfa, price_near(90));
    for (int turn = 0; turn < 30; ++turn) {
        trade_for(10ms);
        EXPECT_FALSE(ask(1, order(geared, 1)).approved()) << turn;
    }
}

TEST_F(ExpressLane, LeavingItGoesAheadOfTheJournal) {
    start();
    trade_for(2s);
    ASSERT_NE(insist(0, order(busy, 1, delta), 1s), nullptr);
    std::optional<Duration> bound_at;
    std::optional<Duration> told_at;
    const auto has_left = [&](const std::vector<AccountTerms>& all) {
        return std::ranges::any_of(all, [&](const AccountTerms& each) {
            return each.account == busy && each.terms.lane == Lane::common;
        });
    };
    world().on_send = [&](NodeId, NodeId to, Frame frame) {
        world().host(to).dispatch<PriceWord>(frame, [&](const PriceWord& word) {
            if (!bound_at && has_left(word.bounds)) bound_at = world().now();
        });
        world().host(to).dispatch<BudgetUpdate>(frame, [&](const BudgetUpdate& update) {
            if (!told_at && has_left(update.terms)) told_at = world().now();
        });
        return true;
    };
    // Another account's fills come faster than the disks sync, so one is always on its way.
    const auto cap_disks = [&](std::uint32_t operations_per_s) {
        for (std::uint32_t index = 0; index < blueprint.settings.topology.keepers; ++index)
            cluster().disk({Role::keeper, index}).set_operations_per_s(operations_per_s);
    };
    cap_disks(2000);
    for (int turn = 0; turn < 50'000 && !told_at; ++turn, world().run_for(300us)) {
        if (turn % 1000 == 0) ask(0, order(busy, 1, delta));
        ask(1, filling(turn % 2 == 0 ? order(roomy, 1) : sale(roomy, 1)));
    }
    cap_disks(0);
    ASSERT_TRUE(told_at);
    ASSERT_TRUE(bound_at) << "left without a bound";
    EXPECT_LE(*bound_at, *told_at);
}

}  // namespace
}  // namespace headroom::sim
