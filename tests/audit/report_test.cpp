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
        return nlohmann::json::parse(report_json(history, findings));
    }

    Scene scene;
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
         {"floor_late_ppm", "shock_yield_1s", "shock_reaction_ms", "reclaim_ms_max",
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
    EXPECT_NEAR(json["missed_value_ppm"].get<double>(), 4100.0 / 5200 * 1e6, 5000);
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

TEST_F(Report, PastTheThresholdRoomMeansTheTrueLimit) {
    const Twist denied{.reason = Reason::price_move, .script = {1000, 0}};
    scene.tick(500, 98.5);
    scene.order(600, 1000, denied);
    scene.tick(1000, 95);
    scene.order(1100, 956, denied);
    scene.order(1200, 954, denied);
    scene.order(1300, 954);
    const auto json = report();
    EXPECT_EQ(json["had_room"], 3);
    EXPECT_EQ(json["shock_at_s"], 1);
    EXPECT_EQ(json["shock_yield_1s"], 0.5);
    EXPECT_EQ(json["shock_reaction_ms"], 0);
    EXPECT_TRUE(json["shock_recompute_s"].is_null());
}

TEST_F(Report, ReactionRunsFromTheTickThatMadeAnApprovalUnsound) {
    scene.tick(1000, 97);  // The true limit is 9,730,
    scene.tick(1050, 95);  // and then 9,550.
    scene.cancel(1058, scene.order(1057, 960));
    scene.fault(1060, FaultAction::cut, FaultTarget::gateway, 1);
    scene.order(1200, 960, {.gateway = 1});
    scene.saved(1500, scene.start_run(1300));
    scene.saved(2500, scene.start_run(1300, {}, AccountId{1}));
    const auto json = report();
    EXPECT_NEAR(json["shock_reaction_ms"].get<double>(), 7, 1e-6);
    EXPECT_EQ(json["shock_reaction_slowest"], "=first on gateway 0 at 1.057000 s");
    EXPECT_EQ(json["approved_over_true_limit"], 2);
    EXPECT_EQ(json["approved_over_true_limit_after_reaction"], 1);
    EXPECT_EQ(json["shock_recompute_s"], 1.5);
}

TEST_F(Report, CountsApprovalsOverALimitThatIsNotYetComplete) {
    scene.tick(10, 99);
    const auto run = scene.start_run(20);
    scene.leader(100, {TraceKind::run_computed, 0, run.back().values});
    scene.order(110, 990);
    scene.order(120, 10);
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
    EXPECT_EQ(json["failover_ms_max"], 250);
    EXPECT_EQ(json["fill_lag_ms"]["max"], 30);
    EXPECT_NEAR(json["saved_us"]["p50"].get<double>(), 1000, 10);
    EXPECT_EQ(json["denied_valid_by_reason"]["budget_elsewhere"], 1)
        << "an approval that died with its gateway takes no room";
}

TEST_F(Report, ALeaderThatNeverRenewsAgainDiedAtItsCut) {
    scene.fault(1000, FaultAction::pause, FaultTarget::ledger, 0);
    scene.fault(1050, FaultAction::resume, FaultTarget::ledger, 0);
    scene.renewed_until_ms = {2900, 2900};
    scene.fault(3000, FaultAction::cut, FaultTarget::ledger, 0);
    scene.fault(3600, FaultAction::heal, FaultTarget::ledger, 0);
    scene.leader(3650, {TraceKind::leading, 0, {2}});
    EXPECT_EQ(report()["failover_ms_max"], 650);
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
