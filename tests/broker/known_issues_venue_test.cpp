#include "broker/broker_fixture.h"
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

}  // namespace
}  // namespace headroom::broker
