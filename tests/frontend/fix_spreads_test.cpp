// NewOrderMultileg: what is checked, and what its client hears.
#include <gmock/gmock.h>

#include "frontend/fix_rig.h"

namespace headroom::frontend {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

class FixSpreads : public testing::Test, public FixRig {
protected:
    // Its legs get the serials 2 and 4.
    static constexpr std::string_view vertical = "555=2|600=C1|624=1|654=a|600=C2|624=2|654=b|";

    FixSpreads() { begin(); }
    void begin() {
        backend->gathers_legs = true;
        backend->instruments = {
            {"XYZ", "stock"}, {"C1", "call"}, {"C2", "call"}, {"ES", "future"}, {"FAR", "call"}};
        log_on();
        replies();
    }
    void send_long(std::string_view type, std::string_view fields) {
        feed(fix_frame(fmt::format("35={}|34={}|49={}|52=20270115-12:00:00|56=HEADROOM0|{}", type,
                                   ++sequence, client.name, fields)));
    }
    void send_spread(std::string_view terms = "54=1|38=10|40=2|44=1.92|",
                     std::string_view legs = vertical) {
        send_long("AB", fmt::format("11=s{}|1=A0|55=XYZ|{}{}", spreads++, terms, legs));
    }
    void open_spread() {
        send_spread();
        backend->acknowledge();
        EXPECT_THAT(replies({11, 150, 442, 38, 44, 167}),
                    ElementsAre("8 s0 A 3 10 1.92 MLEG", "8 s0 0 3 10 1.92 MLEG"));
    }
    void fill(std::uint64_t serial, std::int32_t lots, double price) {
        backend->report({backend->token(serial), price_near(price), lots, ReportKind::fill});
    }
    std::vector<std::string> trades() { return replies({150, 39, 442, 55, 32, 31, 14}); }

    int spreads = 0;
};

TEST_F(FixSpreads, EachLegReachesTheCheckWithTheNetPrice) {
    send_spread("54=B|38=3|40=2|44=-0.4|59=1|",
                "555=2|600=XYZ|623=100|624=5|600=C1|623=1|624=1|564=C|");
    ASSERT_EQ(backend->checked.size(), 2U);
    const Order& shares = backend->checked[0];
    const Order& call = backend->checked[1];
    EXPECT_EQ(std::tuple(shares.quantity, shares.side, shares.short_sale, shares.closes),
              std::tuple(300, Side::sell, ShortSale::short_sale, false));
    EXPECT_EQ(std::tuple(call.quantity, call.side, call.closes), std::tuple(3, Side::buy, true));
    for (std::size_t leg = 0; leg < 2; ++leg) {
        EXPECT_EQ(backend->checked[leg].price, price_near(-0.4));
        EXPECT_EQ(backend->checked[leg].handling,
                  as_leg({.time_in_force = TimeInForce::good_till_cancelled}, leg, 2));
    }
}

TEST_F(FixSpreads, ASaleTurnsTheLegsAndThePriceButNotItsReports) {
    send_spread("54=2|38=10|40=2|44=1.92|");
    EXPECT_EQ(backend->checked.at(0).side, Side::sell);
    EXPECT_EQ(backend->checked.at(1).side, Side::buy);
    EXPECT_EQ(backend->checked.at(1).price, price_near(-1.92));
    backend->acknowledge();
    replies();
    fill(2, 10, 4), fill(4, 10, 2);
    EXPECT_THAT(replies({442, 54, 31}), ElementsAre("8 2 2 4", "8 2 1 2", "8 3 2 2"));
}

TEST_F(FixSpreads, LegsAreReportedAndThenTheWholeSpreadsThatTheyMake) {
    open_spread();
    fill(2, 4, 3.92), fill(4, 1, 2), fill(4, 3, 2);
    EXPECT_THAT(trades(),
                ElementsAre("8 F 1 2 C1 4 3.92 4", "8 F 1 2 C2 1 2 1", "8 F 1 3 XYZ 1 1.92 1",
                            "8 F 1 2 C2 3 2 4", "8 F 1 3 XYZ 3 1.92 4"));
    fill(2, 6, 3.5), fill(4, 6, 2);
    EXPECT_EQ(trades().back(), "8 F 2 3 XYZ 6 1.5 10");
}

TEST_F(FixSpreads, BustsAndCorrectionsOfLegsReachTheWhole) {
    open_spread();
    fill(2, 4, 3.92), fill(4, 4, 2);
    replies();
    const std::string whole = last[17];
    backend->report({backend->token(2), price_near(3.92), 4, ReportKind::busted});
    EXPECT_THAT(replies({150, 442, 14}), ElementsAre("8 H 2 0", "8 H 3 0"));
    EXPECT_EQ(last[19], whole);
    backend->report({backend->token(4), price_near(2), 4, ReportKind::busted});
    fill(2, 3, 3.92), fill(4, 3, 2);
    EXPECT_EQ(replies({150, 442, 32, 14, 151}).back(), "8 F 3 3 3 3");
    Report replaced{backend->token(4), price_near(2), 3, ReportKind::busted};
    replaced.continues = 1;
    backend->report(replaced);
    backend->report({backend->token(4), price_near(2.5), 3, ReportKind::corrected});
    EXPECT_THAT(replies({150, 442, 31, 14}),
                ElementsAre("8 G 2 2.5 3", "8 H 3 1.92 0", "8 F 3 1.42 3"));
}

TEST_F(FixSpreads, BustedSpreadsAreNotOpenAgain) {
    open_spread();
    fill(2, 10, 3.92), fill(4, 10, 2);
    replies();
    backend->report({backend->token(2), price_near(3.92), 10, ReportKind::busted});
    EXPECT_THAT(replies({150, 442, 39, 14, 151}), ElementsAre("8 H 2 4 0 0", "8 H 3 4 0 0"));
}

TEST_F(FixSpreads, ACancelIsAnsweredOnceForTheWhole) {
    open_spread();
    send('F', "11=c|41=s0|55=XYZ|54=1|");
    run();
    EXPECT_EQ(backend->cancelled.size(), 1U);
    backend->report(2, ReportKind::cancelled, 10);
    backend->report(4, ReportKind::cancelled, 10);
    EXPECT_EQ(replies({11, 41, 150, 442}).back(), "8 c s0 4 3");
    send('H', "11=s0|");
    EXPECT_THAT(replies({150, 39, 442}), ElementsAre("8 I 4 3"));
}

TEST_F(FixSpreads, AMassCancelCountsItOnce) {
    open_spread();
    send('q', "11=m|530=7|");
    EXPECT_THAT(replies({533}), testing::Contains("r 1"));
}

TEST_F(FixSpreads, ABlockIsOneRejection) {
    send_spread("54=1|38=2000|40=2|44=1.92|");
    EXPECT_THAT(replies({11, 150, 38, 58}), ElementsAre("8 s0 8 2000 block: no_headroom"));
}

TEST_F(FixSpreads, ARepeatIsNotCheckedAgain) {
    open_spread();
    spreads = 0;
    send_spread();
    EXPECT_EQ(replies().size(), 1U);
    EXPECT_EQ(backend->checked.size(), 2U);
}

TEST_F(FixSpreads, ItIsNotReplaced) {
    open_spread();
    send_long("AC", fmt::format("11=r|41=s0|54=1|38=5|40=2|44=1|{}", vertical));
    EXPECT_THAT(replies({58}), ElementsAre(HasSubstr("can't be replaced")));
    EXPECT_EQ(last[35], "9");
    EXPECT_EQ(backend->checked.size(), 2U);
}

TEST_F(FixSpreads, ARejectionNamesWhatIsWrong) {
    const std::string_view sound = "54=1|38=10|40=2|44=1|";
    const std::vector<std::array<std::string_view, 3>> cases{
        {"54=1|38=10|40=1|", vertical, "OrdType(40)"},
        {"54=5|38=10|40=2|44=1|", vertical, "Side(54)"},
        {"54=1|38=0|40=2|44=1|", vertical, "OrderQty(38)"},
        {"54=1|38=10|40=2|44=1|111=2|", vertical, "iceberg"},
        {"54=1|38=10|40=2|44=1|389=2|", vertical, "389"},
        {sound, "555=1|600=C1|624=1|", "NoLegs(555)"},
        {sound, "555=2|600=C1|624=1|600=C2|", "LegSide(624)"},
        {sound, "555=2|600=C1|624=1|623=0.5|600=C2|624=2|", "LegRatioQty(623)"},
        {sound, "555=2|600=C1|624=1|623=2|600=C2|624=2|623=4|", "common factor"},
        {sound, "555=2|600=C1|624=1|600=C1|624=2|", "two legs are in C1"},
        {sound, "555=2|600=C1|624=1|600=NONE|624=2|", "unknown_instrument; leg 2"},
        {sound, "555=2|600=C1|624=1|600=ES|624=2|", "one multiplier"},
        {sound, "555=2|600=C1|624=1|600=FAR|624=2|", "different exchanges"}};
    for (const auto& [terms, legs, cause] : cases) {
        send_spread(terms, legs);
        EXPECT_THAT(replies({150, 58}),
                    ElementsAre(AllOf(testing::StartsWith("8 8 "), HasSubstr(cause))));
    }
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(FixSpreads, WhatItDidWhileItsGatewayWasDownIsToldLegsFirst) {
    open_spread();
    const std::vector<Order> legs = backend->checked;
    const std::array tokens{backend->token(2), backend->token(4)};
    crash();
    start(102);
    for (std::size_t leg = 0; leg < 2; ++leg) {
        backend->records[legs[leg].id] = {.fate = Fate::approved,
                                          .reclaimed = true,
                                          .answer = {.verdict = Verdict::approve,
                                                     .reason = Reason::none,
                                                     .token = tokens.at(leg)},
                                          .filled = 4,
                                          .average_price = price_near(leg == 0 ? 3.92 : 2)};
    }
    backend->instruments = {{"XYZ", "stock"}, {"C1", "call"}, {"C2", "call"}};
    log_on();
    std::vector<std::string> told;
    for (int second = 0; second < 5; ++second) {
        pass(1s);
        std::ranges::copy_if(replies({150, 442, 14}), std::back_inserter(told),
                             [](const std::string& line) { return line.starts_with("8 "); });
    }
    EXPECT_THAT(told, ElementsAre("8 F 2 4", "8 F 2 4", "8 F 3 4", "8 4 3 4"));
}

}  // namespace
}  // namespace headroom::frontend
