#include <gmock/gmock.h>

#include "operate/plan.h"

namespace headroom::operate {
namespace {

TEST(HeldFills, StandInTheWayOfALoadButAnAdaptersStopAloneDoesNot) {
    Reference firm;
    AccountDetail book{.adapters_stops = 1};
    book.row.account = firm.add(Account{.name = "FUND", .desk = "main"}).value();
    book.row.held_fills = 1;
    Plan plan;
    check_held_fills(plan, firm, {&book, 1});
    EXPECT_THAT(plan.objections, testing::IsEmpty());
    book.row.held_fills = 3;
    check_held_fills(plan, firm, {&book, 1});
    EXPECT_THAT(plan.objections, testing::ElementsAre(testing::HasSubstr("FUND: 2 fills")));
}

}  // namespace
}  // namespace headroom::operate
