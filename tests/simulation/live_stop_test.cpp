// A reduce-only stop that the market has reached is an order like any other.
#include "scenario.h"

namespace headroom::sim {
namespace {

class LiveStop : public Scenario {
protected:
    void TearDown() override {}  // A history doesn't tell a stop from a limit order.

    Order stop_at(double price) {
        Order stop = closing(investor, 1000);
        stop.price = stop.handling.stop_price = price_near(price);
        return stop;
    }
    void move_to(double price) {
        cluster().market().set(alfa, price_near(price));
        world().run_for(2s);
    }
    // Without the gateway's reserve for further moves.
    double held() { return to_double(detail(investor).row.exposure); }
};

TEST_F(LiveStop, IsMarkedAgainstTheMarketFromThenOn) {
    start();
    ASSERT_TRUE(insist(0, stop_at(99), 500ms));
    move_to(110);
    const double waiting = held();
    move_to(98.5);
    move_to(110);
    EXPECT_GT(held(), waiting + 9000);
}

TEST_F(LiveStop, CannotBeMovedAwayForNothing) {
    start();
    const Ticket* live = insist(0, stop_at(99), 500ms);
    ASSERT_NE(live, nullptr);
    move_to(98.5);
    move_to(100);
    Order amend = stop_at(50);
    amend.replaces = {live->answer->token, 1000};
    const Ticket* moved = insist(0, amend, 500ms);
    ASSERT_NE(moved, nullptr);
    world().run_for(100ms);
    EXPECT_EQ(moved->last_report, ReportKind::amend_rejected);
}

// A real venue would take the amend, so the exchange is paused before it can refuse it.
TEST_F(LiveStop, AnOrdinaryOneKeepsItsCollarWhateverTheVenue) {
    start();
    const auto ordinary = [&](double price, const Ticket* old) {
        Order stop = sale(roomy, 10);
        stop.price = stop.handling.stop_price = price_near(price);
        if (old != nullptr) stop.replaces = {old->answer->token, 10};
        return stop;
    };
    const Ticket* first = insist(0, ordinary(99.5, nullptr), 500ms);
    ASSERT_NE(first, nullptr);
    const Ticket* live = insist(0, ordinary(99, first), 500ms);
    ASSERT_NE(live, nullptr);
    move_to(100);
    EXPECT_EQ(live->last_report, ReportKind::amended);
    move_to(98.5);
    move_to(100);
    for (std::uint32_t index = 0; index < blueprint.settings.topology.exchanges; ++index) {
        world().pause({Role::exchange, index});
    }
    const Ticket* moved = insist(0, ordinary(50, live), 100ms);
    ASSERT_NE(moved, nullptr);
    world().run_for(100ms);
    EXPECT_EQ(moved->last_report, ReportKind::amend_rejected);
}

// A dip that no gateway saw may have left it resting at its limit.
TEST_F(LiveStop, OneThatCouldRestKeepsItsCollarThoughNoDipWasSeen) {
    start();
    Order stop = sale(roomy, 10);
    stop.handling.stop_price = price_near(95);
    stop.price = price_near(101);
    const Ticket* first = insist(0, stop, 500ms);
    ASSERT_NE(first, nullptr);
    stop.price = stop.handling.stop_price = price_near(50);
    stop.replaces = {first->answer->token, 10};
    const Ticket* moved = insist(0, stop, 500ms);
    ASSERT_NE(moved, nullptr);
    world().run_for(100ms);
    EXPECT_EQ(moved->last_report, ReportKind::amend_rejected);
}

}  // namespace
}  // namespace headroom::sim
