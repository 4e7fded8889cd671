// Each kind of order, from the check to the simulated exchange and back. The stock is at 100.
#include "guest.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

using enum TimeInForce;

struct Kinds : Guest, Listener {
    Order ten(const Handling& handling, Quantity fills = 0, AccountId account = roomy) {
        Order made = order(account, 10);
        made.handling = handling;
        if (fills != 0) made.venue_data = venue::fill_after(1000, fills);
        return made;
    }
    Token approve(const Order& made) {
        std::optional<Answer> answer = checker().submit(made, 1s);
        for (waited.reset(); !answer; answer = waited) pass(1ms);
        EXPECT_EQ(answer->reason, Reason::none);
        return answer->token;
    }
    void pass(Duration time) {
        run_for(time);
        while (checker().poll(*this) != 0) continue;
    }
    // Such as "fill 4, cancelled 6, ".
    std::string story(const Token& token) {
        pass(100ms);
        return stories[token];
    }
    void command(const Command& command) {
        const std::uint64_t id = cluster->tool().command(command);
        ASSERT_TRUE(world().run_until([&] { return cluster->tool().finished(id); }, 3s));
        pass(100ms);
    }
    std::uint64_t open_orders() { return cluster->tool().exchange(0).value().open_orders; }

    void on_answer(const Order& /*order*/, const Answer& answer) override { waited = answer; }
    void on_report(const Report& report) override {
        constexpr std::array kinds{"fill",        "cancelled",     "rejected", "amended",
                                   "not amended", "not cancelled", "found"};
        stories[report.token] +=
            fmt::format("{} {}, ", kinds.at(raw(report.kind)), report.quantity);
    }

    std::optional<Answer> waited;
    std::map<Token, std::string> stories;
};

TEST_F(Kinds, ImmediateOrdersNeverRestUnderAnyAnswerSetting) {
    blueprint.settings.answer_when = AnswerWhen::saved;
    blueprint.settings.answer_deadline = 200ms;
    start();
    EXPECT_EQ(story(approve(ten({.time_in_force = immediate_or_cancel}))), "cancelled 10, ");
    EXPECT_EQ(story(approve(ten({.time_in_force = immediate_or_cancel}, 4))),
              "fill 4, cancelled 6, ");
    EXPECT_EQ(story(approve(ten({.time_in_force = fill_or_kill}, 9))), "cancelled 10, ");
    EXPECT_EQ(story(approve(ten({.time_in_force = fill_or_kill}, 10))), "fill 10, ");
    EXPECT_EQ(view().open_orders, 0U);
}

TEST_F(Kinds, AHandlingStaysWithItsOrderWhenRequestsAreSentAgain) {
    start();
    world().cut(node, {Role::exchange, 0});
    const Token before = approve(ten({}));
    const Token immediate = approve(ten({.time_in_force = immediate_or_cancel}));
    const Token after = approve(ten({}));
    pass(50ms);
    world().heal_all();
    pass(200ms);
    EXPECT_EQ(story(immediate), "cancelled 10, ");
    EXPECT_EQ(story(before) + story(after), "");
}

TEST_F(Kinds, AnIcebergFillsInPartsAndAPostOnlyOrderNeverTakes) {
    start();
    EXPECT_EQ(story(approve(ten({.display_quantity = 4}, 10))), "fill 4, fill 4, fill 2, ");
    Order posted = ten({.post_only = true});
    posted.price = price_near(102);
    EXPECT_EQ(story(approve(posted)), "rejected 10, ");
    posted = ten({.post_only = true}, 10);
    posted.price = price_near(98);
    EXPECT_EQ(story(approve(posted)), "fill 10, ");
}

TEST_F(Kinds, AStopWaitsForTheMarketAndAnAmendMayOnlyMoveIt) {
    start();
    Order stop = ten({.stop_price = price_near(104)}, 10);
    stop.price = market_price;
    const Token token = approve(stop);
    EXPECT_EQ(story(token), "");
    Order amend = order(roomy, 10, {token, 10});
    EXPECT_EQ(story(approve(amend)), "not amended 10, ");
    amend = order(roomy, 10, {token, 10});
    amend.price = market_price;
    amend.handling.stop_price = price_near(96);
    EXPECT_EQ(story(approve(amend)), "amended 10, fill 10, ");
}

TEST_F(Kinds, TheCloseTradesItsOwnOrdersAndSparesLastingOnesButAKillDoesNot) {
    start();
    const Token day = approve(ten({}));
    const Token lasting = approve(ten({.time_in_force = good_till_cancelled}));
    const Token closing = approve(ten({.time_in_force = at_the_close}, 7));
    EXPECT_EQ(story(closing), "");
    command({.kind = CommandKind::close_day});
    pass(3s);
    EXPECT_EQ(story(day), "cancelled 10, ");
    EXPECT_EQ(story(closing), "fill 7, cancelled 3, ");
    EXPECT_EQ(story(lasting), "");
    EXPECT_GE(view().open_orders, 1U);
    command({.kind = CommandKind::kill, .scope = Scope::firm, .flag = 1});
    EXPECT_EQ(story(lasting), "cancelled 10, ");
}

TEST_F(Kinds, AMassCancelTakesOneAccountsOrdersAndCountsThem) {
    start();
    const Token first = approve(ten({.time_in_force = good_till_cancelled}));
    const Token second = approve(ten({}));
    const Token others = approve(ten({}, 0, tight));
    EXPECT_EQ(story(checker().cancel_all(roomy, InstrumentId{1}).value()), "found 0, ");
    EXPECT_EQ(story(checker().cancel_all(any_account, any_instrument).value()), "found 0, ");
    EXPECT_EQ(story(checker().cancel_all(roomy, any_instrument).value()), "found 2, ");
    EXPECT_EQ(story(first) + story(second) + story(others), "cancelled 10, cancelled 10, ");
}

TEST_F(Kinds, ADeadGatewayLeavesOnlyTheOrdersThatMayOutliveIt) {
    start();
    approve(ten({.cancel_on_disconnect = true}));
    approve(ten({}));
    pass(100ms);
    EXPECT_EQ(open_orders(), 2U);
    world().isolate(node);
    world().run_for(3s);
    EXPECT_EQ(open_orders(), 1U);
}

}  // namespace
}  // namespace headroom::sim
