// What the business date decides, whatever is closed and opened meanwhile.
#include "bad_print.h"
#include "protocol/client_terms.h"
#include "simulation/credit.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

class BusinessDate : public BadPrint {
protected:
    // As `close-day`, and then `open-day` with that date.
    void open(Date date, std::uint32_t days, std::int64_t wall_ns = 0) {
        command({.kind = CommandKind::close_day, .scope = Scope::firm});
        command({.kind = CommandKind::open_day,
                 .wall_ns = wall_ns,
                 .revision = {{.extent = blueprint.firm.extent(),
                               .edition = edition++,
                               .starts_day = 1,
                               .days = days,
                               .date = date}}});
        const auto& last = cluster().tool().given().back();
        ASSERT_FALSE(last.is_rejected) << cluster().tool().error_of(last.command.id);
        world().run_for(3s);
    }

    const Date today = Date{} + static_cast<std::int32_t>(Duration{wall_origin_ns} / 24h);
    std::uint32_t edition = 0;
};

TEST_F(BusinessDate, KeepsItsTradedValueWhenItIsOpenedAgain) {
    start();
    open(today, 1);
    command(credit_command(
        {{"A0", CreditLevel::account, "", {unlimited, money_below(150'000)}, roomy}}));
    ASSERT_TRUE(insist(0, filling(order(roomy, 1000)), 1s));
    world().run_for(100ms);
    open(today, 0);
    EXPECT_EQ(reason(0, order(roomy, 1000), 200ms), Reason::daily_value_limit);
    open(today + 1, 1);
    EXPECT_EQ(reason(0, order(roomy, 1000), 200ms), Reason::none);
}

TEST_F(BusinessDate, KeepsItsLossWhenItIsOpenedAgain) {
    start();
    open(today, 1);
    TermsRow row{{.scope = Scope::account, .owner = raw(investor)}};
    row.values[Term::daily_loss_max] = 1500 * term::one;
    command(command_for(row));
    world().run_for(200ms);
    print(alfa, 98);
    ASSERT_EQ(reason(0, order(investor, 1), 200ms), Reason::close_only);
    open(today, 0);
    EXPECT_EQ(reason(0, order(investor, 1), 200ms), Reason::close_only);
    open(today + 1, 1);
    EXPECT_EQ(reason(0, order(investor, 1), 200ms), Reason::none);
}

// Five shares for four look like a fall of 20%.
TEST_F(BusinessDate, KnownIssueASmallSplitThatNobodyEntersCostsNoEquity) {
    start();
    const Money before = detail(investor).row.equity;
    open(today, 1);
    print(alfa, 80, gain_wait + 3s);
    support::known_issue("splits-that-look-like-moves",
                         std::round(to_double(detail(investor).row.equity - before)),
                         {.right = 0, .wrong = -20'000});
}

// The day before yesterday was opened on its eve, and was the option's last.
TEST_F(BusinessDate, KnownIssueAnOptionEndsThoughNobodyClosesItsLastDay) {
    start();
    const auto days_left =
        static_cast<std::uint32_t>(blueprint.firm.contract(alfa_call).expiry_days);
    open(today + -2, days_left, wall_origin_ns - Duration{72h}.count());
    support::known_issue("evening-opening-misses-holiday",
                         insist(0, order(roomy, 1, alfa_call), 1s) != nullptr,
                         {.right = false, .wrong = true});
}

}  // namespace
}  // namespace headroom::sim
