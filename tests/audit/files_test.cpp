// Histories from several machines, cut down to a share, and exported.
#include <gmock/gmock.h>

#include <fstream>

#include "audit/scene.h"
#include "history/cut.h"
#include "support/temporary_folder.h"

namespace headroom::audit {
namespace {

using testing::HasSubstr;

// Each gateway spends the whole limit in turn, 1 ms after the other's order is cancelled.
void take_turns(Scene& scene, AccountId account = {}) {
    for (std::uint32_t turn = 0; turn < 20; ++turn) {
        const double ms = 100 + 50 * turn;
        scene.cancel(ms + 49, scene.order(ms, 1000, {.gateway = turn % 2, .account = account}));
    }
    scene.fill(1210, scene.order(1200, 1, {.account = account}), 1, 1, 0.5);
}

TEST(Machines, CausalOrderOverridesWallClocks) {
    Scene scene({}, 15);
    take_turns(scene);
    const Findings findings = scene.audit();
    EXPECT_EQ(violations_in(findings), Counts{});
    EXPECT_EQ(findings.count(Count::overspend_in_doubt), 0U);
    EXPECT_EQ(findings.clocks, 5U);
    EXPECT_GT(findings.clock_doubt_ns, 0);
    EXPECT_LT(findings.clock_doubt_ns, 2'000'000);
}

TEST(Machines, AnOverspendShorterThanTheWallClocksErrorIsStillFound) {
    Scene scene({}, 15);
    take_turns(scene);
    scene.cancel(2010, scene.order(2000, 999));
    scene.order(2005, 999, {.gateway = 1});
    EXPECT_EQ(violations_in(scene.audit()), (Counts{{"overspend", 1}}));
}

TEST(Machines, AnOverspendWithinTheDoubtIsReportedButNotCounted) {
    Scene scene({}, 15);
    take_turns(scene);
    scene.cancel(2010, scene.order(2000, 999));
    scene.order(2009.2, 999, {.gateway = 1});
    const Findings findings = scene.audit();
    EXPECT_EQ(violations_in(findings), Counts{});
    EXPECT_EQ(findings.count(Count::overspend_in_doubt), 1U);
}

TEST(Shares, ACutHistoryGivesTheSameFindingsAsThatShareOfTheWhole) {
    const support::TemporaryFolder folder;
    Scene scene(history::Recorder(folder.path() / "whole"));
    take_turns(scene);
    const Placed first = scene.order(2000, 400, {.account = AccountId{1}});
    scene.order(2001, 1);
    const Placed amend = scene.order(2010, 1001, {.account = AccountId{1}, .replaces = &first});
    scene.exchange(2030, history::OrderEventKind::amend_rejected, amend);
    scene.fill(2020, first, 7);
    const history::History whole = scene.finish();
    const Findings expected =
        audit(whole, {.threads = 3, .share_index = 1, .share_count = 2}).value();
    EXPECT_EQ(violations_in(expected), (Counts{{"overspend", 1}}));
    EXPECT_EQ(violations_in(audit(whole, {.share_count = 2}).value()), Counts{});

    ASSERT_TRUE(history::cut(folder.path() / "whole", folder.path() / "cut", {1, 2}));
    const history::History share = history::load(folder.path() / "cut").value();
    EXPECT_EQ(report_json(share, audit(share).value()), report_json(whole, expected));
    EXPECT_THAT(audit(share, {.share_count = 2}).error(), HasSubstr("only the share 1/2"));
}

TEST(Shares, AChargeAtAPriceThatTheCutDroppedIsNoViolation) {
    const support::TemporaryFolder folder;
    Scene scene(history::Recorder(folder.path() / "whole"));
    scene.tick(10, 101);
    scene.tick(20, 100.6);
    scene.order(2000, 1, {.side = Side::sell, .unit_charge = {10'060'000}});
    EXPECT_EQ(violations_in(scene.audit()), Counts{});
    ASSERT_TRUE(history::cut(folder.path() / "whole", folder.path() / "cut", {.tick_step = 0.005}));
    EXPECT_EQ(violations_in(audit(history::load(folder.path() / "cut").value()).value()), Counts{});
}

// Release 4b40c14 wrote it. An account with a limit of 10,000 has two buys open that take 8,000,
// and is denied a sale of 600 lots, which had room, and a buy of 600, which had none.
TEST(FirstRelease, ItsHistoryIsJudgedByScenario) {
    const support::TemporaryFolder folder;
    const history::History old = history::load(V1_FOLDER).value();
    EXPECT_FALSE(old.setup.counts_by_scenario);
    EXPECT_FALSE(old.setup.scales_threshold);
    EXPECT_EQ(old.setup.settings.topology.ledgers, 6U);
    EXPECT_EQ(old.setup.settings.price_threshold, 0.02);
    EXPECT_EQ(old.setup.settings.run_age_max, 600s);
    ASSERT_TRUE(old.books);
    EXPECT_EQ(old.books->accounts.at(0).row.limit, dollars(10'000));
    const Findings findings = audit(old).value();
    EXPECT_EQ(violations_in(findings), Counts{});
    EXPECT_EQ(findings.orders, 4U);
    EXPECT_EQ(findings.total().had_room, 3U);
    EXPECT_EQ(findings.causes[raw(Cause::counted_apart)], 1U);

    ASSERT_TRUE(history::cut(V1_FOLDER, folder.path() / "cut", {}));
    const history::History again = history::load(folder.path() / "cut").value();
    EXPECT_EQ(report_json(again, audit(again).value()), report_json(old, findings));
}

TEST(Export, AnswersAreInTimeOrderAndNamesStayText) {
    const support::TemporaryFolder folder;
    Scene scene;
    scene.order(20, 3, {.account = AccountId{1}});
    scene.order(10, 2000, {.gateway = 1, .reason = Reason::no_headroom});
    ASSERT_TRUE(export_csv(scene.finish(), folder.path()));
    std::ifstream file(folder.path() / "answers.csv");
    std::vector<std::string> lines;
    for (std::string line; std::getline(file, line);) lines.push_back(line);
    EXPECT_THAT(lines,
                testing::ElementsAre(
                    testing::StartsWith("time_us,gateway,account,answer,reason,charge,"),
                    testing::MatchesRegex("10000,1,\"?'=first\"?,block,no_headroom,20000[.,].*"),
                    testing::MatchesRegex("20000,0,second,approve,,30[.,].*")));
}

}  // namespace
}  // namespace headroom::audit
