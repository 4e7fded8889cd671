#include "ledger/books/books.h"
#include "support/known_issue.h"

namespace headroom::ledger {
namespace {

TEST(KnownIssues, AFillThatTheFirstReleaseLeftOutIsBookedOrHeld) {
    Reference firm;
    ASSERT_TRUE(firm.add(Account{.name = "A", .desk = "D"}));
    Books books(Settings{.topology = {.shards = 1}}, 0, firm);
    books.apply(records::Dropped{.events = {{.price = price_near(100), .id = 1, .quantity = 10}},
                                 .holds_fills = 0});
    books.apply(Command{
        .kind = CommandKind::add_instruments,
        .instruments = {{"NEW", "tools", {.scan_range = 0.1, .opening_price = price_near(100)}}}});
    support::known_issue("fills_left_out_by_4b40c14", [&] {
        EXPECT_TRUE(books.account({}).position_in({}) == 10 || books.held_counts().contains({}));
    });
}

}  // namespace
}  // namespace headroom::ledger
