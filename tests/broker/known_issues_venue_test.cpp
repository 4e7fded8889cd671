#include "broker/broker_fixture.h"
#include "broker/trades.h"
#include "support/known_issue.h"

namespace headroom::broker {
namespace {

using KnownIssues = BrokerTest;

TEST_F(KnownIssues, AKillReachesTheOrdersOfLostBooks) {
    ask(order(1, 10));
    new_requests();
    exchange_ = make_broker(*this, settings_, self, reference_, *this);
    tell(self, StateChanged{State::up});
    tell(venue::ledger, MassCancel{{{.charge = money_max}}});
    support::known_issue("lost-adapter-books",
                         [&] { EXPECT_EQ(new_requests(), Lines{"cancel 1-1 1"}); });
}

TEST_F(KnownIssues, AnUnmarkedRepeatOfAForgottenTradeCountsOnce) {
    constexpr std::size_t count = Trades::remembered + 1;
    Event trade{.quantity = 1, .price = price_near(100), .account = "A", .security = {"S"}};
    for (std::size_t number = 0; number <= count; ++number) {
        trade.trade = std::to_string(number % count);
        tell(self, Reported{trade});
    }
    support::known_issue("unmarked-repeat", [&] { EXPECT_EQ(control().fills, count); });
}

}  // namespace
}  // namespace headroom::broker
