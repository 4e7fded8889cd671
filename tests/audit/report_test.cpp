#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "audit/scene.h"

namespace headroom::audit {
namespace {

using history::FaultAction;
using history::FaultTarget;

class Report : public testing::Test {
protected:
    nlohmann::json report(std::string_view facts = "") {
        history::History history = scene.finish();
        history.facts = facts;
        const Findings findings = audit(history).value();
        EXPECT_THAT(findings.examples, testing::IsEmpty());
        printed = summary(history, findings);
        return nlohmann::json::parse(report_json(history, findings));
    }

    Scene scene;
    std::string printed;
};

TEST_F(Report, HasEveryKeyAndNullWhereOneDoesNotApply) {
    scene.order(10, 1);
    const auto json = report(R"({"risk_cores": 8, "approved": 99})");
    for (const char* key : {"accounts",
                            "gateways",
                            "orders",
                            "orders_per_s",
                            "ticks_per_s",
                            "fills",
                            "approved",
                            "blocked",
                            "refused",
                            "check_ns",
                            "answer_ns",
                            "late_ppm",
                            "denied_valid_ppm",
                            "denied_valid_by_cause",
                            "blocked_valid_ppm",
                            "floor_denied_ppm",
                            "missed_ppm",
                            "missed_value_ppm",
                            "worst_100ms_missed_ppm",
                            "reasons",
                            "timeline",
                            "charge_ratio",
                            "run_age_s",
                            "approved_over_true_limit",
                            "approved_over_pending_limit",
                            "unacknowledged_lost",
                            "yield",
                            "hot_account_yield",
                            "saved_us",
                            "fill_lag_ms",
                            "risk_runs",
                            "risk_run_ms",
                            "risk_cores",
                            "settings",
                            "violations"}) {
        EXPECT_FALSE(json.at(key).is_null()) << key;
    }
    for (const char* key :
         {"floor_late_ppm", "asked_ppm", "shock_yield_1s", "shock_reaction_ms", "reclaim_ms_max",
          "failover_ms_max", "refill_messages_per_s", "journal_bytes_per_order", "hardware"}) {
        EXPECT_TRUE(json.at(key).is_null()) << key;
    }
    EXPECT_EQ(json["approved"], 1) << "the driver's facts can't replace a finding";
    EXPECT_EQ(json["timeline"].size(), 60U);
}

TEST_F(Report, MissedCountsOnlyOrdersThatHadRoom) {
    scene.order(10, 100, {.unit_charge = dollars(11)});
    scene.order(20, 100, {.unit_charge = dollars(11), .late_ms = 0.051});
    scene.order(130, 200, {.reason = Reason::budget_elsewhere});
    scene.order(140, 100, {.unit_charge = {}, .reason = Reason::gateway_down});
    scene.order(150, 900, {.reason = Reason::no_headroom, .late_ms = 1});
    scene.order(160, -5, {.reason = Reason::invalid_order});
    const auto json = report();
    EXPECT_EQ(json["approved"], 2);
    EXPECT_EQ(json["blocked"], 2);
    EXPECT_EQ(json["refused"], 2);
    EXPECT_EQ(json["denied_valid_ppm"], 500'000);
    EXPECT_EQ(json["missed_ppm"], 750'000);
    EXPECT_EQ(json["worst_100ms_missed_ppm"], 1'000'000);
    EXPECT_NEAR(json["late_ppm"].get<double>(), 333'333, 1);
    EXPECT_NEAR(json["missed_value_ppm"].get<double>(), 800'000, 1e-3);
    EXPECT_NEAR(json["charge_ratio"].get<double>(), 1.1, 1e-9);
    EXPECT_EQ(json["denied_valid_by_reason"].size(), 2U);
}

TEST_F(Report, TheIdealCheckerSpendsOnItsOwnApprovals) {
    const Twist denied{.reason = Reason::budget_elsewhere, .script = {100'000, 200}};
    scene.order(10, 600, denied);
    scene.order(20, 600, denied);   // It had room, but the ideal checker has none left.
    scene.order(120, 801, denied);  // The first order's fill stays spent,
    scene.saved(300, scene.start_run(200));
    scene.order(310, 801, denied);  // even after a run, which never saw it.
    scene.order(320, 200);
    const auto json = report();
    EXPECT_EQ(json["had_room"], 5);
    EXPECT_EQ(json["yield"], 0.25);  // By charge. By count it is 0.5.
    EXPECT_EQ(json["hot_account_yield"], 0.25);
    EXPECT_EQ(json["risk_runs"], 1);
}

TEST_F(Report, ABlockedSaleOrHedgeHadRoom) {
    const Twist blocked{.side = Side::sell, .reason = Reason::no_headroom, .script = {1000, 0}};
    scene.order(10, 1000);
    scene.order(20, 1200, blocked);
    scene.order(30, 1201, blocked);
    scene.order(40, 1, {.reason = Reason::no_headroom});
    const auto json = report();
    EXPECT_EQ(json["had_room"], 2);
    EXPECT_EQ(json["blocked_valid_ppm"], 500'000);
    EXPECT_NEAR(json["yield"].get<double>(), 1000.0 / 2200, 1e-9);
}

TEST_F(Report, AnOrderThatCannotDeepenADeficitHadRoom) {
    scene.saved(100, scene.start_capped_run(50, {}));
    scene.order(110, 100, {.side = Side::sell, .reason = Reason::deficit});
    scene.order(120, 201, {.side = Side::sell, .reason = Reason::deficit});
    scene.order(130, 1, {.reason = Reason::deficit});
    EXPECT_EQ(report()["had_room"], 1);
}

TEST(WaitingForARun, TheTrueLimitSaysWhichOrdersHadRoom) {
    Scene scene({}, 0, 1000);
    const Twist denied{.reason = Reason::recalled, .script = {1000, 0}};
    scene.order(10, 1000, denied);
    scene.order(20, 1001, denied);
    scene.tick(30, 99);  // The true limit is 9,910, and a lot loses 9.90.
    scene.order(40, 1001, denied);
    scene.order(50, 1002, denied);
    const Findings findings = scene.audit();
    EXPECT_EQ(findings.total().had_room, 2U);
    EXPECT_EQ(findings.total().denied_valid, 2U);
    EXPECT_EQ(findings.total().ideal, 2U);
    EXPECT_EQ(violations_in(findings), Counts{});
}

TEST(WaitingForARun, AnApprovalRestsOnNoLimit) {
    Scene scene({}, 0, 1000);
    scene.order(10, 1);
    EXPECT_EQ(violations_in(scene.audit()), (Counts{{"overspend", 1}}));
}

TEST_F(Report, TheIdealCheckerNetsItsFills) {
    scene.order(10, 1000, {.reason = Reason::gateway_down, .script = {1000, 1000}});
    scene.order(20, 1000,
                {.side = Side::sell, .reason = Reason::gateway_down, .script = {1000, 1000}});
    scene.order(30, 1000);
    EXPECT_NEAR(report()["yield"].get<double>(), 1.0 / 3, 1e-9);
}

TEST_F(Report, TheFloorIsWhatAReleaseOneTripLateCosts) {
    const Twist denied{.reason = Reason::budget_elsewhere, .script = {1000, 0}};
    scene.order(10, 1000, denied);
    scene.order(10.999, 1000, denied);  // No room yet.
    scene.order(11.009, 1000, denied);  // Room, but the checker has not heard.
    scene.order(11.011, 1000, denied);
    EXPECT_NEAR(report()["floor_denied_ppm"].get<double>(), 1e6 / 3, 1e-3);
}

TEST_F(Report, TheFloorsTripIsThatOfTheRunsLinks) {
    const Twist denied{.reason = Reason::budget_elsewhere, .script = {1000, 0}};
    for (const double ms : {10.0, 11.5, 12.9, 13.1}) scene.order(ms, 1000, denied);
    EXPECT_EQ(report(R"({"links": {"floor_trip_us": 2000}})")["floor_denied_ppm"], 500'000);
}

TEST_F(Report, CountsOrdersThatAskedAnotherNode) {
    scene.gateways_ask = true;
    for (const bool asked : {false, true, false, false}) scene.order(10, 1, {.asked = asked});
    EXPECT_EQ(report()["asked_ppm"], 250'000);
}

TEST_F(Report, TimesApartTheChecksThatWaitedForNoOtherNode) {
    scene.order(10, 1);
    scene.order(20, 1, {.asked = true, .call_ms = 0.03});
    const auto json = report();
    EXPECT_EQ(json["check_ns"]["max"], 30'100);
    EXPECT_EQ(json["local_check_ns"]["max"], 100);
}

class Causes : public Report, public testing::WithParamInterface<bool> {
protected:
    Causes() { scene.counts_by_scenario = GetParam(); }

    void expect_only(const char* cause) {
        const auto causes = report()["denied_valid_by_cause"];
        EXPECT_EQ(causes.at(cause), 1);
        for (const auto& [name, count] : causes.items()) EXPECT_EQ(count, name == cause ? 1 : 0);
    }
};
INSTANTIATE_TEST_SUITE_P(ByScenario, Causes, testing::Bool());

TEST_P(Causes, OnAnotherGateway) {
    scene.cancel(20, scene.order(10, 1000));
    scene.order(22, 1000, {.gateway = 1, .reason = Reason::budget_elsewhere});
    expect_only("on_another_gateway");
}

TEST_P(Causes, InARelease) {
    scene.cancel(20, scene.order(10, 1000));
    scene.order(20.5, 1, {.gateway = 1, .reason = Reason::no_headroom});
    expect_only("in_a_release");
}

TEST_P(Causes, ARecentReleaseThatTheOrderDidNotNeedIsNoCause) {
    scene.cancel(20, scene.order(10, 500));
    scene.order(20.5, 500, {.gateway = 1, .reason = Reason::budget_elsewhere});
    expect_only("on_another_gateway");
}

TEST_P(Causes, HeldForPrices) {
    scene.order(10, 1, {.reason = Reason::price_move});
    expect_only("held_for_prices");
}

TEST_P(Causes, CountedApart) {
    scene.order(10, 600);
    scene.order(20, 600, {.gateway = 1, .side = Side::sell});
    scene.order(30, 100, {.reason = Reason::no_headroom});
    expect_only("counted_apart");
}

TEST_P(Causes, OnlyTheSumOfChargesIsOverTheTrueLimit) {
    scene.tick(5, 95);
    scene.order(10, 480);
    scene.order(20, 480, {.gateway = 1, .side = Side::sell});
    scene.order(30, 30, {.reason = Reason::no_headroom});
    expect_only(GetParam() ? "held_for_prices" : "counted_apart");
}

TEST_P(Causes, BehindAFault) {
    scene.fault(100, FaultAction::kill, FaultTarget::gateway, 0);
    scene.renewed_until_ms[0] = 0;
    scene.order(200, 1000, {.gateway = 1, .reason = Reason::budget_elsewhere});
    scene.reclaim(1300, 0);
    expect_only("behind_a_fault");
}

TEST_P(Causes, NotMargin) {
    scene.order(10, 1, {.reason = Reason::kill_switch});
    expect_only("not_margin");
}

TEST_F(Report, PastTheThresholdRoomMeansTheTrueLimit) {
    const Twist denied{.reason = Reason::price_move, .script = {1000, 0}};
    scene.tick(500, 98.5);
    scene.order(600, 1015, denied);  // At 9.85 a lot, over the true limit but within the run's.
    scene.tick(1000, 95);
    scene.order(1100, 1006, denied);
    scene.order(1200, 1005, denied);
    scene.order(1300, 1005);
    const auto json = report();
    EXPECT_EQ(json["had_room"], 3);
    EXPECT_EQ(json["shock_at_s"], 1);
    EXPECT_EQ(json["shock_yield_1s"], 0.5);
    EXPECT_EQ(json["shock_reaction_ms"], 0);
    EXPECT_THAT(printed, testing::HasSubstr("second, no approval over the true limit"));
    EXPECT_TRUE(json["shock_recompute_s"].is_null());
}

TEST_F(Report, ReactionRunsFromTheTickThatMadeAnApprovalUnsound) {
    scene.tick(1000, 97);  // The true limit is 9,730, and a bid at 96 loses 9.70 a lot.
    scene.tick(1050, 95);  // Then it is 9,550, and the bid loses 10.50.
    scene.cancel(1058, scene.order(1057, 950, {.through = 1, .unit_charge = dollars(11)}));
    scene.fault(1060, FaultAction::cut, FaultTarget::gateway, 1);
    scene.order(1090, 1010, {.gateway = 1});
    scene.saved(1500, scene.start_run(1300));
    scene.saved(2500, scene.start_run(1300, {}, AccountId{1}));
    const auto json = report();
    EXPECT_NEAR(json["shock_reaction_ms"].get<double>(), 7, 1e-6);
    EXPECT_THAT(printed, testing::HasSubstr("reaction 7.00 ms"));
    EXPECT_EQ(json["shock_reaction_slowest"], "=first on gateway 0 at 1.057000 s");
    EXPECT_EQ(json["approved_over_true_limit"], 2);
    EXPECT_EQ(json["approved_over_true_limit_after_reaction"], 1);
    EXPECT_EQ(json["shock_recompute_s"], 1.5);
}

double reaction_ms(Scene& scene) {
    return static_cast<double>(scene.audit().reaction_ns.max()) * 1e-6;
}

TEST(Reaction, NeitherARunNorAStrayPrintStartsItAgain) {
    Scene scene;
    const auto run = scene.start_run(900);
    scene.tick(1000, 95);
    scene.saved(2000, run);
    for (int ms = 1010; ms < 3000; ms += 10) {
        scene.tick(ms, 100);
        scene.tick(ms + 1, 95);
    }
    scene.order(2999, 1020);
    EXPECT_NEAR(reaction_ms(scene), 1999, 0.1);
}

// At the opening price this sale would have locked in a loss of 20 a lot.
TEST(Reaction, GoesBackToNoPriceFromBeforeAFillTraded) {
    Scene scene;
    scene.tick(500, 80, Scene::other_stock);
    scene.fill(610, scene.order(600, 1200, {.instrument = Scene::other_stock, .side = Side::sell}),
               1200);
    scene.tick(1000, 95);
    scene.order(1004, 10);
    EXPECT_NEAR(reaction_ms(scene), 4, 0.1);
}

TEST(Reaction, RunsFromTheBookingOfAFillThatNobodyExpected) {
    Scene scene;
    scene.tick(500, 97);
    scene.fill(2000, {.order = {.price = price_near(97)}}, 500);
    scene.order(2005, 1000);
    EXPECT_NEAR(reaction_ms(scene), 3, 0.1);
}

// The account has been in deficit for a second. Until the first sale fills, the second fits too.
TEST_F(Report, InADeficitReactionRunsFromTheFillThatMadeItShallower) {
    const Twist sale{.side = Side::sell};
    scene.saved(100, scene.start_capped_run(50, dollars(500)));
    scene.tick(200, 97);
    scene.fill(1200, scene.order(1190, 100, sale), 100);
    scene.cancel(1204, scene.order(1203, 80, sale));
    scene.cancel(1209, scene.order(1208, 80, sale));
    const auto json = report();
    EXPECT_EQ(json["approved_over_true_limit"], 2);
    EXPECT_EQ(json["approved_over_true_limit_after_reaction"], 1);
    EXPECT_NEAR(json["shock_reaction_ms"].get<double>(), 8, 0.1);
}

// A gateway that never stops spends again what each cancel frees, so the account gets no deeper.
TEST_F(Report, ReplacingACancelledOrderDoesNotStartTheReactionAgain) {
    scene.tick(1000, 97);
    scene.tick(1050, 95);
    for (int ms = 1052; ms <= 1088; ms += 4) {
        scene.cancel(ms + 3.8, scene.order(ms, 950, {.through = 1, .unit_charge = dollars(11)}));
    }
    const auto json = report();
    EXPECT_EQ(json["approved_over_true_limit"], 10);
    EXPECT_EQ(json["approved_over_true_limit_after_reaction"], 9);
    EXPECT_NEAR(json["shock_reaction_ms"].get<double>(), 38, 0.1);
}

TEST_F(Report, CountsApprovalsOverALimitThatIsNotYetComplete) {
    scene.tick(10, 99);
    const auto run = scene.start_run(20);
    scene.leader(100, {TraceKind::run_computed, 0, run.back().values});
    scene.order(110, 1001);  // The new limit is 9,910, and a lot loses 9.90.
    scene.order(120, 1);
    scene.saved(200, run);
    EXPECT_EQ(report()["approved_over_pending_limit"], 1);
}

TEST_F(Report, TimesReclaimsFailoversAndSaving) {
    scene.fill(20, scene.order(10, 5), 5, 1, 30);
    scene.order(90, 995, {.sent = false});
    scene.fault(100, FaultAction::kill, FaultTarget::gateway, 0);
    scene.renewed_until_ms[0] = 0;
    scene.order(200, 995, {.gateway = 1, .reason = Reason::budget_elsewhere});
    scene.reclaim(1300, 0);
    scene.fault(2000, FaultAction::kill, FaultTarget::ledger, 1);
    scene.fault(3000, FaultAction::kill, FaultTarget::ledger, 0);
    scene.leader(3250, {TraceKind::leading, 0, {2}});
    const auto json = report();
    EXPECT_EQ(json["reclaim_ms_max"], 1200);
    EXPECT_NEAR(json["failover_ms_max"].get<double>(), 300, 1) << "leases go out every 100 ms";
    EXPECT_EQ(json["fill_lag_ms"]["max"], 30);
    EXPECT_NEAR(json["saved_us"]["p50"].get<double>(), 1000, 10);
    EXPECT_EQ(json["denied_valid_by_reason"]["budget_elsewhere"], 1)
        << "an approval that died with its gateway takes no room";
}

TEST_F(Report, AFailoverLastsUntilTheSuccessorGrants) {
    scene.renewed_until_ms = {2900, 2900};
    scene.fault(3000, FaultAction::kill, FaultTarget::ledger, 0);
    scene.leader(3250, {TraceKind::leading, 0, {2}});
    scene.renew(4100, 1);
    EXPECT_NEAR(report()["failover_ms_max"].get<double>(), 1100, 1);
}

TEST_F(Report, AFailoverShowsItsLastGrantAndTheOrdersThatItCost) {
    scene.renewed_until_ms = {2900, 2900};
    scene.order(2950, 1, {.reason = Reason::budget_elsewhere});
    scene.fault(3000, FaultAction::kill, FaultTarget::ledger, 0);
    scene.leader(3250, {TraceKind::leading, 0, {2}});
    scene.renew(3260, 1);
    scene.order(3500, 1, {.reason = Reason::price_move});
    scene.renew(3700, 0);
    scene.order(3900, 1, {.reason = Reason::recalled});
    const auto failovers = report()["failovers"];
    ASSERT_EQ(failovers.size(), 1U);
    EXPECT_NEAR(failovers[0]["first_grant_ms"].get<double>(), 260, 1);
    EXPECT_NEAR(failovers[0]["last_grant_ms"].get<double>(), 700, 1);
    EXPECT_EQ(failovers[0]["denied_valid"].dump(), R"({"price_move":1})");
    EXPECT_EQ(failovers[0]["denied_valid_next_1s"].dump(), R"({"recalled":1})");
}

TEST_F(Report, ALeaderThatNeverRenewsAgainDiedAtItsCut) {
    scene.fault(1000, FaultAction::pause, FaultTarget::ledger, 0);
    scene.fault(1050, FaultAction::resume, FaultTarget::ledger, 0);
    scene.renewed_until_ms = {2900, 2900};
    scene.fault(3000, FaultAction::cut, FaultTarget::ledger, 0);
    scene.fault(3600, FaultAction::heal, FaultTarget::ledger, 0);
    scene.leader(3650, {TraceKind::leading, 0, {2}});
    scene.renew(3650, 0);
    EXPECT_NEAR(report()["failover_ms_max"].get<double>(), 650, 1);
}

TEST_F(Report, AFailoverThatEndsInNoGrantLastsUntilTheRunEnds) {
    scene.renewed_until_ms = {2900, 2900};
    scene.fault(3000, FaultAction::kill, FaultTarget::ledger, 0);
    scene.leader(3250, {TraceKind::leading, 0, {2}});
    EXPECT_EQ(report()["failover_ms_max"], 3000);
}

TEST(Histogram, QuantilesAreWithinOnePercentAndNeverLow) {
    Histogram histogram;
    for (std::int64_t value = 1; value <= 1'000'000; ++value) histogram.add(value);
    for (const double fraction : {0.0001, 0.5, 0.99, 0.999, 1.0}) {
        EXPECT_GE(histogram.quantile(fraction), fraction * 1e6);
        EXPECT_LE(histogram.quantile(fraction), fraction * 1.01e6);
    }
}

}  // namespace
}  // namespace headroom::audit
