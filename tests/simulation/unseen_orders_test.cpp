// Open orders that are counted by scenario hold less than their charges. A move adds a part of
// their slopes, also while their gateway is not heard. The audit judges every approval.
#include "model/models.h"
#include "scenario.h"
#include "support/known_issue.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

constexpr InstrumentId bravo{1};  // In ALFA's sector.

// Gateway 0 has the orders, and gateway 1 can't see them.
enum class Blindness : std::uint8_t {
    paused,
    paused_under_new_leader,
    killed_with_leader,
    other_is_cut_off,
    just_paused,  // It is late, and not yet silent.
};

class UnseenOrders : public Scenario {
protected:
    UnseenOrders() { blueprint.settings.topology.gateways = 2; }

    void set(InstrumentId name, double price) { cluster().market().set(name, price_near(price)); }
    void settle_at(double price) {
        set(alfa, price);
        world().run_for(2s);
    }
    void draw_budget_to_the_other_gateway() {
        Order brief = order(writer, 300);
        brief.venue_data = venue::fill_after(1000, 0);
        for (int turn = 0; turn < 300; ++turn, world().run_for(10ms)) ask(1, brief);
        brief.venue_data = venue::fill_after(100'000, 0);
        for (brief.quantity = 800; brief.quantity > 0 && !ask(1, brief, 20ms).approved();)
            brief.quantity -= 40;
    }
    void apply(Fault fault, NodeId node, Fault undo) {
        cluster().apply(fault, node);
        undone_.emplace_back(undo, node);
    }
    // One that is still heard is no blind spot, so the ledger holds nothing back for it.
    void cut_off_the_other_gateway(bool is_heard = false) {
        for (std::uint32_t index = 0; index < blueprint.settings.topology.ledgers; ++index) {
            world().cut({Role::ledger, index}, gateway_node(1));
            if (!is_heard) world().cut(gateway_node(1), {Role::ledger, index});
        }
        cluster().record(Fault::cut, gateway_node(1));
        undone_.emplace_back(Fault::heal, gateway_node(1));
    }
    void blind(Blindness how) {
        draw_budget_to_the_other_gateway();
        const Topology& topology = blueprint.settings.topology;
        const NodeId leader{Role::ledger, topology.ledger_of(topology.shard_of(writer), 0)};
        if (how == Blindness::other_is_cut_off) {
            cut_off_the_other_gateway();
        } else if (how == Blindness::killed_with_leader) {
            apply(Fault::kill, gateway_node(0), Fault::start);
        } else {
            apply(Fault::pause, gateway_node(0), Fault::resume);
        }
        if (how == Blindness::paused_under_new_leader || how == Blindness::killed_with_leader)
            apply(Fault::kill, leader, Fault::start);
        const bool is_sudden =
            how == Blindness::killed_with_leader || how == Blindness::just_paused;
        world().run_for(is_sudden ? 1ms : 150ms);
    }
    // Gateway 1 sends so many, from when the move must be known.
    Quantity lots_approved(int orders, const std::function<Order()>& next) {
        Quantity lots = 0;
        world().run_for(70ms);
        for (; orders > 0; --orders, world().run_for(2ms)) {
            const Order sent = next();
            lots += ask(1, sent).approved() ? sent.quantity : 0;
        }
        for (const auto& [undo, node] : undone_) cluster().apply(undo, node);
        return lots;
    }
    Quantity fill_up() {
        Quantity lots = 0;
        for (int turn = 0; turn < 200; ++turn, world().run_for(1ms))
            lots += ask(0, order(writer, 5)).approved() ? 5 : 0;
        return lots;
    }
    Quantity shares_bought() {
        return lots_approved(250, [&] { return order(writer, 10); });
    }

    AccountId writer = add_account(blueprint.firm, 10'000);

private:
    std::vector<std::pair<Fault, NodeId>> undone_;
};

class BlindToOrders : public UnseenOrders, public testing::WithParamInterface<Blindness> {};
INSTANTIATE_TEST_SUITE_P(Each, BlindToOrders,
                         testing::Values(Blindness::paused, Blindness::paused_under_new_leader,
                                         Blindness::killed_with_leader, Blindness::other_is_cut_off,
                                         Blindness::just_paused));

TEST_P(BlindToOrders, FarPutsLeaveNoRoomAfterAFall) {
    start();
    settle_at(115);
    for (int each = 0; each < 15; ++each) ASSERT_TRUE(insist(0, sale(writer, 10, alfa_put), 1s));
    blind(GetParam());
    set(alfa, 103);
    EXPECT_LE(shares_bought(), 50);
}

TEST_P(BlindToOrders, NorDoFarPutsThatRestOnLoans) {
    blueprint.post.emplace();
    start();
    settle_at(115);
    for (int each = 0; each < 15; ++each) ASSERT_TRUE(insist(0, sale(writer, 10, alfa_put), 1s));
    blind(GetParam());
    set(alfa, 103);
    EXPECT_LE(shares_bought(), 50);
}

TEST_P(BlindToOrders, BidsAndOffersBothLoseWhenTheirNamesPart) {
    start();
    for (int each = 0; each < 10; ++each) {
        ASSERT_TRUE(insist(0, order(writer, 20), 1s));
        ASSERT_TRUE(insist(0, sale(writer, 40, bravo), 1s));
    }
    blind(GetParam());
    set(alfa, 80);
    set(bravo, 50);
    // If both fall by half a range they lose 7,460, and a share 4.80.
    EXPECT_LE(shares_bought(), 530);
}

TEST_F(UnseenOrders, FarPutsTakeOnlyWhatTheyLoseWhileTheirGatewayIsHeard) {
    start();
    settle_at(122);
    double charges = 0;
    for (int each = 0; each < 30; ++each) {
        const Ticket* ticket = insist(0, sale(writer, 40, alfa_put), 100ms);
        ASSERT_TRUE(ticket) << each;
        charges += to_double(ticket->answer.value_or(Answer{}).charge);
    }
    EXPECT_GT(charges, 30'000);
}

// The small sale cuts the loan of slack down, and the large one asks for it all again.
TEST_F(UnseenOrders, NoneRestOnSlackThatACutOffGatewayDoesNotAllowFor) {
    writer = add_account(blueprint.firm, 0, {{alfa, 0, 10'000}, {delta, 0, 30}});
    start();
    ASSERT_EQ(reason(0, filling(sale(writer, 1, delta)), 1s), Reason::none);
    command({.kind = CommandKind::transfer, .target = raw(writer), .amount = money_above(3000)});
    world().run_for(20ms);
    cut_off_the_other_gateway();
    world().run_for(260ms);  // It is now silent, and gets no weight.
    const Quantity sold = ask(0, sale(writer, 18'500), 100ms).approved() ? 18'500 : 0;
    set(alfa, 101.5);
    const Quantity later = lots_approved(20, [&] { return sale(writer, 1); });
    // An offer at 100 now loses 13.68 a share in a rise, where the room is 243,000.
    EXPECT_TRUE(later == 0 || sold + later <= 17'763) << sold << " and then " << later;
    set(alfa, 100);
    EXPECT_TRUE(sold != 0 || insist(0, sale(writer, 18'500), 2s));
}

TEST_F(UnseenOrders, BidsAtTheTopOfASpikeLoseWhenItComesBack) {
    start();
    cut_off_the_other_gateway(/*is_heard=*/true);
    set(alfa, 111);
    world().run_for(10ms);
    ASSERT_GT(fill_up(), 330);
    set(alfa, 100);
    EXPECT_LE(shares_bought(), (10'000 - 330 * 23) / 12);
}

// Gateway 0 gets one report out, from just before a fall that the word has already passed.
class BriefReturn : public UnseenOrders, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(MsIntoTheFeedsBatch, BriefReturn, testing::Values(1, 3));

TEST_P(BriefReturn, EndsNoBlindSpotThatTheWordRestsOn) {
    start();
    for (int each = 0; each < 10; ++each) ASSERT_TRUE(insist(0, order(writer, 50), 1s));
    Order brief = order(writer, 5);
    brief.venue_data = venue::fill_after(1000, 0);
    for (int turn = 0; turn < 100; ++turn, world().run_for(10ms)) ask(1, brief);
    for (int turn = 0; turn < 100; ++turn)
        world().after(turn * 1ms, [=, this] { set(delta, 75 + 0.001 * (turn % 2)); });
    world().run_for(10ms);
    apply(Fault::pause, gateway_node(0), Fault::resume);
    world().run_for(40ms + GetParam() * 1ms);
    for (std::uint32_t index = 0; index < blueprint.settings.topology.ledgers; ++index)
        world().stall(gateway_node(0), {Role::ledger, index}, 15ms);
    cluster().apply(Fault::resume, gateway_node(0));
    world().run_for(6ms);
    cluster().apply(Fault::pause, gateway_node(0));
    set(alfa, 88);
    world().run_for(14ms);
    cut_off_the_other_gateway();
    EXPECT_EQ(shares_bought(), 0);  // The 500 that are bid for now lose 11,280.
}

TEST_F(UnseenOrders, AGatewayThatStaysLateAnswersForNoMoveThatItHasReported) {
    start();
    for (int each = 0; each < 10; ++each) ASSERT_TRUE(insist(0, order(writer, 50), 1s));
    for (int turn = 0; turn < 1000; ++turn)
        world().after(turn * 1ms, [=, this] { set(bravo, 40 + 0.001 * (turn % 2)); });
    world().slow_down(gateway_node(0), 25ms);
    world().run_for(100ms);
    cluster().market().move({delta}, 0.85, 100ms);
    world().run_for(300ms);
    EXPECT_TRUE(insist(1, order(writer, 10), 300ms));
    world().slow_down(gateway_node(0), {});
}

// The ledger grants what a short rally gives back to a holding, while gateway 1 hears no prices.
class UnseenRally : public UnseenOrders, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(LongAndShort, UnseenRally, testing::Values(1, -1));

TEST_P(UnseenRally, CountsAgainstTheHoldingOnceItIsOver) {
    const Quantity way = GetParam();
    const double worse = way > 0 ? 99.7 : 100.3;  // It leaves room for under 5,000.
    const auto more = [&](Quantity lots) {
        return way > 0 ? order(writer, lots, bravo) : sale(writer, lots, bravo);
    };
    const auto with_relays = [&](void (World::*change)(NodeId, NodeId)) {
        for (std::uint32_t index = 0; index < blueprint.settings.topology.price_relays; ++index)
            (world().*change)({Role::prices, index}, gateway_node(1));
    };
    // It has no slack to lend, whose slope would refuse these orders too.
    blueprint.policies.model = &model::by_limit;
    writer = add_account(blueprint.firm, 35'000, {{alfa, 0, way * 100'000}});
    start();
    settle_at(100);
    for (std::uint32_t index = 0; index < blueprint.settings.topology.risk_workers; ++index)
        apply(Fault::pause, {Role::risk, index}, Fault::resume);
    settle_at(worse);
    ASSERT_TRUE(insist(1, more(1), 1s));
    with_relays(&World::cut);
    set(alfa, 100);
    ASSERT_TRUE(insist(0, more(1500), 200ms));
    cut_off_the_other_gateway(/*is_heard=*/true);
    set(alfa, worse);
    world().run_for(2 * Market::feed_interval);
    with_relays(&World::heal);
    EXPECT_EQ(lots_approved(20, [&] { return more(1); }), 0);
}

TEST_F(UnseenOrders, AFullAccountClosesUnderFarLedgersWhileAnotherNameSwings) {
    blueprint.network.centre_trip = 50ms;
    start();
    for (int turn = 0; turn < 400; ++turn)
        world().after(turn * Market::feed_interval,
                      [=, this] { set(bravo, 40 + 0.7 * (turn % 2)); });
    world().run_for(500ms);
    support::known_issue("far close", insist(0, closing(full, 100), 1s) != nullptr,
                         {.right = true, .wrong = false});
}

class OldTerms : public UnseenOrders {
protected:
    // After orders of one share, gateway 1 is last told that half of the room is an allowance, and
    // that little over a tenth can be in orders.
    OldTerms() {
        writer = add_account(blueprint.firm, 1e6);
        start();
        Order brief = order(writer, 1);
        brief.venue_data = venue::fill_after(1000, 0);
        for (int turn = 0; turn < 100; ++turn, world().run_for(10ms)) ask(turn % 2, brief);
        cut_off_the_other_gateway(/*is_heard=*/true);
    }
    std::vector<Token> send_for(Duration time, const Order& sent) {
        std::vector<Token> tokens;
        for (const Duration end = world().now() + time; world().now() < end;) {
            const Ticket& ticket = ask(0, sent);
            ticket.approved() ? tokens.push_back(ticket.answer.value_or(Answer{}).token)
                              : world().run_for(2ms);
        }
        return tokens;
    }
    // Each purchase was of 1,000 DELTA at 75.
    void expect_none_after_a_crash_beyond(double room, std::size_t purchases) {
        set(delta, 45);
        const double loss = 1000 * (75 - 0.9 * 45) * static_cast<double>(purchases);
        const Quantity later = lots_approved(5, [&] { return order(writer, 1); });
        EXPECT_TRUE(later == 0 || loss < room) << purchases << " and then " << later;
    }
};

TEST_F(OldTerms, BoundDebtsThatArePaidAndSpentOnAnotherName) {
    double charged = 0;
    std::vector<Token> open;
    for (const InstrumentId name : cluster().market().underlyings()) {
        if (charged > 400'000) break;
        for (const Token& token : open) cluster().gateway(0).cancel(token);
        open = send_for(30ms, order(writer, 200, name));
        ASSERT_FALSE(open.empty());
        charged = to_double(open.front().unit_charge) * 200 * static_cast<double>(open.size());
        cluster().market().move({name}, 1 - 1.8 * cluster().firm().contract(name).scan_range);
        world().run_for(30ms);
    }
    EXPECT_TRUE(lots_approved(5, [&] { return order(writer, 1); }) == 0 || charged <= 400'000);
}

TEST_F(OldTerms, BindANewLeader) {
    apply(Fault::kill, cluster().leader(blueprint.settings.topology.shard_of(writer)),
          Fault::start);
    expect_none_after_a_crash_beyond(1e6, send_for(600ms, order(writer, 1000, delta)).size());
}

TEST_F(OldTerms, HoldUpAWithdrawalOfTheirAllowance) {
    const auto bought = send_for(20ms, order(writer, 1000, delta));
    command(
        {.kind = CommandKind::transfer, .target = raw(writer), .amount = money_below(-840'000)});
    expect_none_after_a_crash_beyond(160'000, bought.size());
}

TEST_F(UnseenOrders, ANewLeaderPledgesTheRoomOfAFillThatItFirstCountsTwice) {
    writer = add_account(blueprint.firm, 100'000);
    // Among so many, each gateway has about 36,500, and an allowance of 16,000.
    for (int others = 0; others < 10'000; ++others) add_account(blueprint.firm, 100'000);
    start();
    world().run_for(1s);
    const NodeId leader = cluster().leader(blueprint.settings.topology.shard_of(writer));
    cut_off_the_other_gateway();
    for (std::uint32_t index = 0; index < blueprint.settings.topology.ledgers; ++index)
        world().cut(gateway_node(0), {Role::ledger, index});
    cluster().record(Fault::cut, gateway_node(0));
    ASSERT_TRUE(ask(0, filling(sale(writer, 2600))).approved());
    world().run_for(40ms);
    apply(Fault::kill, leader, Fault::start);
    world().run_for(130ms);
    cluster().apply(Fault::heal, gateway_node(0));
    world().run_for(200ms);
    // It would leave 14,000 beside the fill and gateway 1's budget.
    const std::uint64_t id = cluster().tool().command(
        {.kind = CommandKind::transfer, .target = raw(writer), .amount = money_below(-18'000)});
    const auto is_in_force = [&] { return cluster().tool().finished(id); };
    EXPECT_FALSE(world().run_until(is_in_force, 300ms)) << "an allowance was withdrawn";
    EXPECT_GT(lots_approved(1, [&] { return sale(writer, 100); }), 0);
    EXPECT_TRUE(world().run_until(is_in_force, 2s));
}

class AnyUnseenOrders : public UnseenOrders, public testing::WithParamInterface<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, AnyUnseenOrders, testing::Range(0, 48));

// Odd seeds have no options, and the later half have lenders.
TEST_P(AnyUnseenOrders, LetNothingPassOverTheTrueLimit) {
    Random random(GetParam());
    const auto any_order = [&](Quantity most) {
        const InstrumentId id{static_cast<std::uint32_t>(random.below(GetParam() % 2 ? 4 : 6))};
        const Quantity lots = 1 + random.below(most);
        return random.chance(0.5) ? order(writer, lots, id) : sale(writer, lots, id);
    };
    if (GetParam() >= 24) blueprint.post.emplace();
    start();
    settle_at(random.between(82.0, 120.0));
    for (int left = 4 + random.below(20); left > 0; --left) ask(0, any_order(60), 20ms);
    blind(static_cast<Blindness>(random.below(4)));
    const double size = random.between(0.1, 1.5);
    for (const InstrumentId id : cluster().market().underlyings()) {
        const double ranges = (random.chance(0.5) ? size : -size) * random.between(0.7, 1.0);
        cluster().market().move({id}, 1 + ranges * cluster().firm().contract(id).scan_range);
    }
    lots_approved(200, [&] { return any_order(20); });
}

}  // namespace
}  // namespace headroom::sim
