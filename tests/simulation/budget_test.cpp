// Scarce budget, closing orders, retries and operators' commands, across gateways.
#include <gmock/gmock.h>

#include "ledger/books/command_log.h"
#include "scenario.h"
#include "simulation/late_import.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

using Budget = Scenario;

TEST_F(Budget, AFullAccountCanCloseButNotTwice) {
    start();
    EXPECT_NE(reason(0, order(full, 1)), Reason::none);
    std::vector<const Ticket*> rivals;
    for (std::uint32_t gateway = 0; gateway < 3; ++gateway) {
        rivals.push_back(&cluster().gateway(gateway).send(closing(full, 100), 100ms));
    }
    world().run_for(200ms);
    const auto approved = [](const Ticket* ticket) { return ticket->approved(); };
    ASSERT_EQ(std::count_if(rivals.begin(), rivals.end(), approved), 1);

    // Once the winner is cancelled, another gateway may close the position.
    const auto winner = std::find_if(rivals.begin(), rivals.end(), approved);
    const auto gateway = static_cast<std::uint32_t>(winner - rivals.begin());
    cluster().gateway(gateway).cancel((*winner)->answer.value_or(Answer{}).token);
    world().run_for(500ms);
    EXPECT_EQ(reason((gateway + 1) % 3, closing(full, 100), 100ms), Reason::none);
}

TEST_F(Budget, AHeldAmendOfAnEndedOrderIsRejectedOnlyAfterItsAnswer) {
    blueprint.settings.answer_when = AnswerWhen::saved;
    start();
    const Ticket* first = insist(0, order(roomy, 2), 1s);
    ASSERT_TRUE(first);
    Order amend = order(roomy, 1);
    amend.replaces = {first->answer.value_or(Answer{}).token, 2};
    cluster().gateway(0).cancel(amend.replaces.token);
    world().run_for(200ms);
    const Ticket& late = ask(0, amend);
    ASSERT_TRUE(late.approved());
    world().run_for(200ms);
    EXPECT_EQ(late.last_report, ReportKind::amend_rejected);
}

TEST_F(Budget, NoDepositOpensAnAccountThatIsTooLargeToCount) {
    const auto huge = static_cast<AccountId>(blueprint.firm.accounts().size());
    const Account account{.name = "huge", .desk = "desk", .positions = {{alfa, 0, 25'000'000'000}}};
    ASSERT_TRUE(blueprint.firm.add(account));
    start();
    for (int count = 0; count < 2; ++count) {
        command({.kind = CommandKind::transfer, .target = raw(huge), .amount = money_max});
    }
    const AccountRow row = detail(huge).row;
    EXPECT_EQ(row.cash.micros, -money_max.micros / 2);
    EXPECT_LT(row.limit, Money{});
    EXPECT_NE(reason(0, order(huge, 1), 100ms), Reason::none);
}

TEST_F(Budget, AnOrderLargerThanAnyShareIsToldToRetryAndThenPasses) {
    start();
    for (std::uint32_t gateway = 0; gateway < 3; ++gateway) {
        ASSERT_TRUE(insist(gateway, order(tight, 1), 100ms));
    }
    world().run_for(100ms);
    const Answer first = ask(0, order(tight, 90)).answer.value_or(Answer{});
    ASSERT_EQ(first.reason, Reason::budget_elsewhere);
    ASSERT_GT(first.retry_after_us, 0U);
    world().run_for(std::chrono::microseconds(first.retry_after_us));
    EXPECT_EQ(reason(0, order(tight, 90)), Reason::none);
}

TEST_F(Budget, APatientOrderWaitsForBudgetThatIsElsewhere) {
    start();
    EXPECT_EQ(reason(1, order(tight, 95), 100ms), Reason::none);
    EXPECT_NE(reason(2, order(tight, 95), 100ms), Reason::none);
}

TEST_F(Budget, ARepeatedIdGetsItsFirstAnswerAndNoSecondCharge) {
    start();
    const Ticket* first = insist(0, order(tight, 60), 100ms);
    ASSERT_TRUE(first);
    const Answer again = cluster().gateway(0).retry(*first).answer.value_or(Answer{});
    EXPECT_TRUE(again.repeated);
    EXPECT_EQ(again.token, first->answer.value_or(Answer{}).token);
    EXPECT_TRUE(insist(0, order(tight, 35), 100ms));
    world().run_for(20ms);
    EXPECT_EQ(open_orders(), 2U);
}

TEST_F(Budget, ALowerLimitWaitsForAGatewayThatIsCutOff) {
    start();
    ASSERT_TRUE(insist(0, order(tight, 10), 100ms));
    world().run_for(100ms);
    cluster().apply(Fault::cut, gateway_node(0));
    const std::uint64_t cap = cluster().tool().command(
        {.kind = CommandKind::cap_limit, .target = raw(tight), .amount = money_below(100)});
    world().run_for(500ms);
    EXPECT_FALSE(cluster().tool().finished(cap));
    EXPECT_EQ(detail(tight).row.limit_pending, 1);
    world().run_for(1s);
    EXPECT_TRUE(cluster().tool().finished(cap));
    EXPECT_EQ(detail(tight).row.limit, money_below(100));
    cluster().apply(Fault::heal, gateway_node(0));
}

TEST_F(Budget, ACapBoundsMarginAndExposureTogetherThroughEveryRun) {
    start();
    command({.kind = CommandKind::cap_limit, .target = raw(roomy), .amount = money_below(10'000)});
    for (int round = 0; round < 12; ++round) {
        Order purchase = order(roomy, 100);
        purchase.venue_data = venue::fill_after(1000, 100);
        insist(0, purchase, 100ms);
        world().run_for(2s);
    }
    // A hundred shares take a margin of 1,200.
    EXPECT_EQ(detail(roomy).positions.at(0).quantity, 800);
    EXPECT_NEAR(to_double(detail(roomy).row.limit), 400, 0.01);
}

TEST_F(Budget, AnImportThatTheLedgerCouldNotCarryIsRefused) {
    start();
    const auto accounts_after = [&](std::vector<Position> positions) {
        command({.kind = CommandKind::add_accounts,
                 .target = blueprint.firm.extent().accounts,
                 .accounts = {{.name = "N", .desk = "D", .positions = std::move(positions)}}});
        return cluster().tool().shard(0).value_or(ShardView{}).extent.accounts;
    };
    const std::size_t before = blueprint.firm.accounts().size();
    EXPECT_EQ(accounts_after({{alfa, 0, INT64_MAX}}), before);
    EXPECT_EQ(accounts_after({{alfa, 0, 1}, {alfa, 0, 1}}), before);
}

TEST_F(Budget, AFillBeforeItsImportBlocksTheAccountThroughAFailoverAndIsThenBooked) {
    add_late_entries(blueprint);
    const InstrumentId late{blueprint.firm.extent().instruments - 1};
    start();
    ASSERT_TRUE(insist(0, order(roomy, 1), 100ms));
    cluster().tool().trade_outside(
        {.price = price_near(50), .account = roomy, .instrument = late, .quantity = 70});
    world().run_for(50ms);
    EXPECT_EQ(reason(0, order(roomy, 1), 100ms), Reason::recalled);
    EXPECT_EQ(reason(0, order(roomy_too, 1)), Reason::none);
    EXPECT_THAT(cluster().alerts(), testing::Contains(testing::HasSubstr("is held until")));

    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::kill, leader);
    EXPECT_FALSE(insist(1, order(roomy, 1), 600ms));
    cluster().apply(Fault::start, leader);
    EXPECT_EQ(cluster().tool().shard(0).value_or(ShardView{}).notes.at(0).held_fills, 1U);
    command(late_stock_import(blueprint.firm));
    EXPECT_TRUE(insist(1, order(roomy, 1), 1s));
    EXPECT_EQ(detail(roomy).positions.at(0).quantity, 70);
    command(late_account_import(blueprint.firm));
}

TEST_F(Budget, AShardRefusesAnIdThatItMayHaveForgotten) {
    start();
    // The simulated tool vouches for none of its ids.
    for (std::size_t sent = 0; sent < ledger::command_ids_max + 1000; sent += 500) {
        for (int each = 0; each < 500; ++each) {
            cluster().tool().command({.kind = CommandKind::revive, .target = raw(roomy)});
        }
        ASSERT_TRUE(world().run_until([&] { return cluster().tool().idle(); }, 3s));
    }
    EXPECT_EQ(cluster().tool().shard(0).value_or(ShardView{}).span.count,
              ledger::command_ids_max + 1);
}

TEST_F(Budget, ALargeAccountTradesAsSoonAsTheClusterIsReady) {
    std::vector<Position> positions;
    for (int number = 0; number < 2001; ++number) {
        Instrument option = blueprint.firm.instruments()[4];
        option.symbol = std::to_string(number);
        positions.push_back({blueprint.firm.add(option).value(), 0, 1});
    }
    const AccountId large = add_account(blueprint.firm, 1e6, positions);
    blueprint.run_time_per_holding = 1ms;
    start();
    EXPECT_EQ(reason(0, order(large, 1)), Reason::none);
    EXPECT_EQ(reason(0, order(roomy_too, 1)), Reason::none);
}

TEST_F(Budget, AKillSwitchInForceStopsEveryGatewayAndOutlivesAFailover) {
    start();
    ASSERT_TRUE(insist(0, order(roomy, 1), 100ms));
    // This gateway keeps its prices and its lease, but never hears of the switch.
    for (std::uint32_t index = 0; index < 3; ++index)
        world().cut({Role::ledger, index}, gateway_node(2));
    cluster().record(Fault::cut, gateway_node(2));
    command({.kind = CommandKind::kill, .scope = Scope::account, .flag = 1, .target = raw(roomy)});
    EXPECT_EQ(reason(0, order(roomy, 1)), Reason::kill_switch);
    EXPECT_NE(reason(2, order(roomy, 1)), Reason::none);
    EXPECT_EQ(open_orders(), 0U);
    cluster().apply(Fault::heal, gateway_node(2));

    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::kill, leader);
    EXPECT_FALSE(insist(1, order(roomy, 1), 1s));
    EXPECT_EQ(reason(1, order(roomy_too, 1)), Reason::none);
    cluster().apply(Fault::start, leader);
    command({.kind = CommandKind::revive, .scope = Scope::account, .target = raw(roomy)});
    EXPECT_TRUE(insist(1, order(roomy, 1), 100ms));
}

using IdleBudget = Scenario;

// Each gateway's stock is less than a mean order, so its low mark is its target.
TEST_F(IdleBudget, IsNotRecalledToAndFroOverRounding) {
    std::vector<std::pair<AccountId, Quantity>> accounts;
    for (int limit = 200; limit <= 600; limit += 50) {
        for (const Quantity large : {15, 25, 35, 45, 60})
            accounts.emplace_back(add_account(blueprint.firm, limit, {}), large);
    }
    start();
    for (std::uint32_t turn = 0; turn < 12; ++turn) {
        for (const auto& [account, large] : accounts) {
            const Ticket& ticket = ask(turn % 3, order(account, turn / 3 == 1 ? large : 2), 100ms);
            if (ticket.approved())
                cluster().gateway(turn % 3).cancel(ticket.answer.value_or(Answer{}).token);
        }
        world().run_for(20ms);
    }
    world().run_for(10s);
    const Duration since = world().now();
    world().run_for(1s);
    EXPECT_EQ(traced(TraceKind::update_applied, since).size(), 0U);
}

}  // namespace
}  // namespace headroom::sim
