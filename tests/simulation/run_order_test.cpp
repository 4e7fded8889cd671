// Which of many accounts gets the next risk core.
#include "scenario.h"

namespace headroom::sim {
namespace {

struct ShardKind {
    bool has_dormant = false;
    std::size_t slice_max = SIZE_MAX;
};

class RunOrder : public Scenario, public testing::WithParamInterface<ShardKind> {
protected:
    RunOrder() {
        blueprint.settings.topology.shards = 1;
        blueprint.policies.slice_max = GetParam().slice_max;
        if (GetParam().has_dormant) {
            blueprint.post.emplace();
            blueprint.policies.small_shard_max = 0;
        }
        for (int left = 300; left > 0; --left) add_account(blueprint.firm, 1e5, {{alfa, 0, 10}});
    }

    // How many other runs start before the account's.
    std::ptrdiff_t runs_before(AccountId account, Duration since, Duration wait = 5s) {
        world().run_for(wait);
        const std::vector<Traced> runs = traced(TraceKind::run_started, since);
        std::set<std::uint32_t> others;
        for (const Traced& run : runs) {
            if (run.trace.subject == raw(account)) return std::ssize(others);
            others.insert(run.trace.subject);
        }
        return PTRDIFF_MAX;
    }
};

// The audit knows only the first edition of the contracts.
class RunOrderAfterARevision : public RunOrder {
protected:
    void TearDown() override {}

    void widen_alfa() {
        Contract contract = blueprint.firm.contract(alfa);
        contract.scan_range = 0.13;
        command({.kind = CommandKind::revise,
                 .revision = {
                     {.extent = blueprint.firm.extent(), .contracts = {{alfa, 0, contract}}}}});
    }
};

// Besides the poor account, the fall ruins `full` and `geared`. Two runs start at a time.
TEST_P(RunOrder, ALikelyDeficitWithNoOrdersGoesAheadOfSoundAccounts) {
    const AccountId poor = add_account(blueprint.firm, 1000, {{alfa, 0, 1000}});
    start();
    cluster().market().move({alfa}, 0.96, 200ms);
    world().run_for(1s);
    EXPECT_LT(runs_before(poor, world().now() - 1s), 12);
}

TEST_P(RunOrderAfterARevision, AnAccountWhoseOrderWaitsGoesAheadOfIdleOnes) {
    const AccountId last = add_account(blueprint.firm, 1e5, {{alfa, 0, 10}});
    start();
    widen_alfa();
    world().run_for(50ms);
    EXPECT_NE(reason(0, order(last, 1)), Reason::none);
    EXPECT_LT(runs_before(last, world().now()), 3);
}

// With a core free every few milliseconds, the order comes while a ranking stands.
TEST_P(RunOrderAfterARevision, AWaitingOrderDoesNotWaitForTheNextRanking) {
    blueprint.run_time = 5ms;
    blueprint.run_time_per_holding = {};
    start();
    world().run_for(3s);
    widen_alfa();
    int refused = 0;
    std::ptrdiff_t all_before = 0;
    for (std::uint32_t number = 300; number > 20; number -= 23) {
        const Order first = order(AccountId{number}, 1);
        if (reason(0, first) == Reason::none) continue;
        ++refused;
        const std::ptrdiff_t before = runs_before(first.account, world().now(), 30ms);
        ASSERT_LE(before, 8) << number;  // Four for each worker.
        all_before += before;
    }
    EXPECT_GT(refused, 5);
    EXPECT_LT(all_before, 6 * refused);
}

class LargeTier : public Scenario {
protected:
    static constexpr int cores = 120;

    LargeTier() {
        blueprint.settings.topology.shards = 1;
        blueprint.settings.topology.risk_workers = cores;
        blueprint.run_time = 400ms;
        blueprint.run_time_per_holding = {};
        for (int index = 0; index < 900; ++index)
            holders.push_back(
                add_account(blueprint.firm, 2000, {{alfa, 0, index % 2 * 200 - 100}}));
    }
    // With so many cores some run is always completing, and the books would never be at rest.
    void TearDown() override {
        for (std::uint32_t index = 1; index < cores; ++index) world().kill({Role::risk, index});
        Scenario::TearDown();
    }

    std::vector<AccountId> holders;
};

// Half of them gain by the fall, which is in doubt for a minute. Others trade near their limits,
// and always want another run.
TEST_F(LargeTier, RunsEveryAccountAfterAShockInLittleMoreThanTheCoresNeed) {
    start();
    cluster().market().move(cluster().market().underlyings(), 0.95);
    const Duration fell_at = world().now();
    const Duration needed = blueprint.run_time * std::ssize(holders) / cores;
    for (std::size_t turn = 0; world().now() < fell_at + needed * 13 / 10; ++turn) {
        const AccountId busy = holders[turn % 100];
        cluster().gateway(0).send(filling(turn / 100 % 2 == 0 ? order(busy, 90) : sale(busy, 90)));
        world().run_for(1ms);
    }
    std::set<AccountId> waiting(holders.begin(), holders.end());
    for (const Traced& run : traced(TraceKind::run_started, fell_at + 20ms))
        waiting.erase(AccountId{run.trace.subject});
    EXPECT_EQ(waiting.size(), 0);
}

TEST_F(LargeTier, LeavesCoresIdleRatherThanKeepItsLeaderBusy) {
    start();
    world().run_for(5s);  // The overnight runs are overdue.
    const Duration began = world().now();
    world().run_for(5s);
    const std::size_t runs = traced(TraceKind::run_computed, began).size();
    EXPECT_GT(runs, 400);
    EXPECT_LT(runs, 550);
}

const auto shard_kinds =
    testing::Values(ShardKind{}, ShardKind{.has_dormant = true}, ShardKind{.slice_max = 16});
INSTANTIATE_TEST_SUITE_P(Shards, RunOrder, shard_kinds);
INSTANTIATE_TEST_SUITE_P(Shards, RunOrderAfterARevision, shard_kinds);

}  // namespace
}  // namespace headroom::sim
