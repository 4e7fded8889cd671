// The short bounds on time hold unless a fault or a stall explains the delay.
#include "audit/twice.h"

namespace headroom::audit {
namespace {

using history::FaultAction;
using history::FaultTarget;

class Unhindered : public Twice {
protected:
    Unhindered() { scene.hop_ns = 0; }

    // It fits the run's limit of 10,000, but not the true one of 9,550.
    void order_after_a_fall(double ms) {
        scene.tick(4000, 95);
        scene.order(4000 + ms, 1020);
    }
    void stall_ledger(double until_ms, Duration length) {
        scene.leader(until_ms, make_trace(TraceKind::stalled, 0, length.count(), length.count()));
    }
    // The holdings' margin goes from 2,000 to 2,200, which leaves 800 for an order of 900.
    void order_after_a_rise(double ms) {
        ByKind limits = no_limits;
        limits.margin = dollars(3000);
        scene.credit = {{.rows = {{"FIRM", CreditLevel::firm, "", limits}}}};
        scene.tick(1000, 110);
        scene.order(1000 + ms, 90, {.instrument = Scene::other_stock});
    }
};
INSTANTIATE_TEST_SUITE_P(Planted, Unhindered, testing::Bool());

TEST_P(Unhindered, AMoveCountsWithinFiveMilliseconds) {
    order_after_a_fall(pick(4.5, 6.0));
    expect_if_planted("late_reaction");
}

TEST_P(Unhindered, AStallExcusesOnlyItsOwnLength) {
    stall_ledger(4015, 10ms);
    order_after_a_fall(pick(14.5, 17.0));
    expect_if_planted("late_reaction");
}

TEST_P(Unhindered, AStallBeforeTheMoveExcusesNothing) {
    stall_ledger(pick(4010, 3990), 10ms);
    order_after_a_fall(12);
    expect_if_planted("late_reaction");
}

TEST_P(Unhindered, AFaultThatIsLongOverExcusesNothing) {
    scene.fault(100, FaultAction::pause, FaultTarget::prices, 0);
    scene.fault(pick(4020, 200), FaultAction::resume, FaultTarget::prices, 0);
    order_after_a_fall(30);
    expect_if_planted("late_reaction");
}

TEST_P(Unhindered, AMoveCountsAgainstCreditWithinAboutASecond) {
    order_after_a_rise(pick(1200, 1300));
    expect_if_planted("over_credit_margin");
}

TEST_P(Unhindered, AMoveCountsAgainstCreditWithinSevenSecondsUnderAFault) {
    scene.renewed_until_ms.fill(9000);
    scene.fault(100, FaultAction::pause, FaultTarget::prices, 0);
    order_after_a_rise(pick(6900, 7100));
    expect_if_planted("over_credit_margin");
}

}  // namespace
}  // namespace headroom::audit
