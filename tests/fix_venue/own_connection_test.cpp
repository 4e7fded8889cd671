// An embedded gateway that sends its own orders, beside the FIX adapter and a QuickFIX drop copy.
#include "fix_venue/rig.h"
#include "headroom/gateway.h"

namespace headroom::fix_venue {
namespace {

class OwnConnectionLive : public VenueTest {
protected:
    OwnConnectionLive() { open(); }

    void open() {
        gateway.reset();
        gateway.emplace(GatewayOptions{
            .cluster_file = live.nodes->file().path, .index = 2, .own_exchange_connection = true});
        ASSERT_TRUE(gateway->wait_until_ready(30s));
        connection = {};
    }
    // Its first answer that is no refusal. A busy machine may end the incarnation.
    Answer ask(Order order, const std::string& trader = "") {
        Answer answer;
        EXPECT_TRUE(wait([&] {
            Listener deaf;
            gateway->poll(deaf);
            if (connection.incarnation != gateway->incarnation())
                connection = gateway->open_connection().value();
            order.id = {connection, ++sequence};
            if (!gateway->label(order.id, {.trader = trader})) return false;
            answer = gateway->check(order);
            return answer.verdict == Verdict::approve || answer.verdict == Verdict::block;
        }));
        return answer;
    }
    Reason amend(const Answer& old, Quantity quantity) {
        Order order = buy(quantity);
        order.replaces = {old.token, 10};
        return ask(order).reason;
    }
    bool has_open(std::uint64_t count) {
        return wait([&] { return view().open_orders == count; });
    }

    std::optional<Gateway> gateway;
    Connection connection;
    std::uint64_t sequence = 0;
};

TEST_F(OwnConnectionLive, OrdersAreApprovedBookedOnceAndChargedUntilTheyEnd) {
    const Answer named = ask(buy(10, 501));
    const Answer unnamed = ask(buy(10));
    ASSERT_EQ(named.reason, Reason::none);
    ASSERT_EQ(unnamed.reason, Reason::none);
    venue("outside 10 11=501|1=A001|55=EMBR|54=1|44=57");
    EXPECT_TRUE(has_open(1));
    venue("outside 4 11=any|1=A001|55=EMBR|54=1|44=57");
    ASSERT_TRUE(gateway->report({named.token, price_near(57), 10}));
    ASSERT_TRUE(gateway->report({unnamed.token, price_near(57), 4}));
    EXPECT_TRUE(wait([&] { return booked() == "A001,EMBR,14;"; })) << booked();

    open();
    EXPECT_TRUE(has_open(1));
    EXPECT_TRUE(wait([&] {
        return gateway->report({unnamed.token, {}, 6, ReportKind::cancelled}) &&
               view().open_orders == 0;
    }));
    EXPECT_EQ(booked(), "A001,EMBR,14;");
    EXPECT_EQ(venue("last"), "");
}

TEST_F(OwnConnectionLive, NoAmendPassesAKillOrACreditLimit) {
    const Answer traders = ask(buy(10), "TWAP");
    const Answer other = ask(buy(10));
    ASSERT_EQ(exit_code_of("kill trader TWAP --why test"), 0);
    EXPECT_EQ(amend(traders, 11), Reason::kill_switch);
    const auto limits = live.folder / "credit.csv";
    must(config::replace_file(limits, "name,level,parent,margin,daily_value\nFIRM,firm,,,3000\n",
                              config::Readers::owner));
    ASSERT_EQ(exit_code_of(fmt::format("set-credit '{}' --why test", limits.string())), 0);
    EXPECT_EQ(amend(other, 100), Reason::daily_value_limit);
    EXPECT_EQ(amend(other, 11), Reason::none);
}

}  // namespace
}  // namespace headroom::fix_venue
