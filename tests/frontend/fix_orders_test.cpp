// Orders that aren't plain, instruments by their terms, mass cancels and lost connections.
#include <gmock/gmock.h>

#include "frontend/fix_rig.h"

namespace headroom::frontend {
namespace {

using namespace std::chrono;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using enum TimeInForce;

const std::string buy = "1=A0|55=XYZ|54=1|38=10|";
const std::string limit = buy + "40=2|44=9|";

class FixOrders : public testing::Test, public FixRig {
protected:
    FixOrders() {
        log_on();
        replies();
        list();
    }
    void list() {
        backend->instruments = {{"XYZ", "stock"},   {"C1", "call"},  {"C2", "call"},
                                {"P1", "put"},      {"ES", "stock"}, {"ESH7", "future"},
                                {"CLZ27", "future"}};
        backend->options[{InstrumentId{0}, Price{100'500'000}}] = {
            {"C1", true, 2027y / 3 / 19, 2027y / 3},
            {"C2", true, 2027y / 3 / 26, 2027y / 3},
            {"P1", false, 2027y / 3 / 19, 2027y / 3}};
    }
    // The order that was checked, or else what the client was told.
    std::string traded(const std::string& instrument) {
        const std::size_t before = backend->checked.size();
        send('D', fmt::format("11=n{}|1=A0|54=1|38=1|40=1|{}", sequence, instrument));
        std::string text = replies({58}).at(0);
        if (backend->checked.size() == before) return text;
        return backend->instruments.at(raw(backend->checked.back().instrument)).first;
    }
    void open_order(const std::string& name, const std::string& fields = limit) {
        send('D', "11=" + name + "|" + fields);
        backend->acknowledge();
        EXPECT_THAT(replies({150}), ElementsAre("8 A", "8 0"));
    }
    std::vector<std::uint64_t> cancelled() {
        run();
        std::vector<std::uint64_t> serials;
        for (const Token& each : std::exchange(backend->cancelled, {}))
            serials.push_back(each.serial);
        return serials;
    }
};

TEST_F(FixOrders, EachKindReachesTheCheck) {
    const Price nine{9'000'000};
    const std::vector<std::tuple<std::string, Price, Handling>> kinds{
        {"40=2|44=9|59=0|99=0|", nine, {}},
        {"40=2|44=9|59=1|", nine, {.time_in_force = good_till_cancelled}},
        {"40=2|44=9|59=3|", nine, {.time_in_force = immediate_or_cancel}},
        {"40=1|59=4|", market_price, {.time_in_force = fill_or_kill}},
        {"40=1|59=7|", market_price, {.time_in_force = at_the_close}},
        {"40=3|99=8.5|", market_price, {.stop_price = Price{8'500'000}}},
        {"40=4|44=9|99=0|", nine, {.stop_price = Price{}}},
        {"40=2|44=9|111=3|18=6|", nine, {.display_quantity = 3, .post_only = true}},
        {"40=2|44=9|18=6 Q|", nine, {.post_only = true, .cancel_on_disconnect = true}},
        {"40=2|44=9|18=o|", nine, {.cancel_on_disconnect = true}}};
    for (const auto& [fields, price, handling] : kinds) {
        open_order(fields.substr(0, 2) + std::to_string(sequence), buy + fields);
        EXPECT_EQ(backend->checked.back().price, price) << fields;
        EXPECT_EQ(backend->checked.back().handling, handling) << fields;
    }
}

TEST_F(FixOrders, AKindThatIsIncompleteOrUnsupportedNamesItsField) {
    for (const auto& [fields, cause] : std::vector<std::pair<std::string, std::string>>{
             {"40=3|", "needs a StopPx(99)"},
             {"40=3|99=8|44=9|", "a stop order can't have a Price(44)"},
             {"40=4|99=8|", "needs a Price(44)"},
             {"40=4|44=9|99=8.0000001|", "StopPx(99) has more than 6 decimals"},
             {"40=2|44=9|99=8|", "StopPx(99) needs OrdType(40) 3 or 4"},
             {"40=P|", "OrdType(40)"},
             {"40=1|59=6|", "TimeInForce(59)"},
             {"40=2|44=9|18=6 H|", "ExecInst(18)"},
             {"40=2|44=9|111=-1|", "MaxFloor(111) must"},
             {"40=2|44=9|111=4294967297|", "MaxFloor(111) must"},
             {"40=1|18=6|", "need a limit order"}}) {
        send('D', fmt::format("11=n{}|{}{}", sequence, buy, fields));
        EXPECT_THAT(replies({150, 58}), ElementsAre(HasSubstr(cause)));
        EXPECT_EQ(last[150], "8");
    }
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(FixOrders, EachThatIsTurnedAwayBeforeTheCheckIsRecorded) {
    open_order("a", buy + "40=1|");
    send('D', "11=b|1=NOBODY|55=XYZ|54=2|38=7|40=1|");
    send('D', "11=c|" + buy + "40=P|");
    send('D', "11=a|" + buy + "40=1|");
    send('G', "11=d|41=none|" + buy + "40=1|");
    send('F', "11=e|41=none|" + buy);
    std::ignore = replies({11});
    std::vector<std::string> recorded;
    for (const auto& [order, reason, labels] : backend->denials) {
        EXPECT_NE(labels.client, "");
        recorded.push_back(fmt::format("{} {}", labels.cl_ord_id, name_of(reason)));
    }
    ASSERT_THAT(recorded, ElementsAre("b unknown_account", "c invalid_order", "a duplicate_order",
                                      "d invalid_order"));
    EXPECT_EQ(backend->denials[0].order.quantity, 7);
    EXPECT_EQ(backend->denials[0].labels.text, "for NOBODY in XYZ");
}

TEST_F(FixOrders, AReplacementMovesAStopButNeverDropsItAndTheStoreKeepsIt) {
    open_order("a", buy + "40=3|99=8|59=1|");
    send('G', "11=b|41=a|" + buy + "40=1|59=1|");
    send('G', "11=c|41=a|" + buy + "40=3|99=7|");
    EXPECT_THAT(replies({11}), ElementsAre("9 b", "9 c"));
    send('G', "11=d|41=a|" + buy + "40=3|99=7|59=1|");
    backend->report(2, ReportKind::amend_rejected);
    backend->acknowledge();
    EXPECT_THAT(replies({150, 99}), ElementsAre("8 E 8", "9"));
    send('G', "11=e|41=a|" + buy + "40=3|99=6|59=1|");
    backend->report(3, ReportKind::amended);
    backend->acknowledge();
    EXPECT_THAT(replies({150, 99}), ElementsAre("8 E 8", "8 5 6"));
    start(102);
    log_on();
    send('H', "11=a|");
    EXPECT_THAT(replies({40, 59, 99}), ElementsAre("A", "8 3 1 6"));
}

TEST_F(FixOrders, AReplacementThatCrossesABustEndsItsOrder) {
    open_order("a", buy + "40=1|");
    send('G', "11=b|41=a|1=A0|55=XYZ|54=1|38=6|40=1|");
    backend->acknowledge();
    backend->report(1, ReportKind::fill, 7);
    backend->report(1, ReportKind::busted, 7);
    backend->report(2, ReportKind::amended, 6);
    EXPECT_EQ(replies({150, 39, 38, 14, 151}).back(), "8 5 4 6 0 0");
}

TEST_F(FixOrders, AReplacementThatFollowsTheLastFillIsToldAndThenItsEnd) {
    open_order("a", buy + "40=1|");
    send('G', "11=b|41=a|1=A0|55=XYZ|54=1|38=25|40=1|");
    backend->acknowledge();
    backend->report(1, ReportKind::fill, 10);
    std::ignore = replies({11});
    backend->report(2, ReportKind::amended, 25);
    backend->report(2, ReportKind::cancelled, 15);
    EXPECT_THAT(replies({11, 150, 39, 151}), ElementsAre("8 b 5 1 15", "8 b 4 4 0"));
}

TEST_F(FixOrders, AnOptionIsFoundByItsTerms) {
    EXPECT_EQ(traded("55=XYZ|167=OPT|201=1|202=100.5|541=20270326|"), "C2");
    EXPECT_EQ(last[55] + " " + last[202] + " " + last[541], "XYZ 100.5 20270326");
    EXPECT_EQ(traded("55=XYZ|461=OCXXXX|202=100.50|200=20270319|"), "C1");
    EXPECT_EQ(traded("55=XYZ|201=0|202=100.5|200=202703|"), "P1");
    EXPECT_EQ(traded("55=P1|167=OPT|201=0|"), "P1");
}

TEST_F(FixOrders, AnOptionsMonthIsNotThatOfItsLastDay) {
    auto& options = backend->options.at({InstrumentId{0}, Price{100'500'000}});
    options = {{"C1", true, 2027y / 4 / 23}, {"C2", true, 2027y / 5 / 21}};
    const std::string call = "55=XYZ|201=1|202=100.5|";
    EXPECT_THAT(traded(call + "200=202705|"), HasSubstr("no listed contract_month"));
    EXPECT_EQ(traded(call + "541=20270423|"), "C1");
    options[0].month = 2027y / 5;
    options[1].month = 2027y / 6;
    EXPECT_EQ(traded(call + "200=202705|"), "C1");
    EXPECT_EQ(traded(call + "200=202706|541=20270521|"), "C2");
    EXPECT_THAT(traded(call + "200=202705|541=20270521|"), HasSubstr("disagree"));
}

TEST_F(FixOrders, AFutureIsFoundByItsRootAndMonth) {
    EXPECT_EQ(traded("55=ES|167=FUT|200=202703|"), "ESH7");
    EXPECT_EQ(traded("55=CL|461=FXXXXX|200=202712|"), "CLZ27");
    EXPECT_EQ(traded("55=CLZ27|200=202712|"), "CLZ27");
}

TEST_F(FixOrders, NothingTradesOnANearMatch) {
    for (const auto& [fields, cause] : std::vector<std::pair<std::string, std::string>>{
             {"55=XYZ|201=1|202=100.5|200=202703|", "C1 and C2 both"},
             {"55=XYZ|201=1|202=100|200=202703|", "no option with"},
             {"55=XYZ|201=0|202=100.5|541=20270326|", "no option with"},
             {"55=XYZ|201=0|202=100.5|200=202803|", "no option with"},
             {"55=XYZ|201=0|202=100.5|", "an option needs"},
             {"55=XYZ|167=OPT|200=202703|", "an option needs"},
             {"55=XYZ|201=0|", "it names a put, but XYZ is a stock"},
             {"55=C1|461=OPXXXX|", "it names a put, but C1 is a call"},
             {"55=XYZ|461=OCXXXX|201=0|202=100.5|200=202703|", "disagrees"},
             {"55=XYZ|201=0|202=100.5|200=202704|541=20270319|", "disagree"},
             {"55=XYZ|201=0|202=100.5|200=202703w3|", "YYYYMM"},
             {"55=XYZ|167=CS|200=202703|", "doesn't go with"},
             {"55=ES|167=FUT|", "ES is a stock"},
             {"55=ES|167=FUT|200=202706|", "no future is listed as ESM27"},
             {"55=ES|167=FUT|200=203703|", "no future"},
             {"55=ESH7|200=202712|", "no future"},
             {"55=ES|167=FUT|541=20270319|", "by its month"}}) {
        EXPECT_THAT(traded(fields), HasSubstr(cause));
    }
    backend->options.at({InstrumentId{0}, Price{100'500'000}})[2].last_day.reset();
    EXPECT_THAT(traded("55=XYZ|201=0|202=100.5|200=202703|"), HasSubstr("business date"));
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(FixOrders, AChangeOfAnOptionOrderStaysWithThatOption) {
    open_order("a", limit + "167=OPT|201=0|202=100.5|200=202703|");
    send('F', "11=b|41=a|55=XYZ|201=1|541=20270319|");
    EXPECT_THAT(replies({58}), ElementsAre("9 it names C1, but the order is for P1"));
    send('G', "11=c|41=a|" + limit);
    EXPECT_EQ(backend->checked.at(1).instrument, InstrumentId{3});
    backend->options.clear();
    send('F', "11=d|41=a|55=XYZ|167=OPT|202=100.5|");
    EXPECT_THAT(replies({150}), ElementsAre("8 E", "8 6"));
}

TEST_F(FixOrders, AMassCancelTakesWhatItNamesOnce) {
    open_order("stock");
    open_order("option", limit + "201=0|202=100.5|200=202703|");
    open_order("sale", "1=A1|55=XYZ|54=5|38=1|40=1|");
    send('q', "11=m1|530=1|55=XYZ|54=1|");
    EXPECT_THAT(replies({11, 531, 533}), ElementsAre("r m1 1 1"));
    EXPECT_THAT(cancelled(), ElementsAre(1));
    backend->report(1, ReportKind::cancelled);
    EXPECT_THAT(replies({150, 11, 41}), ElementsAre("8 4 m1 stock"));
    send('q', "11=m2|530=7|1=A1|");
    EXPECT_THAT(cancelled(), ElementsAre(3));
    send('q', "97=Y|11=m2|530=7|");
    send('q', "11=m3|530=3|");
    send('q', "11=m4|530=7|55=XYZ|");
    send('q', "11=m5|530=1|55=NOPE|");
    send('q', "11=m6|530=7|336=X|");
    EXPECT_THAT(replies({531, 532}), ElementsAre("r 7", "r 0", "r 0 0", "r 0", "r 0", "r 0"));
    EXPECT_THAT(cancelled(), IsEmpty());
}

TEST_F(FixOrders, AMassCancelReachesOrdersThatWaitAndThoseOfAnEarlierLife) {
    open_order("old");
    start(102);
    log_on();
    send('D', "11=waits|20002=1000|" + limit);
    send('q', "11=m|530=7|");
    send('D', "11=later|" + limit);
    run();
    EXPECT_EQ(backend->cancelled.at(0).incarnation, Incarnation{101});
    EXPECT_THAT(cancelled(), ElementsAre(1));
    backend->answer_waiting();
    run();
    EXPECT_THAT(cancelled(), ElementsAre(2));
}

TEST_F(FixOrders, ALostConnectionCancelsOnlyTheOrdersThatAskForIt) {
    open_order("stays");
    open_order("goes", limit + "18=Q|");
    send('D', "11=waits|20002=1000|18=Q|" + limit);
    EXPECT_THAT(cancelled(), IsEmpty());
    session.reset();
    backend->answer_waiting();
    run();
    EXPECT_THAT(cancelled(), ElementsAre(2, 3));
}

}  // namespace
}  // namespace headroom::frontend
