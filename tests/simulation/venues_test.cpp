// One position and one limit, whichever venues the orders go to.
#include "protocol/venues.h"
#include "scenario.h"
#include "simulation/venue_drill.h"
#include "support/known_issue.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

// ALFA's own exchange is the first. The third is no venue.
class ManyVenues : public Scenario {
protected:
    void open() {
        blueprint.settings.topology.exchanges = 3;
        start();
        command(add_venue(0));
        command(add_venue(1));
    }
    static Order at(std::uint32_t exchange, Order order) {
        order.venue = venue_at(exchange);
        return order;
    }
    const Ticket& rest(std::uint32_t gateway, const Order& order) {
        const Ticket& ticket = ask(gateway, order, 500ms);
        EXPECT_TRUE(ticket.approved());
        world().run_for(20ms);
        return ticket;
    }
    std::uint64_t open_at(std::uint32_t exchange) {
        return cluster().tool().exchange(exchange).value_or(venue::ExchangeView{}).open_orders;
    }
    std::string error_of(const Command& given) {
        const std::uint64_t id = cluster().tool().command(given);
        world().run_for(200ms);
        return cluster().tool().error_of(id);
    }
};

TEST_F(ManyVenues, ShareOneLimit) {
    open();
    rest(0, at(0, order(tight, 60)));
    EXPECT_EQ(reason(1, at(1, order(tight, 60)), 500ms), Reason::no_headroom);
    rest(1, at(1, order(tight, 40)));
    EXPECT_EQ(open_at(0), 1);
    EXPECT_EQ(open_at(1), 1);
}

TEST_F(ManyVenues, ShareOnePosition) {
    open();
    rest(0, at(0, filling(order(tight, 50))));
    rest(0, at(1, filling(sale(tight, 50))));
    world().run_for(3s);
    EXPECT_EQ(position(tight), 0);
    rest(1, at(1, order(tight, 100)));
}

TEST_F(ManyVenues, AnOrderCanChooseOnlyAVenueAndOnlyIfItsOwnExchangeIsOne) {
    open();
    EXPECT_EQ(reason(0, at(2, order(roomy, 1))), Reason::invalid_order);
    EXPECT_EQ(reason(0, at(200, order(roomy, 1))), Reason::invalid_order);
    EXPECT_EQ(reason(0, at(0, order(roomy, 1, InstrumentId{2}))), Reason::invalid_order);
    command(add_venue(2));
    rest(0, at(2, order(roomy, 1)));
    rest(0, at(0, order(roomy, 1, InstrumentId{2})));
}

TEST_F(ManyVenues, AnAddedExchangeCountsOnlyFromItsCommand) {
    blueprint.settings.topology.added_exchanges = 1;
    open();
    rest(0, order(tight, 60, InstrumentId{2}));
    EXPECT_EQ(open_at(0), 1);
    cluster().apply(Fault::pause, {Role::exchange, 2});
    cluster().apply(Fault::kill, gateway_node(0));
    world().run_for(3s);
    EXPECT_FALSE(traced(TraceKind::reclaimed, {}).empty());
    cluster().apply(Fault::resume, {Role::exchange, 2});
    cluster().apply(Fault::start, gateway_node(0));
    command(add_venue(2));
    ASSERT_NE(insist(1, at(2, filling(order(roomy, 7))), 2s), nullptr);
    world().run_for(1s);
    EXPECT_EQ(position(roomy), 7);
}

TEST_F(ManyVenues, AnAddedExchangeClosesTheLoginOfAGatewayThatWasReclaimedWithoutIt) {
    blueprint.settings.topology.added_exchanges = 1;
    open();
    world().cut({Role::exchange, 2}, gateway_node(0));
    cluster().gateway(0).cancel_all(roomy, any_instrument);
    world().run_for(50ms);
    cluster().apply(Fault::kill, gateway_node(0));
    world().heal({Role::exchange, 2});
    cluster().apply(Fault::start, gateway_node(0));
    world().run_for(3s);
    ASSERT_EQ(cluster().tool().exchange(2).value().report_backlog, 1);
    command(add_venue(2));
    world().run_for(3s);
    EXPECT_EQ(cluster().tool().exchange(2).value().report_backlog, 0);
}

TEST_F(ManyVenues, AGatewayWhoseFileLacksAnAddedExchangeApprovesNothing) {
    blueprint.settings.topology.added_exchanges = 1;
    open();
    Topology& old = cluster().settings_of(gateway_node(0)).topology;
    old.exchanges = 2;
    old.added_exchanges = 0;
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    EXPECT_NE(insist(0, at(1, order(roomy, 1)), 5s), nullptr);
    command(add_venue(2));
    EXPECT_EQ(reason(0, order(roomy, 1)), Reason::kill_switch);
    EXPECT_NE(insist(1, at(2, order(roomy, 1)), 2s), nullptr);
}

TEST_F(ManyVenues, ANameIsGivenOnceAndForGood) {
    open();
    Command other = add_venue(2);
    other.desk = "V1";
    EXPECT_EQ(error_of(other), "V1 is exchange:1 already");
    other.target = 0;
    other.desk = "XNAS";
    EXPECT_EQ(error_of(other), "exchange:0 is V0 already");
    EXPECT_EQ(error_of(add_venue(1)), "");
}

TEST_F(ManyVenues, AnAmendAndACancelFollowTheirOrder) {
    open();
    const Ticket& first = rest(0, at(1, order(roomy, 5)));
    const Ticket& moved = cluster().gateway(0).amend(first, at(0, order(roomy, 6)), 100ms);
    world().run_for(50ms);
    EXPECT_EQ(moved.last_report, ReportKind::amend_rejected);
    const Ticket& second = cluster().gateway(0).amend(first, order(roomy, 7), 100ms);
    world().run_for(50ms);
    EXPECT_EQ(second.last_report, ReportKind::amended);
    cluster().gateway(0).cancel(second.answer.value_or(Answer{}).token);
    world().run_for(50ms);
    EXPECT_EQ(open_orders(), 0);
}

TEST_F(ManyVenues, TheLegsOfASpreadGoToOne) {
    open();
    const auto answer = [&](std::vector<Order> legs) {
        const Ticket* first =
            cluster().gateway(0).send_spread(std::move(legs), price_near(1), 100ms).front();
        world().run_for(200ms);
        return first->answer.value_or(Answer{}).reason;
    };
    const Order bought = order(roomy, 1);
    const Order sold = sale(roomy, 1, InstrumentId{1});
    EXPECT_EQ(answer({at(0, bought), at(1, sold)}), Reason::invalid_order);
    EXPECT_EQ(answer({at(1, bought), at(1, sale(roomy, 1, InstrumentId{2}))}),
              Reason::invalid_order);
    EXPECT_EQ(answer({at(1, bought), at(1, sold)}), Reason::none);
    EXPECT_EQ(open_at(1), 2);
}

TEST_F(ManyVenues, TheLossOfOneStopsNoOther) {
    open();
    rest(0, at(0, order(tight, 60)));
    cluster().apply(Fault::pause, {Role::exchange, 0});
    world().run_for(3s);
    EXPECT_EQ(reason(0, at(0, order(roomy, 1))), Reason::exchange_unreachable);
    rest(0, at(1, filling(order(roomy, 1))));
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    EXPECT_NE(insist(0, at(1, order(roomy, 1)), 5s), nullptr);
    EXPECT_EQ(insist(1, at(1, order(tight, 60)), 3s), nullptr);
    EXPECT_EQ(position(roomy), 1);
    cluster().apply(Fault::resume, {Role::exchange, 0});
}

TEST_F(ManyVenues, AnOrderAtALostVenueStaysChargedAfterItsGateway) {
    open();
    rest(0, at(1, order(tight, 60)));
    cluster().apply(Fault::pause, {Role::exchange, 1});
    world().run_for(3s);
    cluster().apply(Fault::kill, gateway_node(0));
    world().run_for(3s);
    EXPECT_EQ(insist(1, order(tight, 60), 2s), nullptr);
    EXPECT_NE(insist(1, order(tight, 30), 2s), nullptr);
    cluster().apply(Fault::resume, {Role::exchange, 1});
    cluster().apply(Fault::start, gateway_node(0));
}

TEST_F(ManyVenues, AKillEndsOnlyItsVenuesOrdersAndOutlivesALeader) {
    open();
    rest(0, order(roomy, 1));
    rest(1, at(0, order(roomy_too, 1, InstrumentId{1})));
    rest(0, at(1, order(roomy, 1)));
    Command kill = kill_venue(0, /*cancels=*/true);
    command(kill);
    const NodeId leader = cluster().leader(0);
    cluster().apply(Fault::kill, leader);
    EXPECT_NE(insist(0, at(1, order(roomy, 1)), 5s), nullptr);
    cluster().apply(Fault::start, leader);
    world().run_for(1s);
    EXPECT_EQ(open_at(0), 0);
    EXPECT_EQ(open_at(1), 2);
    EXPECT_EQ(reason(1, order(roomy, 1)), Reason::kill_switch);
    kill.kind = CommandKind::revive;
    command(kill);
    rest(1, order(roomy, 1));
}

TEST_F(ManyVenues, ReduceOnlyOrdersShareOnePositionAndTheOldestStay) {
    open();
    const Ticket& older = rest(0, at(1, closing(investor, 500)));
    EXPECT_EQ(reason(1, at(0, closing(investor, 501)), 500ms), Reason::would_open);
    const Ticket& newer = rest(1, at(0, closing(investor, 500)));
    rest(0, at(0, filling(sale(investor, 300))));
    world().run_for(500ms);
    EXPECT_NE(older.last_report, ReportKind::cancelled);
    EXPECT_EQ(newer.last_report, ReportKind::cancelled);
}

TEST_F(ManyVenues, AReduceOnlyOrdersOwnFillCancelsNoOther) {
    open();
    const Ticket& other = rest(0, at(1, closing(investor, 500)));
    rest(1, at(0, filling(closing(investor, 500))));
    world().run_for(2s);
    EXPECT_EQ(position(investor), 500);
    EXPECT_NE(other.last_report, ReportKind::cancelled);
}

TEST_F(ManyVenues, RetiringOneFreesOnlyWhatRestedThere) {
    open();
    rest(0, at(0, order(tight, 30)));
    rest(0, at(1, order(tight, 60)));
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    world().run_for(3s);
    cluster().apply(Fault::pause, {Role::exchange, 1});
    world().run_for(3s);
    command({.kind = CommandKind::retire_exchange, .target = 1});
    world().run_for(3s);
    const std::vector<AdoptedRow> lots = detail(tight).adopted;
    ASSERT_EQ(lots.size(), 1);
    EXPECT_EQ(lots[0].open, 30);
    cluster().apply(Fault::resume, {Role::exchange, 1});  // The audit needs its order's end.
}

// One exchange cuts a reduce-only order at the very fill that takes its position. Another hears of
// that fill only from the ledger.
TEST_F(ManyVenues, KnownIssueAReduceOnlyOrderIsCutBeforeItCanFillAtAnotherVenue) {
    open();
    Order closer = at(1, closing(investor, 1000));
    closer.venue_data = venue::fill_after(21'000, 1000);
    rest(0, closer);
    rest(0, at(0, filling(sale(investor, 1))));
    world().run_for(1s);
    support::known_issue("reduce-only-across-venues", position(investor) >= 0,
                         {.right = true, .wrong = false});
}

}  // namespace
}  // namespace headroom::sim
