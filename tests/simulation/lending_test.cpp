// Orders whose budget is elsewhere ask the lender, and no fault makes that unsafe.
#include "scenario.h"

namespace headroom::sim {
namespace {

class Lending : public Scenario {
protected:
    Lending() { blueprint.post.emplace(); }

    // The tight account has room for 108 lots.
    static constexpr Quantity most = 100;

    void expect_in_time(const Ticket& ticket) {
        EXPECT_TRUE(ticket.approved()) << name_of(ticket.answer.value_or(Answer{}).reason);
        EXPECT_LT(ticket.decided_at - ticket.sent_at, 50us);
    }
    // Sends one lot every so often, and returns the tickets once all are answered.
    std::vector<const Ticket*> burst(std::uint32_t gateway, std::size_t orders, Duration gap) {
        std::vector<const Ticket*> tickets;
        for (; tickets.size() < orders; world().run_for(gap)) {
            tickets.push_back(&cluster().gateway(gateway).send(order(tight, 1)));
        }
        world().run_for(50us);
        return tickets;
    }
    // 300 orders in 1 ms, which take 60% of a limit of 600,000 and are then cancelled.
    std::ptrdiff_t denied_of_basket(std::uint32_t gateway, AccountId account,
                                    std::size_t size = 300) {
        std::vector<const Ticket*> legs;
        for (; legs.size() < size; world().run_for(3us))
            legs.push_back(&cluster().gateway(gateway).send(order(account, 100)));
        world().run_for(100ms);
        cluster().gateway(gateway).cancel_all(account, any_instrument);
        return std::ssize(legs) - std::ranges::count_if(legs, &Ticket::approved);
    }
    static bool asked(const Ticket* ticket) { return ticket->answer.value_or(Answer{}).asked; }
};

TEST_F(Lending, ALargeFirstOrderPassesAtAnyGateway) {
    start();
    for (std::uint32_t gateway = 0; gateway < 3; ++gateway) {
        const Ticket& ticket = ask(gateway, order(tight, 80));
        expect_in_time(ticket);
        EXPECT_TRUE(asked(&ticket));
        cluster().gateway(gateway).cancel(ticket.answer.value_or(Answer{}).token);
        world().run_for(100ms);
    }
}

TEST_F(Lending, GatewaysTakeTurnsWithTheLastOfTheRoom) {
    start();
    for (std::uint32_t turn = 0; turn < 4; ++turn) {
        expect_in_time(ask(turn / 3, order(tight, 23)));
        world().run_for(500ms);
    }
    EXPECT_NE(reason(2, order(tight, 23)), Reason::none);
}

TEST_F(Lending, ABurstPassesAndFewOfItsOrdersWait) {
    start();
    const auto tickets = burst(1, 60, 10us);
    for (const Ticket* ticket : tickets) expect_in_time(*ticket);
    EXPECT_LT(std::ranges::count_if(tickets, asked), 20);
}

TEST_F(Lending, AGatewayRefillsBeforeItRunsOutSoNoOrderWaits) {
    start();
    const auto tickets = burst(1, 45, 50us);
    for (const Ticket* ticket : tickets) expect_in_time(*ticket);
    EXPECT_EQ(std::ranges::count_if(tickets, asked), 0);
}

TEST_F(Lending, BasketsThatTakeMostOfTheRoomPassAtEachGatewayInTurn) {
    const AccountId fund = add_account(blueprint.firm, 600'000);
    start();
    for (std::uint32_t turn = 0; turn < 6; ++turn, world().run_for(300ms))
        EXPECT_EQ(denied_of_basket(turn % 3, fund), 0) << turn;
}

// Each basket begins at another point in the leader's tick.
TEST_F(Lending, AnAccountsFirstBasketPassesThoughItsLenderSleeps) {
    std::array<AccountId, 20> funds{};
    for (AccountId& fund : funds) fund = add_account(blueprint.firm, 600'000);
    blueprint.lenders_spin = false;
    blueprint.network = {10us, 30us};
    start();
    std::vector<std::ptrdiff_t> denied;
    for (const AccountId fund : funds) {
        for (std::uint32_t turn = 0; turn < 10; ++turn, world().run_for(300ms))
            ASSERT_TRUE(ask(turn % 3, order(fund, 100)).approved());
        world().run_for(blueprint.settings.tick * std::ssize(denied) / std::ssize(funds));
        denied.push_back(denied_of_basket(1, fund));
    }
    EXPECT_EQ(std::ranges::max(denied), 0) << testing::PrintToString(denied);
}

// So many small orders follow that their sizes alone would leave room for only 70 legs. Whether the
// last legs of an equal basket pass is a matter of timing, so the second is smaller.
TEST_F(Lending, ABusyAccountsBasketIsRememberedUntilItsNext) {
    const AccountId fund = add_account(blueprint.firm, 600'000);
    start();
    ASSERT_EQ(denied_of_basket(0, fund), 0);
    for (std::uint32_t turn = 0; turn < 8000; ++turn, world().run_for(1ms)) {
        const Ticket& small = ask(turn % 3, order(fund, 1));
        cluster().gateway(turn % 3).cancel(small.answer.value_or(Answer{}).token);
    }
    EXPECT_EQ(denied_of_basket(1, fund, 200), 0);
}

TEST_F(Lending, RivalsShareOneLimit) {
    start();
    EXPECT_EQ(approved_of_rivals(order(tight, 60), {}), 60);
}

TEST_F(Lending, RepeatedAndLateDatagramsLendNothingTwiceAndLeakNothing) {
    blueprint.post->mishap_chance = 0.4;
    blueprint.post->late_max = 50ms;
    start();
    std::vector<const Ticket*> passed;
    for (std::uint32_t round = 0; round < 60; ++round) {
        std::ranges::copy_if(burst(round % 3, 10, 100us), std::back_inserter(passed),
                             &Ticket::approved);
        world().run_for(5ms);
    }
    EXPECT_GE(std::ssize(passed), most);
    EXPECT_LE(std::ssize(passed), most + 8);
}

// The loan is in no journal. If the successor freed the allotment, the second order would pass too.
TEST_F(Lending, ALoanOutlivesItsLeaderWhileTheBorrowerIsSilent) {
    start();
    expect_in_time(ask(0, order(tight, 80)));
    cluster().apply(Fault::kill, cluster().leader(0));
    cluster().apply(Fault::cut, gateway_node(0));
    EXPECT_FALSE(insist(1, order(tight, 80), 600ms));
    cluster().apply(Fault::heal, gateway_node(0));
    cluster().apply(Fault::start, {Role::ledger, 0});
    EXPECT_TRUE(insist(1, order(tight, 15), 3s));
}

TEST_F(Lending, AGatewayThatIsAwayKeepsOnlyItsOwnShareThroughAFailover) {
    start();
    const NodeId leader = cluster().leader(cluster().settings().topology.shard_of(tight));
    cluster().apply(Fault::cut, gateway_node(2));
    const Ticket* before = insist(0, order(tight, 40), 100ms);
    ASSERT_NE(before, nullptr);
    cluster().gateway(0).cancel(before->answer.value_or(Answer{}).token);
    world().run_for(200ms);
    cluster().apply(Fault::kill, leader);
    EXPECT_TRUE(insist(1, order(tight, 40), 600ms));
    cluster().apply(Fault::start, leader);
    cluster().apply(Fault::heal, gateway_node(2));
}

// Its asks still reach the lender, and the successor does not wait for its report.
TEST_F(Lending, AGatewayThatTheLeaderDoesNotHearIsLentNothing) {
    start();
    const NodeId leader = cluster().leader(cluster().settings().topology.shard_of(tight));
    cluster().record(Fault::cut, gateway_node(0));
    world().on_send = [](NodeId from, NodeId /*to*/, Frame frame) {
        return from != gateway_node(0) || frame.type != BudgetReport::type;
    };
    world().run_for(200ms);
    EXPECT_EQ(reason(0, order(tight, 70)), Reason::budget_elsewhere);
    cluster().apply(Fault::kill, leader);
    EXPECT_TRUE(insist(1, order(tight, 45), 500ms));
    world().on_send = {};
    cluster().apply(Fault::heal, gateway_node(0));
    cluster().apply(Fault::start, leader);
    world().run_for(1s);
    expect_in_time(ask(0, order(tight, 40)));
}

// The successor frees the allotment, and knows of the loan only by the borrower's debt.
TEST_F(Lending, ALoanOutlivesItsLeaderAsADebt) {
    start();
    expect_in_time(ask(0, order(tight, 80)));
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::kill, leader);
    world().run_for(100ms);
    EXPECT_FALSE(insist(1, order(tight, 35), 600ms));
    EXPECT_TRUE(insist(1, order(tight, 15), 1s));
    cluster().apply(Fault::start, leader);
}

// A leader that has lost its keepers lends on. Its successor knows nothing of that.
class UnsavedLending : public Lending {
protected:
    UnsavedLending() {
        blueprint.settings.topology.shards = 1;
        blueprint.settings.topology.gateways = 5;
        blueprint.run_time = 60s;
    }

    void stall_the_journal() {
        leader = cluster().leader(0);
        cluster().record(Fault::cut, leader);
        for (const std::uint32_t keeper : {0, 1, 2}) world().cut(leader, {Role::keeper, keeper});
    }
    void cancel(std::uint32_t gateway, const std::vector<const Ticket*>& tickets) {
        for (const Ticket* ticket : tickets) {
            expect_in_time(*ticket);
            cluster().gateway(gateway).cancel(ticket->answer.value_or(Answer{}).token);
        }
        world().run_for(5ms);
    }
    // A part of the room goes from gateway 0 to gateway 1, which the next leader doesn't hear.
    void pass_it_on() {
        start();
        const Ticket& first = ask(0, order(tight, 42));
        world().run_for(100ms);
        stall_the_journal();
        cancel(0, {&first});
        expect_in_time(ask(1, order(tight, 85)));
        cluster().apply(Fault::kill, leader);
        cluster().apply(Fault::pause, gateway_node(1));
    }
    void try_the_rest_and_mend() {
        world().run_for(500ms);
        EXPECT_FALSE(insist(2, order(tight, 25), 200ms));
        EXPECT_TRUE(insist(2, order(tight, 20), 2300ms));
        cluster().apply(Fault::resume, gateway_node(1));
        cluster().apply(Fault::heal, leader);
        cluster().apply(Fault::start, leader);
    }

    NodeId leader;
};

TEST_F(UnsavedLending, WhatComesBackIsLentAtOnceAndTheNextLeaderAllowsForIt) {
    pass_it_on();
    try_the_rest_and_mend();
}

TEST_F(UnsavedLending, SoItDoesIfTheGatewayThatGaveItBackIsReclaimed) {
    pass_it_on();
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    try_the_rest_and_mend();
}

// Together the bursts are beyond the limit. Each must fit beside the stocks that the other gateways
// keep, as no recall can be sent.
TEST_F(UnsavedLending, ALoanGoesRoundTheGatewaysBeforeItIsRepaid) {
    start();
    cancel(0, burst(0, 30, 50us));
    world().run_for(100ms);
    stall_the_journal();
    for (const std::uint32_t gateway : {1, 2, 3, 4}) cancel(gateway, burst(gateway, 28, 20us));
    cluster().apply(Fault::heal, leader);
}

TEST_F(UnsavedLending, AnAllotmentOutOfADepositIsNotLent) {
    start();
    stall_the_journal();
    cluster().tool().command(
        {.kind = CommandKind::transfer, .target = raw(tight), .amount = money_above(250)});
    world().run_for(5ms);
    EXPECT_FALSE(insist(1, order(tight, 95), 0ms));
    world().run_for(10ms);
    cluster().apply(Fault::kill, leader);
    cluster().apply(Fault::cut, gateway_node(1));
    EXPECT_TRUE(insist(2, order(tight, 40), 3s));
    for (const NodeId node : {leader, gateway_node(1)}) cluster().apply(Fault::heal, node);
    cluster().apply(Fault::start, leader);
}

// The first report for one term is held up until its node leads again. It knows of no later loan.
TEST_F(Lending, AReportForAnEarlierTermFreesNoAllotment) {
    blueprint.settings.topology.shards = 1;
    start();
    const NodeId lender = cluster().leader(0);
    const NodeId twice{Role::ledger, (lender.index + 1) % 3};
    const NodeId absent{Role::ledger, (lender.index + 2) % 3};
    const auto replace = [&](NodeId leader, NodeId successor) {
        cluster().apply(Fault::pause, leader);
        ASSERT_TRUE(world().run_until([&] { return cluster().leader(0) == successor; }, 1s));
        cluster().apply(Fault::resume, leader);
        world().run_for(50ms);
    };
    cluster().apply(Fault::kill, absent);
    world().run_for(3s);
    const Duration arrives_at = world().now() + 3s;
    cluster().record(Fault::cut, gateway_node(0));
    world().stall(gateway_node(0), twice, 3s);
    replace(lender, twice);
    replace(twice, lender);
    world().run_for(arrives_at - 400ms - world().now());

    expect_in_time(ask(0, order(tight, 80)));
    cluster().apply(Fault::kill, lender);
    world().cut(twice, gateway_node(0));
    EXPECT_FALSE(insist(1, order(tight, 80), 700ms));
    cluster().apply(Fault::heal, gateway_node(0));
    for (const NodeId node : {lender, absent}) cluster().apply(Fault::start, node);
}

TEST_F(Lending, WhatALostLeaderHadNotLentComesBack) {
    start();
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::kill, leader);
    EXPECT_TRUE(insist(1, order(tight, most), 900ms));
    cluster().apply(Fault::start, leader);
}

TEST_F(Lending, AnOrderThatCanNeverFitAsksNobody) {
    start();
    const Ticket& ticket = ask(0, order(tight, 10 * most));
    EXPECT_EQ(ticket.answer.value_or(Answer{}).reason, Reason::no_headroom);
    EXPECT_FALSE(asked(&ticket));
}

// The advice from the first shortage has room for the sale, which the withdrawal then takes away.
TEST_F(Lending, AdviceFromAnEarlierShortageKeepsNoOrderFromBeingBlocked) {
    const AccountId holder = add_account(blueprint.firm, 385, {{alfa, 0, 25}});
    start();
    const Ticket& first = ask(0, order(holder, 25), 1s);
    ASSERT_TRUE(first.approved());
    ASSERT_EQ(reason(0, order(holder, 25), 1s), Reason::no_headroom);
    cluster().gateway(0).cancel(first.answer.value_or(Answer{}).token);
    world().run_for(5s);
    command({.kind = CommandKind::transfer, .target = raw(holder), .amount = Money{-300'000'000}});
    world().run_for(20s);
    ASSERT_TRUE(ask(0, order(holder, 6), 1s).approved());
    ASSERT_EQ(reason(0, order(holder, 6), 1s), Reason::no_headroom);
    EXPECT_EQ(reason(0, sale(holder, 58), 1s), Reason::no_headroom);
}

TEST_F(Lending, ARunawayAccountDoesNotFloodTheLender) {
    start();
    ASSERT_TRUE(insist(0, order(tight, most), 200ms));
    const auto tickets = burst(1, 900, 5us);
    EXPECT_LT(std::ranges::count_if(tickets, asked), 60);
    EXPECT_EQ(denials_during(50ms), 0U);
}

TEST_F(Lending, OnASlowNetworkOrdersStopWaitingAndBudgetGoesOut) {
    blueprint.post = {1500us, 1500us};
    start();
    for (std::uint32_t turn = 0; turn < 30; ++turn) {
        const Ticket& ticket = ask(turn % 3, order(tight, 60));
        EXPECT_LT(ticket.decided_at - ticket.sent_at, 50us);
        if (ticket.approved()) cluster().gateway(turn % 3).cancel(ticket.answer->token);
        world().run_for(100ms);
    }
    world().run_for(3s);
    const auto tickets = burst(2, 200, 100us);
    const auto waited = [](const Ticket* ticket) {
        return ticket->decided_at > ticket->sent_at + 1us;
    };
    EXPECT_LE(std::ranges::count_if(tickets, waited), 1);
    EXPECT_TRUE(tickets.front()->approved());
    EXPECT_FALSE(asked(tickets.front()));
}

// No levelling refills a gateway here, and no ask arrives.
TEST_F(Lending, AGatewayWhoseAsksAreLateIsRefilledAsItsReportIsRead) {
    blueprint.policies.split = [](const ledger::Pot& pot, std::span<ledger::Share> shares) {
        for (ledger::Share& share : shares) share.target = pot.spare / 5, share.low = 0;
    };
    blueprint.post = {1h, 1h};
    start();
    for (int run = 0; run < 3; ++run) {
        burst(0, 10, 100us);
        world().run_for(50ms);
    }
    EXPECT_EQ(std::ranges::count_if(burst(0, 5, 1us), &Ticket::approved), 5);
}

TEST_F(Lending, OnASlowNetworkAPatientOrderTakesOneRoundTrip) {
    blueprint.post = {200us, 200us};
    start();
    const Ticket& ticket = ask(0, order(tight, 80), 100ms);
    EXPECT_TRUE(ticket.approved());
    EXPECT_LT(ticket.decided_at - ticket.sent_at, 450us);
}

}  // namespace
}  // namespace headroom::sim
