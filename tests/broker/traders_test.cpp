// Whose an order is, whatever is asked about it.
#include "broker/matrices_fixture.h"
#include "protocol/labels.h"
#include "protocol/passed_fields.h"
#include "protocol/trader_cancel.h"

namespace headroom::broker {
namespace {

class OrdersTrader : public Matrices {
protected:
    void ask_as(const std::string& trader, const OrderRequest& one) {
        const std::uint64_t place = requests_sent_++;
        tell(venue::gateway, LabelledBatch{{venue::login, reports_.size(), place, {one}},
                                           {{place, pack({.trader = trader})}}});
        step();
    }
    bool has_order(const std::string& trader) {
        tell({Role::tool, 1}, TraderQuery{.trader = trader_key(trader)});
        return wire::decode<TraderView>(tool_got_).value().open_orders != 0;
    }
    TraderKey last_to_execute() {
        return TraderKey{std::ranges::find(drops_[0].rbegin(), drops_[0].rend(), DropKind::executed,
                                           &DropEvent::kind)
                             ->id};
    }
};

TEST_F(OrdersTrader, ChangesOnlyWithAnAmendThatIsAccepted) {
    const std::array<std::string, 3> traders{"ANN", "BOB", "TWAP"};
    std::vector<TraderKey> keys;
    std::ranges::transform(traders, std::back_inserter(keys), trader_key);
    std::ranges::sort(keys);
    tell(venue::ledger, CountedTraders{keys});
    std::mt19937 random(7);
    std::string owner = "TWAP";
    std::uint64_t in_force = 2;
    const auto expect_reached_by = [&](const std::string& other) {
        for (const std::string& each : traders)
            ASSERT_EQ(has_order(each), each == owner || each == other) << each;
    };
    ask_as(owner, order(2, 1000));
    for (int version = 1; version <= 60; ++version) {
        const std::string& asker = traders.at(random() % traders.size());
        ask_as(asker, amend(2 + version, in_force, 1000 + version));
        EXPECT_EQ(last_labels_.trader, asker);
        expect_reached_by(asker);
        const bool accepts = random() % 2 == 0;
        hear({.news = accepts ? News::accepted : News::rejected,
              .id = fmt::format("2-{}", version)});
        if (accepts) owner = asker, in_force = 2 + version;
        expect_reached_by(owner);
        fill("2", std::to_string(version), 1);
        ASSERT_EQ(last_to_execute(), trader_key(owner));
    }
    const std::string other = owner == "ANN" ? "BOB" : "ANN";
    ask_as(other, cancel(in_force));
    EXPECT_EQ(last_labels_.trader, other);
    expect_reached_by(owner);
    fill("2", "crossing", 1);
    EXPECT_EQ(last_to_execute(), trader_key(owner));
}

TEST_F(OrdersTrader, IsKilledUnderEitherNameWhileAnAmendIsUnanswered) {
    for (const std::uint64_t serial : {2, 4}) {
        ask_as("TWAP", order(serial, 10));
        ask_as("ANN", amend(serial + 1, serial, 20));
        tell(venue::ledger, TraderCancel{{trader_key(serial == 2 ? "TWAP" : "ANN")}});
        EXPECT_EQ(control().cancels_waiting, serial / 2);
    }
}

TEST_F(OrdersTrader, IsFoundThoughItsNameWasStoredWithPadding) {
    ask_as("ann   ", order(2, 10));
    EXPECT_TRUE(has_order("ann"));
}

TEST(AmendLabels, EachThatIsLeftOutIsTheOrdersButForAFormerTrader) {
    const std::string order =
        pack({.trader = "T",
              .trader_role = "11",
              .destination = "XNYS",
              .fields = {{528, "A"}, {448, "FUND"}, {452, "3"}, {448, "T"}, {452, "11"}}});
    const Labels by_header = unpack_labels(after_amend(order, pack({.trader = "U"})));
    EXPECT_EQ(by_header.destination, "XNYS");
    EXPECT_EQ(text_of(by_header.fields), "528=A|453=1|448=FUND|447=D|452=3");
    const std::string by_party =
        pack({.trader = "U", .trader_role = "11", .fields = {{448, "U"}, {452, "11"}}});
    EXPECT_EQ(text_of(unpack_labels(after_amend(order, by_party)).fields),
              "528=A|453=2|448=FUND|447=D|452=3|448=U|447=D|452=11");
}

TEST_F(OrdersTrader, AnEndedGatewaysOrdersCountForItsKillAndTheirAccountsUntilTheyEnd) {
    const auto left = [&](KilledQuery query) {
        tell({Role::tool, 1}, query);
        return wire::decode<TraderView>(tool_got_).value().open_orders;
    };
    close_login();
    EXPECT_EQ(left({venue::gateway.index}), 1);
    EXPECT_EQ(left({.account = AccountId{0}}), 1);
    EXPECT_EQ(left({venue::gateway.index + 1}) + left({.account = AccountId{1}}), 0);
    says("150=4|39=4");
    EXPECT_EQ(left({venue::gateway.index}) + left({.account = AccountId{0}}), 0);
}

}  // namespace
}  // namespace headroom::broker
