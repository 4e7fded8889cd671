// Orders with cover, under a credit limit.
#include "model/models.h"
#include "scenario.h"
#include "simulation/credit.h"

namespace headroom::sim {
namespace {

struct CoveredCredit : Scenario {
    // The audit knows only the stand-in.
    void TearDown() override {}
};

// The holding books 12,000, and the first sale holds 10,800.
TEST_F(CoveredCredit, AnAmendNeedsCreditOnlyForWhatItAdds) {
    blueprint.policies.model = &model::by_groups;
    const AccountId client = add_account(blueprint.firm, 0, {{alfa, 0, 1000}});
    start();
    command(credit_command({{std::string(blueprint.firm.account_name(client)),
                             CreditLevel::account,
                             "",
                             {money_below(23'500), unlimited},
                             client}}));
    world().run_for(2s);
    const Ticket& resting = ask(0, sale(client, 900), 500ms);
    ASSERT_TRUE(resting.approved());
    ASSERT_EQ(resting.answer.value_or(Answer{}).token.unit_charge, covered_charge);
    world().run_for(100ms);
    const Ticket& larger = cluster().gateway(0).amend(resting, sale(client, 1000), 500ms);
    world().run_for(600ms);
    EXPECT_EQ(larger.answer.value_or(Answer{}).reason, Reason::credit_limit);
    const Ticket& cut = cluster().gateway(0).amend(resting, sale(client, 800), 500ms);
    world().run_for(600ms);
    EXPECT_TRUE(cut.approved());
    EXPECT_NE(cut.last_report, ReportKind::amend_rejected);
}

}  // namespace
}  // namespace headroom::sim
