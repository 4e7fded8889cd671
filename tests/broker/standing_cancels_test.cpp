// A cancel stands, and the night waits, until the venue has answered.
#include "broker/broker_fixture.h"

namespace headroom::broker {
namespace {

using testing::HasSubstr;

class Unanswered : public BrokerTest {
protected:
    std::string unrest() {
        step();
        tell({Role::tool, 1}, RestQuery{});
        const RestAnswer answer = wire::decode<RestAnswer>(tool_got_).value();
        EXPECT_EQ(answer.unsettled == 0, answer.cause.empty());
        return answer.cause;
    }
};

TEST_F(Unanswered, AnAmendDelaysACancelForOnlyASecond) {
    ask(order(1, 10));
    hear({News::accepted, "1"});
    ask(amend(2, 1, 20));
    run_for(100s);
    new_requests();
    request({cancel(1)});
    run_for(1100ms);
    EXPECT_EQ(new_requests(), (Lines{"cancel 1-2 1", "cancel 1-3 1-1", "status 1-1"}));
    hear({News::unknown, "1"});
    hear({News::unknown, "1"});
    EXPECT_EQ(control().cancels_waiting, 1);
    hear({News::ended, "1-3"});
    EXPECT_EQ(new_reports(), (Lines{"cancelled 1 x10", "amend_rejected 2 x20"}));
    EXPECT_EQ(control().cancels_waiting, 0);
}

TEST_F(Unanswered, AnAmendKeepsNoOtherOrderOfADeadGatewayLive) {
    place(order(1, 10), {.cancel_on_disconnect = true});
    ask(order(2, 10));
    ask(amend(3, 2, 20));
    new_requests();
    close_login();
    EXPECT_EQ(new_requests(), Lines{"cancel 1-1 1"});
    EXPECT_EQ(new_drops(), Lines{});
}

TEST_F(Unanswered, AMassCancelIsAnsweredOnceItsOrdersHaveEnded) {
    ask(order(1, 10));
    ask(order(2, 10));
    ask({.serial = 3, .instrument = any_instrument, .kind = RequestKind::mass_cancel});
    fill("1", "a", 10);
    EXPECT_EQ(new_reports(), Lines{"fill 1 x10"});
    hear({News::ended, "2-1"});
    EXPECT_EQ(new_reports(), (Lines{"cancelled 2 x10", "mass_cancelled 3 x1"}));
}

TEST_F(Unanswered, ADayOrderCountsUntilItsCancelStands) {
    place(order(1, 10), {.time_in_force = TimeInForce::good_till_cancelled});
    ask(order(2, 10));
    link(StateChanged{State::down});
    for (const std::uint64_t count : {1, 0}) {
        tell({Role::tool, 1}, RestQuery{});
        EXPECT_EQ(wire::decode<RestAnswer>(tool_got_).value().day_orders, count);
        tell(venue::ledger, MassCancel{{{.day_closes = 1, .charge = money_max}}});
    }
}

TEST_F(Unanswered, AVenueMayShutOnceItWasInStepAfterTheClose) {
    link(StateChanged{State::down});
    link(ReferenceHeard{.day_closed = true});
    link(LoggedOut{});
    EXPECT_THAT(unrest(), HasSubstr("not in step"));
    link(StateChanged{State::up});
    link(StateChanged{State::down});
    EXPECT_EQ(unrest(), "");

    link(StateChanged{State::up});
    place(order(1, 10), {.time_in_force = TimeInForce::good_till_cancelled});
    hear({News::accepted, "1"});
    link(StateChanged{State::down});
    EXPECT_THAT(unrest(), HasSubstr("not in step"));
    link(LoggedOut{});
    EXPECT_EQ(unrest(), "");
    link(ReferenceHeard{});
    EXPECT_THAT(unrest(), HasSubstr("not in step"));
}

TEST_F(Unanswered, ARestartAfterTheVenuesLogoutHoldsUpNoNight) {
    place(order(1, 10), {.time_in_force = TimeInForce::good_till_cancelled});
    hear({News::accepted, "1"});
    link(ReferenceHeard{.day_closed = true});
    link(StateChanged{State::down});
    link(LoggedOut{});
    link(Restarted{});
    EXPECT_EQ(unrest(), "");
    ask(cancel(1));
    EXPECT_THAT(unrest(), HasSubstr("waits for its venue"));
}

TEST_F(Unanswered, ThereIsNoRestWhileATradeMayBeUnbooked) {
    place(order(1, 10), {.time_in_force = TimeInForce::good_till_cancelled});
    hear({News::accepted, "1"});
    EXPECT_EQ(unrest(), "");
    link(StateChanged{State::cancels_only});
    EXPECT_THAT(unrest(), HasSubstr("not in step"));
    link(StateChanged{State::up});
    link(ReferenceHeard{.is_current = false});
    EXPECT_THAT(unrest(), HasSubstr("shard 0"));
    link(ReferenceHeard{});
    hear({News::ended, "1", "", 10});
    EXPECT_THAT(unrest(), HasSubstr("waits for its venue"));
    fill("1", "a", 10);
    EXPECT_EQ(unrest(), "");
    link(Reported{{.quantity = 5, .trade = "b", .account = "A", .security = {"NEW"}}});
    EXPECT_THAT(unrest(), HasSubstr("\"NEW\""));
}

}  // namespace
}  // namespace headroom::broker
