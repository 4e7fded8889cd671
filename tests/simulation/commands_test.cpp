// What a shard makes of commands that meet a fault, or each other.
#include "scenario.h"

namespace headroom::sim {
namespace {

class Commanding : public Scenario {
protected:
    // The audit knows only the books as founded.
    void TearDown() override {}

    std::vector<HaltRow> halts_on(std::uint32_t shard) {
        return cluster().tool().shard(shard).value_or(ShardView{}).halts;
    }
    Extent extent() { return cluster().tool().shard(0).value_or(ShardView{}).extent; }
};

TEST_F(Commanding, OnlyAReviveEndsTheCancelsOfAKill) {
    start();
    for (const Scope scope : {Scope::account, Scope::gateway, Scope::firm}) {
        const Command kill{.scope = scope};
        command({.scope = scope, .flag = 1});
        command(kill);
        EXPECT_EQ(halts_on(0), (std::vector<HaltRow>{{scope, 1}}));
        command({.kind = CommandKind::revive, .scope = scope});
        command(kill);
        EXPECT_EQ(halts_on(0), (std::vector<HaltRow>{{scope, 0}}));
        command({.kind = CommandKind::revive, .scope = scope});
    }
}

TEST_F(Commanding, ACopyOfARejectedRequestIsRejectedByEveryLeader) {
    blueprint.settings.topology.shards = 1;
    start();
    CommandRequest withdrawal{.command = {.id = 777,
                                          .kind = CommandKind::transfer,
                                          .flag = 1,
                                          .target = raw(tight),
                                          .amount = money_below(-5000),
                                          .who = "desk",
                                          .why = "test"},
                              .attempt = 1};
    const auto cash_after_a_copy = [&] {
        world().host(Operator::id).send(cluster().leader(0), withdrawal);
        world().run_for(200ms);
        return to_double(detail(tight).row.cash);
    };
    EXPECT_EQ(cash_after_a_copy(), 1300);
    command({.kind = CommandKind::transfer, .target = raw(tight), .amount = money_below(9000)});
    EXPECT_EQ(cash_after_a_copy(), 10'300);
    cluster().apply(Fault::kill, cluster().leader(0));
    world().run_for(1s);
    EXPECT_EQ(cash_after_a_copy(), 10'300);
    ++withdrawal.attempt;
    EXPECT_EQ(cash_after_a_copy(), 5300);
}

TEST_F(Commanding, ARevivalEndsAStopgapOnlyIfItsSenderHadSeenIt) {
    start();
    command({.scope = Scope::firm, .amount = Money{1}, .wall_ns = 500});
    command({.kind = CommandKind::revive, .scope = Scope::firm, .wall_ns = 900});
    EXPECT_EQ(reason(0, order(roomy_too, 1)), Reason::kill_switch);
    command({.kind = CommandKind::revive, .scope = Scope::firm, .amount = Money{501}});
    EXPECT_TRUE(insist(0, order(roomy_too, 1), 1s));
}

TEST_F(Commanding, ADeskThatHasLostItsAccountsCanOnlyHaveItsRulesLifted) {
    blueprint.settings.topology.shards = 1;
    const Account account{.name = "MOVER", .desk = "london"};
    const AccountId mover = blueprint.firm.add(account).value();
    start();
    const auto is_taken = [&](Command given) {
        given.desk = "london";
        given.scope = Scope::desk;
        command(given);
        return !cluster().tool().given().back().is_rejected;
    };
    const auto limit = [](Quantity most, std::uint32_t rate) {
        return Command{.kind = CommandKind::set_own_controls,
                       .controls = {.quantity_max = most, .orders_per_s_max = rate}};
    };
    const Command kill{.flag = 1};
    const Command revive{.kind = CommandKind::revive};
    ASSERT_TRUE(is_taken(kill));
    ASSERT_TRUE(is_taken(limit(5, 100)));
    command({.kind = CommandKind::close_day});
    command({.kind = CommandKind::revise,
             .revision = {{.extent = extent(),
                           .restated = {{.id = mover, .desk = "London", .name = account.name}}}}});
    ASSERT_FALSE(cluster().tool().given().back().is_rejected);

    EXPECT_FALSE(is_taken(kill));
    EXPECT_TRUE(is_taken(revive));
    EXPECT_FALSE(is_taken(kill));
    EXPECT_FALSE(is_taken(limit(4, 100)));
    EXPECT_TRUE(is_taken(limit(0, 100)));
    EXPECT_TRUE(is_taken(limit(0, 0)));
    EXPECT_FALSE(is_taken(limit(5, 0)));
    EXPECT_TRUE(halts_on(0).empty());
}

TEST_F(Commanding, AnyNumberOfOwnersMayHaveControls) {
    std::vector<AccountId> others;
    while (others.size() < 1100) others.push_back(add_account(blueprint.firm, 1));
    start();
    const auto limit = [](Scope scope, std::uint32_t target, Quantity most) {
        return Command{.kind = CommandKind::set_own_controls,
                       .scope = scope,
                       .target = target,
                       .controls = {.quantity_max = most}};
    };
    command(limit(Scope::account, raw(roomy), 1));
    command(limit(Scope::instrument, raw(delta), 1));
    for (const AccountId id : others) cluster().tool().command(limit(Scope::account, raw(id), 1));
    ASSERT_TRUE(world().run_until([&] { return cluster().tool().idle(); }, 10s));
    command(limit(Scope::account, raw(roomy), 0));
    command(limit(Scope::instrument, raw(delta), 0));

    command(limit(Scope::account, raw(roomy_too), 5));
    command(limit(Scope::account, raw(investor), 5));
    EXPECT_EQ(reason(0, order(roomy_too, 6)), Reason::order_too_large);
    EXPECT_EQ(reason(0, order(investor, 6)), Reason::order_too_large);
    EXPECT_EQ(reason(0, order(others.back(), 2)), Reason::order_too_large);
    EXPECT_TRUE(insist(0, order(roomy, 6, delta), 1s));
}

TEST_F(Commanding, AnAnswerAboutLargeAccountsComesInParts) {
    blueprint.settings.topology.shards = 1;
    std::vector<Position> positions;
    while (positions.size() < 1000) {
        const auto id = blueprint.firm.add(
            Instrument{fmt::format("S{}", positions.size()), "s", blueprint.firm.contract(alfa)});
        positions.push_back({id.value(), 0, 1});
    }
    AccountId last{};
    for (int count = 0; count < 270; ++count) last = add_account(blueprint.firm, 1e6, positions);
    start();
    const auto details =
        cluster().tool().accounts(raw(last) + 1).value_or(std::vector<AccountDetail>(1));
    EXPECT_EQ(details.at(raw(last) - 20).positions.size(), positions.size());
    EXPECT_TRUE(details.back().positions.empty());
}

// A place that has been given back or relabelled counts for more bytes than it did.
TEST_F(Commanding, ADayOpensThoughTheImportsHaveOutgrownTheirLimit) {
    blueprint.settings.topology.shards = 1;
    blueprint.settings.additions_max = 9;
    start();
    const std::string root(3'500'000, 'R');
    const InstrumentId first{extent().instruments};
    for (int count = 0; count < 9; ++count) {
        command({.kind = CommandKind::add_instruments,
                 .target = extent().listings(),
                 .instruments = {
                     {fmt::format("C{}", count), root, blueprint.firm.contract(alfa_call)}}});
    }
    ASSERT_EQ(extent().instruments, raw(first) + 9);
    command({.kind = CommandKind::revise,
             .revision = {{.extent = extent(), .labels = {{first, "NEW", root}}}}});
    ASSERT_EQ(extent().turns, 1U);
    command({.kind = CommandKind::close_day});
    command({.kind = CommandKind::open_day,
             .revision = {{.extent = extent(), .starts_day = 1, .days = 1}}});
    EXPECT_TRUE(insist(0, order(roomy, 1), 3s));
}

}  // namespace
}  // namespace headroom::sim
