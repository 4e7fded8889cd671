// What the cluster does when prices move, or stop coming. All times are simulated.
#include <gmock/gmock.h>

#include "scenario.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

class Storm : public Scenario {
protected:
    // Runs are so slow that whatever happens within a second happens without one.
    Storm() { blueprint.run_time = 2s; }

    // Each of the two workers has a run under way and one queued, and three accounts hold ALFA.
    static constexpr Duration all_recomputed_after = 9s;

    void move(InstrumentId underlying, double factor) {
        cluster().market().move({underlying}, factor);
        world().run_for(10ms);
    }

    // Counted from when the feed plays it, which may be a whole feed_interval after it is set.
    void move_as_far_as_gateways(InstrumentId underlying, double factor) {
        Market& market = cluster().market();
        market.set(underlying, price_near(to_double(market.price(underlying)) * factor));
        ASSERT_TRUE(world().run_until([&] { return market.is_played(); }, 1s));
        world().run_for(2500us);
    }

    // The account's shard has an entry that stays unsaved for this long.
    void hold_journal_of(AccountId account, Duration time) {
        for (std::uint32_t pair = 0; pair < 9; ++pair) {
            world().stall({Role::keeper, pair / 3}, {Role::ledger, pair % 3}, time);
        }
        cluster().tool().command(
            {.kind = CommandKind::transfer, .target = raw(account), .amount = money_below(1)});
        world().run_for(3ms);
    }
};

TEST_F(Storm, AStopDoesNotWaitForTheJournal) {
    start();
    ASSERT_TRUE(insist(0, order(geared, 1), 100ms));
    hold_journal_of(geared, 60ms);
    cluster().market().move({alfa}, 0.95);
    world().run_for(6ms);
    for (int step = 0; step < 40; ++step) {
        EXPECT_NE(reason(0, order(geared, 1)), Reason::none) << step;
        world().run_for(2ms);
    }
}

TEST_F(Storm, ASlowSyncStopsNobodyThatAMoveHasNotCost) {
    start();
    ASSERT_TRUE(insist(0, order(farmer, 100, delta), 100ms));
    world().run_for(100ms);
    hold_journal_of(farmer, 35ms);
    cluster().market().move({alfa}, 0.8);
    for (int step = 0; step < 25; ++step) {
        EXPECT_EQ(reason(0, order(farmer, 1, delta)), Reason::none) << step;
        world().run_for(2ms);
    }
}

TEST_F(Storm, SoundAccountsTradeOnAndUnsoundOnesStopWithoutARun) {
    start();
    ASSERT_TRUE(insist(0, order(geared, 1), 100ms));
    const Duration shock_at = world().now();
    move(alfa, 0.95);
    for (std::uint32_t gateway = 0; gateway < 3; ++gateway) {
        EXPECT_NE(reason(gateway, order(geared, 1)), Reason::none);
        EXPECT_EQ(reason(gateway, order(investor, 10)), Reason::none);
    }
    EXPECT_FALSE(insist(0, order(geared, 1), 500ms));
    EXPECT_TRUE(traced(TraceKind::run_completed, shock_at).empty());
}

TEST_F(Storm, AGatewayThatHasLostTheLedgerStopsByItself) {
    start();
    ASSERT_TRUE(insist(0, order(geared, 1), 100ms));
    for (std::uint32_t index = 0; index < 3; ++index)
        world().cut({Role::ledger, index}, gateway_node(0));
    cluster().record(Fault::cut, gateway_node(0));
    move_as_far_as_gateways(alfa, 0.95);
    EXPECT_EQ(reason(0, order(geared, 1)), Reason::price_move);
    cluster().apply(Fault::heal, gateway_node(0));
}

TEST_F(Storm, WhileEveryLedgerIsHeldUpAMoveStopsJustThoseThatItHasCost) {
    const AccountId seller = add_account(blueprint.firm, 13'000, {{alfa, 0, -1000}});
    const AccountId buyer = add_account(blueprint.firm, 13'000);
    const AccountId bystander = add_account(blueprint.firm, 100'000, {{delta, 0, 1000}});
    start();
    Order purchase = order(buyer, 1000);
    purchase.venue_data = venue::fill_after(0, 1000);
    ASSERT_TRUE(insist(0, purchase, 100ms));
    world().run_for(300ms);
    // This leaves budget on a gateway that has not seen the fill.
    const Ticket& cancelled = ask(1, order(buyer, 30, delta), 100ms);
    ASSERT_TRUE(cancelled.approved());
    cluster().gateway(1).cancel(cancelled.answer.value_or(Answer{}).token);
    world().run_for(5ms);
    ASSERT_EQ(reason(1, order(buyer, 1, delta), 100ms), Reason::none);
    // Its orders are small, so most of its room is leased to nobody.
    ASSERT_EQ(reason(1, order(bystander, 1, delta)), Reason::none);
    world().run_for(1s);
    for (std::uint32_t index = 0; index < 3; ++index) world().pause({Role::ledger, index});
    move_as_far_as_gateways(alfa, 0.95);
    for (int step = 0; step < 21; ++step, world().run_for(5ms)) {
        EXPECT_EQ(reason(1, order(geared, 1)), Reason::price_move) << step;
        EXPECT_EQ(reason(1, order(buyer, 1, delta)), Reason::price_move) << step;
        // These lose nothing, but other gateways may have spent all their room on the faller.
        for (const AccountId leased : {seller, farmer}) {
            const Reason unheard = reason(1, order(leased, 1, delta));
            EXPECT_TRUE(step > 6 || unheard == Reason::none) << step;
            EXPECT_TRUE(step < 9 || unheard == Reason::price_move) << step;
        }
        EXPECT_EQ(reason(1, order(bystander, 1, delta)), Reason::none) << step;
    }
    for (std::uint32_t index = 0; index < 3; ++index) world().resume({Role::ledger, index});
}

TEST_F(Storm, AccountsThatHoldNothingAffectedDoNotSuffer) {
    start();
    ASSERT_TRUE(insist(0, order(farmer, 100, delta), 100ms));
    world().run_for(100ms);
    cluster().market().move({alfa}, 0.8, 100ms);
    for (int step = 0; step < 100; ++step) {
        EXPECT_EQ(reason(0, order(farmer, 1, delta)), Reason::none) << step;
        world().run_for(2ms);
    }
    EXPECT_LE(detail(farmer).row.move, cluster().settings().price_threshold);
}

TEST_F(Storm, ABadPrintStopsAnAccountOnlyWhileItStands) {
    start();
    ASSERT_TRUE(insist(0, order(geared, 10), 100ms));
    move(alfa, 0.1);
    EXPECT_NE(reason(0, order(geared, 1)), Reason::none);
    move(alfa, 10);
    EXPECT_TRUE(insist(0, order(geared, 1), 100ms));
    // A run that began on the bad price must not lead to a deficit later.
    world().run_for(6s);
    EXPECT_EQ(open_orders(), 2U);
    EXPECT_EQ(reason(0, order(geared, 1)), Reason::none);
}

TEST_F(Storm, AQuietFeedIsNotADeadOne) {
    start();
    EXPECT_EQ(denials_during(3s), 0U);
}

TEST_F(Storm, ADeadFeedStopsApprovals) {
    start();
    cluster().apply(Fault::pause, Market::feed);
    world().run_for(blueprint.settings.blind_max + 1ms);
    EXPECT_EQ(reason(0, order(roomy, 1)), Reason::prices_stale);
    cluster().apply(Fault::resume, Market::feed);
    EXPECT_TRUE(insist(0, order(roomy, 1), 200ms));
}

TEST_F(Storm, AStuckAgentStopsApprovals) {
    start();
    cluster().gateway(0).set_agent_only_pause(true);
    cluster().apply(Fault::pause, gateway_node(0));
    EXPECT_EQ(reason(0, order(roomy, 1)), Reason::none);
    world().run_for(blueprint.settings.blind_max + 1ms);
    EXPECT_EQ(reason(0, order(roomy, 1)), Reason::prices_stale);
    cluster().apply(Fault::resume, gateway_node(0));
}

TEST_F(Storm, AWorkerThatJoinsTakesOverADeadOnesRuns) {
    start();
    move(alfa, 0.95);
    world().run_for(500ms);
    for (const std::uint32_t index : {0, 1}) cluster().apply(Fault::kill, {Role::risk, index});
    world().run_for(500ms);
    ASSERT_EQ(detail(investor).row.shocked, 1);
    cluster().add_risk_worker(7);
    // Time for the four lost runs, and for one more of each of the seven accounts.
    world().run_for(23s);
    for (const AccountId account : {full, geared, investor}) {
        EXPECT_EQ(detail(account).row.shocked, 0) << raw(account);
    }
}

TEST_F(Storm, RunsCompleteWhilePricesKeepMoving) {
    start();
    const Duration began = world().now();
    cluster().market().move(cluster().market().underlyings(), 1.3, 15s);
    world().run_for(15s);
    std::set<AccountId> completed;
    for (const Traced& each : traced(TraceKind::run_completed, began)) {
        completed.insert(AccountId{each.trace.subject});
    }
    for (const AccountId account : {full, geared, farmer, investor}) {
        EXPECT_TRUE(completed.contains(account)) << raw(account);
    }
}

TEST_F(Storm, AnAccountInDeficitLeavesCoresToOthersUntilItCloses) {
    blueprint.settings.topology.shards = 1;
    blueprint.settings.topology.risk_workers = 1;
    const AccountId broke = add_account(blueprint.firm, -500, {{alfa, 0, 100}});
    start();
    std::set<std::uint32_t> rerun;
    // Stop when the first of the others has had its turn, and the rest are next in line.
    const auto reruns_cover = [&](std::size_t accounts) {
        for (const Traced& each : traced(TraceKind::run_computed, 1s))
            rerun.insert(each.trace.subject);
        return rerun.size() >= accounts;
    };
    for (int run = 0; run < 30 && !reruns_cover(2); ++run) world().run_for(blueprint.run_time);
    ASSERT_TRUE(reruns_cover(2));

    Order sale = closing(broke, 100);
    sale.venue_data = venue::fill_after(1000, 100);
    ASSERT_TRUE(insist(0, sale, 200ms));
    world().run_for(2 * blueprint.run_time + 500ms);
    EXPECT_EQ(detail(broke).row.deficit, 0);
    world().run_for(10 * blueprint.run_time);
    EXPECT_TRUE(reruns_cover(blueprint.firm.accounts().size()));
}

TEST_F(Storm, ADeficitCancelsChargedOrdersAndAlerts) {
    start();
    const Ticket* resting = insist(0, order(geared, 100), 200ms);
    ASSERT_TRUE(resting);
    move(alfa, 0.95);
    world().run_for(all_recomputed_after);
    EXPECT_EQ(resting->last_report, ReportKind::cancelled);
    EXPECT_EQ(detail(geared).row.deficit, 1);
    EXPECT_EQ(reason(1, order(geared, 1)), Reason::deficit);
    EXPECT_THAT(cluster().alerts(), testing::Contains(testing::HasSubstr("deficit")));
}

TEST_F(Storm, AnAccountInDeficitCanCloseButNotTwice) {
    start();
    move(alfa, 0.95);
    world().run_for(all_recomputed_after);
    ASSERT_EQ(detail(geared).row.deficit, 1);
    EXPECT_EQ(reason(0, closing(geared, 700), 100ms), Reason::none);
    EXPECT_NE(reason(1, closing(geared, 700), 100ms), Reason::none);
    EXPECT_EQ(reason(2, closing(geared, 300), 100ms), Reason::none);
    world().run_for(3s);
    EXPECT_EQ(open_orders(), 2U);
}

TEST_F(Storm, ATakeoverOfANameThatAnAccountDoesNotHoldCostsItNothing) {
    start();
    ASSERT_TRUE(insist(0, order(farmer, 100, delta), 100ms));
    world().run_for(100ms);
    for (const double factor : {1.35, 2.0, 0.01, 40.0}) {
        cluster().market().move({alfa}, factor);
        for (std::uint32_t step = 0; step < 30; ++step) {
            ASSERT_EQ(reason(step % 3, order(farmer, 1, delta)), Reason::none) << factor << step;
            world().run_for(2ms);
        }
    }
    // All the rest of its limit is still there.
    EXPECT_EQ(reason(1, order(farmer, 165, delta), 100ms), Reason::none);
}

TEST_F(Storm, ATakeoverStopsOnlyThoseThatItHasCostTooMuch) {
    const AccountId small_short = add_account(blueprint.firm, 3000, {{alfa, 0, -10}});
    const AccountId large_short = add_account(blueprint.firm, 3000, {{alfa, 0, -100}});
    start();
    move(alfa, 1.35);
    EXPECT_NE(reason(0, sale(large_short, 1, delta)), Reason::none);
    EXPECT_EQ(reason(0, order(geared, 10)), Reason::none);
    // It has lost 350, and its margin has grown by 42. A share of the other name takes 7.5.
    EXPECT_NE(reason(1, sale(small_short, 355, delta), 100ms), Reason::none);
    EXPECT_EQ(reason(1, sale(small_short, 330, delta), 100ms), Reason::none);
    command({.kind = CommandKind::confirm_prices, .scope = Scope::firm});
    world().run_for(50ms);
    EXPECT_EQ(reason(2, order(large_short, 100), 100ms), Reason::none);
}

// A fall of 1.4% costs 1,000 shares 1,232 of their limit, and 10,000 ten times as much.
TEST_F(Storm, ALeveragedAccountKeepsOnlyWhatASmallFallHasLeftIt) {
    const AccountId leveraged = add_account(blueprint.firm, 10'000, {{alfa, 0, 10'000}});
    start();
    move(alfa, 0.986);
    for (std::uint32_t gateway = 0; gateway < 3; ++gateway) {
        EXPECT_NE(reason(gateway, order(leveraged, 1)), Reason::none);
        EXPECT_EQ(reason(gateway, sale(leveraged, 100), 100ms), Reason::none);
    }
    EXPECT_NE(reason(0, order(geared, 150), 100ms), Reason::none);
    EXPECT_EQ(reason(0, order(geared, 140), 100ms), Reason::none);
}

// A lost gateway's purchase holds 1,080 of the limit of 1,300, and needs 1,555 after a fall of 6%.
class LostOrders : public Storm {
protected:
    void expect_no_room_if_the_leader_dies_after(Duration wait) {
        start();
        // This keeps some budget away from the gateway that is lost, and frees it for the next
        // leader.
        const Ticket& kept = ask(1, order(tight, 10), 100ms);
        ASSERT_TRUE(kept.approved());
        ASSERT_EQ(reason(0, order(tight, 90), 100ms), Reason::none);
        world().run_for(50ms);
        cluster().apply(Fault::power_loss, gateway_node(0));
        move(alfa, 0.94);
        world().run_for(wait);

        const NodeId leader = cluster().leader(0);
        cluster().apply(Fault::kill, leader);
        cluster().gateway(1).cancel(kept.answer.value_or(Answer{}).token);
        ASSERT_TRUE(world().run_until([&] { return cluster().leader(0) != leader; }, 1s));
        world().run_for(10ms);
        EXPECT_FALSE(insist(1, order(tight, 1), 500ms));
        EXPECT_EQ(reason(1, order(investor, 10), 100ms), Reason::none);
        cluster().apply(Fault::start, leader);
        cluster().apply(Fault::start, gateway_node(0));
    }
};

TEST_F(LostOrders, KeepTheirRiseThroughAChangeOfLeader) {
    expect_no_room_if_the_leader_dies_after(700ms);
}

TEST_F(LostOrders, RiseThoughTheLeaderDiedBeforeItMissedTheirGateway) {
    expect_no_room_if_the_leader_dies_after(0ms);
}

// The market falls by 5% in a quarter of a second. The geared account has no room left after 3.5%.
class FaultInAFall : public Storm {
protected:
    // Returns how many of the investor's orders were denied on gateways 1 and 2.
    std::size_t trade_through_the_fall() {
        const Duration no_room_at = world().now() + 175ms;
        const Duration stopped_by = no_room_at + 5ms;
        cluster().market().move(cluster().market().underlyings(), 0.95, 250ms);
        std::size_t denials = 0;
        for (int step = 0; step < 200; ++step, world().run_for(5ms)) {
            for (std::uint32_t gateway = 0; gateway < 3; ++gateway) {
                const bool passed = ask(gateway, order(geared, 1)).approved();
                EXPECT_FALSE(passed && world().now() > stopped_by) << gateway << " " << step;
                denials += gateway != 0 && !ask(gateway, order(investor, 1)).approved() ? 1 : 0;
            }
        }
        return denials;
    }
};

TEST_F(FaultInAFall, AGatewayThatIsCutOffStopsInTimeAndTheOthersTradeOn) {
    start();
    for (std::uint32_t index = 0; index < 3; ++index) {
        world().cut({Role::ledger, index}, gateway_node(0));
        world().cut(gateway_node(0), {Role::ledger, index});
    }
    cluster().record(Fault::cut, gateway_node(0));
    EXPECT_EQ(trade_through_the_fall(), 0U);
    world().run_for(1s);
    EXPECT_EQ(reason(1, sale(geared, 1000), 100ms), Reason::none);
    cluster().apply(Fault::heal, gateway_node(0));
}

TEST_F(FaultInAFall, ALeaderThatIsKilledLetsNothingThroughAndStopsNobodySound) {
    start();
    // Until an account's first order all its room is leased, and could be in any name.
    ASSERT_TRUE(ask(1, order(investor, 1)).approved());
    world().run_for(1s);
    const NodeId leader = cluster().leader(0);
    world().after(100ms, [&] { cluster().apply(Fault::kill, leader); });
    EXPECT_EQ(trade_through_the_fall(), 0U);
    EXPECT_EQ(reason(1, sale(geared, 1000), 100ms), Reason::none);
    cluster().apply(Fault::start, leader);
}

// The count depends on where the kill falls among the feed's batches and the pings.
class FaultInAFallAtAnyPhase : public FaultInAFall, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Milliseconds, FaultInAFallAtAnyPhase, testing::Range(0, 8));

TEST_P(FaultInAFallAtAnyPhase, ALeaderThatIsKilledStopsAnAccountWithNoOrderYetOnlyBriefly) {
    start();
    world().run_for(GetParam() * 1ms);
    const NodeId leader = cluster().leader(0);
    const Duration killed_at = world().now() + 100ms;
    world().after(100ms, [&] { cluster().apply(Fault::kill, leader); });
    EXPECT_LE(trade_through_the_fall(), 12U);
    // Only from when the promise forbids trusting the last word, and until the successor's first.
    const Duration from = killed_at + blueprint.settings.blind_max - Market::feed_interval;
    const Duration until = traced(TraceKind::leading, killed_at).at(0).time + 1ms;
    for (const std::uint32_t gateway : {1, 2}) {
        for (const Ticket& ticket : cluster().gateway(gateway).tickets()) {
            if (ticket.order.account != investor || ticket.approved()) continue;
            EXPECT_GE(ticket.sent_at, from);
            EXPECT_LE(ticket.sent_at, until);
        }
    }
    EXPECT_EQ(reason(1, sale(geared, 1000), 100ms), Reason::none);
    cluster().apply(Fault::start, leader);
}

TEST_F(FaultInAFall, ALeaderWhoseMachineIsLostStopsOthersOnlyUntilTheTakeover) {
    start();
    const NodeId leader = cluster().leader(0);
    world().after(100ms, [&] { cluster().apply(Fault::power_loss, leader); });
    EXPECT_LE(trade_through_the_fall(), 2U * blueprint.settings.leader_timeout / 5ms);
    EXPECT_EQ(reason(1, sale(geared, 1000), 100ms), Reason::none);
    cluster().apply(Fault::start, leader);
}

}  // namespace
}  // namespace headroom::sim
