// A model that gives only a limit takes the sale of what a run saw for more risk.
#include "model/models.h"
#include "scenario.h"

namespace headroom::sim {
namespace {

class LateRun : public Scenario {
protected:
    void TearDown() override {}  // The audit knows only the stand-in.
};

TEST_F(LateRun, OfALimitModelMakesNoDeficitInAnAccountThatIsFlatAgain) {
    blueprint.policies.model = &model::by_limit;
    blueprint.run_time = 1s;
    const AccountId account = add_account(blueprint.firm, 100'000, {});
    start();
    ASSERT_NE(insist(0, filling(order(account, 3500)), 10s), nullptr);
    world().run_for(20ms);
    const auto has_started = [&, since = world().now()] {
        return std::ranges::count(traced(TraceKind::run_started, since), raw(account),
                                  [](const Traced& each) { return each.trace.subject; }) != 0;
    };
    ASSERT_TRUE(world().run_until(has_started, 20s));
    ASSERT_EQ(reason(0, filling(sale(account, 3500)), 100ms), Reason::none);
    world().run_for(50ms);
    const Ticket& bid = ask(0, order(account, 5000), 300ms);
    ASSERT_TRUE(bid.approved());
    world().run_for(6s);
    EXPECT_EQ(bid.last_report, std::nullopt);
}

}  // namespace
}  // namespace headroom::sim
