// Spreads from a QuickFIX client, through a whole cluster, to a QuickFIX venue.
#include "fix_venue/trader_rig.h"

namespace headroom::fix_venue {
namespace {

class LiveSpreads : public TraderTest {
protected:
    LiveSpreads() : TraderTest(firm()) {}

    static Reference firm() {
        Reference firm = cluster::sample_reference(1);
        const auto add = [&](const char* symbol, const char* sector, const Contract& contract) {
            return must(firm.add(Instrument{symbol, sector, contract}));
        };
        const InstrumentId stock =
            add("TOOL", "tools", {.scan_range = 0.15, .opening_price = price_near(100)});
        const auto call = [&](const char* symbol, double strike) {
            return add(symbol, "tools",
                       {.underlying = stock,
                        .kind = InstrumentKind::call,
                        .multiplier = 100,
                        .scan_range = 0.15,
                        .strike = strike,
                        .expiry_days = 39,
                        .volatility = 0.3});
        };
        const auto crude = [&](const char* symbol, double price) {
            return add(symbol, "crude",
                       {.kind = InstrumentKind::future,
                        .multiplier = 1000,
                        .scan_range = 0.08,
                        .opening_price = price_near(price)});
        };
        call("C100", 100), call("C105", 105);
        const InstrumentId near = crude("NEAR", 78.5), next = crude("NEXT", 78.9);
        must(firm.add(Account{.name = "SMALL", .desk = "desk", .equity = money_above(3000)}));
        must(firm.add(Account{.name = "OIL",
                              .desk = "desk",
                              .equity = money_above(20'000),
                              .positions = {{near, 0, 40}, {next, 0, -40}}}));
        return firm;
    }

    std::string send(FixFields fields, const char* bought, const char* sold) {
        fields.insert({{1, "SMALL"}, {40, "2"}, {54, "1"}, {55, "[N/A]"}});
        return place("AB", fields, {{{600, bought}, {624, "1"}}, {{600, sold}, {624, "2"}}});
    }
};

TEST_F(LiveSpreads, FifteenFitAndFourFillAndTheirHolderClosesWithOneOrder) {
    EXPECT_EQ(send({{38, "16"}, {44, "1.92"}}, "C100", "C105"), "block: no_headroom");
    ASSERT_EQ(send({{38, "15"}, {44, "1.92"}}, "C100", "C105"), "placed");
    EXPECT_THAT(venue("last"), AllOf(testing::HasSubstr("|35=AB|"), testing::HasSubstr("|38=15|"),
                                     testing::HasSubstr("|44=1.92|")));
    venue("fill 4");
    EXPECT_TRUE(has_booked("SMALL,C100,4;SMALL,C105,-4;"));
    EXPECT_TRUE(wait([&] { return report_on(name, "F")[442] == "3"; }));
    EXPECT_EQ(report_on(name, "F")[31], "1.92");

    restart_adapter();
    venue("fill 6");
    EXPECT_TRUE(has_booked("SMALL,C100,10;SMALL,C105,-10;"));
    trader.send("F", {{11, "cancel"}, {41, name}, {54, "1"}, {55, "[N/A]"}});
    EXPECT_EQ(report_on("cancel", "4")[14], "10");

    ASSERT_EQ(send({{38, "10"}, {44, "1.92"}, {54, "2"}, {77, "C"}}, "C100", "C105"), "placed");
    EXPECT_THAT(venue("last"), testing::HasSubstr("|44=-1.92|"));
    venue("fill 10");
    EXPECT_TRUE(has_booked(""));
    expect_agreement();
    EXPECT_THAT(log(), Not(testing::HasSubstr("is stopped")));
}

TEST_F(LiveSpreads, FortyCalendarsCloseOnLittleRoom) {
    ASSERT_EQ(send({{1, "OIL"}, {38, "40"}, {44, "0.4"}, {77, "C"}}, "NEXT", "NEAR"), "placed");
    venue("fill 40");
    EXPECT_TRUE(has_booked("OIL,NEAR,-40;OIL,NEXT,40;"));
    expect_agreement();
}

}  // namespace
}  // namespace headroom::fix_venue
