// A trade is booked in the books' own units and contract, or held.
#include "broker/matrices_fixture.h"
#include "broker/securities.h"
#include "fix_venue/requests.h"

namespace headroom::broker {
namespace {

using namespace std::chrono_literals;
using testing::IsEmpty;

// CORN is listed in cents, at 450. Order 2 bids for 10 of it, and the venue has taken it as X.
class Units : public Matrices {
protected:
    Units() {
        open_day("2027-03-19");
        corn_ = add("CORN", corn_terms);
        OrderRequest bid = order(2, 10);
        bid.instrument = corn_;
        bid.price = price_near(450);
        ask(bid);
        says("11=@2|37=X|55=CORN|150=0|39=0|151=10");
    }

    InstrumentId add(const char* symbol, const Contract& terms) {
        list({symbol, "all", terms});
        return listed_.find_instrument(symbol).value();
    }
    InstrumentId add_call(const char* symbol, InstrumentId underlying, double days,
                          std::optional<std::chrono::year_month> month = {}) {
        Contract call{.underlying = underlying,
                      .kind = InstrumentKind::call,
                      .multiplier = 50,
                      .scan_range = 0.12,
                      .strike = 450,
                      .expiry_days = days,
                      .volatility = 0.2};
        EXPECT_TRUE(!month || set_named_month(call, *month));
        return add(symbol, call);
    }
    void fills(const std::string& fields) {
        says(fields + "|11=@2|37=X|55=CORN|167=FUT|150=F|39=1|32=2|31=450|14=2|151=8");
    }
    void trades(const std::string& fields) { outside(fields + "|55=CORN|32=2|31=450"); }
    Quantity corn() { return position(raw(corn_)); }

    static constexpr Contract corn_terms{.kind = InstrumentKind::future,
                                         .multiplier = 50,
                                         .scan_range = 0.12,
                                         .opening_price = {450'000'000}};
    InstrumentId corn_{};
};

const std::vector<std::pair<const char*, const char*>> other_units{
    {"31=4.5", "another unit"},   {"31=45000", "another unit"}, {"31=45", "another unit"},
    {"15=EUR", "\"EUR\""},        {"15=USd", "\"USd\""},        {"423=9", "PriceType"},
    {"228=0.01", "Factor"},       {"231=10", "lots are of 10"}, {"231=big", "Multiplier"},
    {"854=0", "lots are of 1 u"}, {"854=2", "QtyType"},         {"465=5", "QuantityType"}};

TEST_F(Units, AFinePriceIsBookedAndBustedExactlyIfItsContractHasSuchATick) {
    add("YEN", {.kind = InstrumentKind::future,
                .multiplier = 12'500'000,
                .scan_range = 0.04,
                .opening_price = {6667},
                .tick = tick_size_of(5e-7).value()});
    outside("17=a|55=YEN|32=100|31=0.0066675");
    outside("17=b|19=a|150=H|55=YEN|32=100|31=0.0066675");
    EXPECT_FALSE(is_stopped());
    const auto is_exact = [](const DropEvent& each) {
        return each.kind == DropKind::fill && each.price == price_of_billionths(6'667'500);
    };
    EXPECT_EQ(std::ranges::count_if(drops_[0], is_exact), 2);
}

TEST_F(Units, APriceIsRoundedOnlyIfThatCostsUnderHalfACent) {
    add("YEN", {.kind = InstrumentKind::future,
                .multiplier = 12'500'000,
                .scan_range = 0.04,
                .opening_price = {6667}});
    outside("17=a|55=YEN|32=100|31=0.0066675");
    expect_held("0.0066675, has more than 6 decimals, and rounding would cost 625.00");
    outside("17=b|55=YEN|32=1|31=0.00666700000000001");
    outside("17=c|19=b|150=G|55=YEN|32=1|31=0.0066665");
    expect_held("would cost 6.25");
    fills("31=449.12345678");
    trades("32=1000|31=449.00390625");
    EXPECT_FALSE(is_stopped());
    EXPECT_EQ(corn(), 1002);
}

TEST_F(Units, AMarketOrderWhoseCollarWasRoundedToZeroMayFillAtThat) {
    OrderRequest bid = order(3, 10);
    bid.instrument = add_call("FAR", corn_, 1);
    bid.price = price_near(0.004);
    bid.flags = OrderRequest::market;
    ask(bid);
    says("11=@3|37=Y|55=FAR|150=F|39=2|32=10|31=0|14=10|151=0");
    EXPECT_EQ(position(raw(bid.instrument)), 10);
    EXPECT_FALSE(is_stopped());
}

TEST_F(Units, AnOutsideTradeInOtherUnitsIsHeld) {
    is_copy_ = true;
    for (const auto& [fields, cause] : other_units) {
        SCOPED_TRACE(fields);
        trades(fields);
        EXPECT_EQ(corn(), 0);
        expect_held(cause);
    }
    trades("15=USD|423=2|228=1.0|231=50|854=1|31=300");
    EXPECT_EQ(corn(), 2);
    EXPECT_FALSE(is_stopped());
}

TEST_F(Units, SoIsAFillOfOurOwnOrderOnBothSessions) {
    int count = 0;
    for (const auto& [fields, cause] : other_units) {
        SCOPED_TRACE(fields);
        ++count;
        for (const bool is_copy : {false, true}) {
            is_copy_ = is_copy;
            fills(fmt::format("{}|17=e{}|14=0", fields, count));
        }
        EXPECT_EQ(corn(), 0);
        expect_held(cause);
    }
}

TEST_F(Units, ACopyThatStatesOtherUnitsIsNoMereRepeat) {
    fills("17=a");
    is_copy_ = true;
    for (const auto& [fields, cause] : {std::pair{"15=EUR", "EUR"}, {"231=10", "lots are of"}}) {
        fills(std::string("17=a|") + fields);
        expect_held(cause);
    }
    EXPECT_EQ(corn(), 2);
}

TEST_F(Units, ACorrectionIntoOtherUnitsIsHeld) {
    fills("17=a");
    fills("150=G|19=a|31=4.5");
    expect_held("another unit");
}

TEST_F(Units, AFillThatCountsUnitsForLotsIsHeld) {
    fills("39=2|32=500|14=500|151=0");
    EXPECT_EQ(corn(), 0);
    EXPECT_THAT(command(VenueAction::list).held, ElementsAre(HasSubstr("count units")));
}

TEST_F(Units, TheSizeIsStillComparedOnceTheInstrumentIsImported) {
    trades("55=WHEAT|231=10");
    const InstrumentId wheat = add("WHEAT", corn_terms);
    EXPECT_EQ(position(raw(wheat)), 0);
    expect_held("lots are of 10");
}

TEST_F(Units, AnOrdersOwnLimitVouchesForAPriceFarFromTheOpening) {
    OrderRequest bid = order(3, 2);
    bid.instrument = corn_;
    bid.price = price_near(20);
    ask(bid);
    fills("11=@3|37=Y|31=19|39=2|151=0");
    EXPECT_EQ(corn(), 2);
}

// The call is worth about 11.
TEST_F(Units, AnOptionMayMoveFarButNotToItsPremiumForALot) {
    const InstrumentId call = add_call("CALL", corn_, 35);
    for (const char* price : {"0.05", "11", "90"}) trades(std::string("55=CALL|31=") + price);
    EXPECT_EQ(position(raw(call)), 6);
    trades("55=CALL|31=550");
    expect_held("another unit");
}

TEST_F(Units, AnOptionGoesWithItsOwnMonthOrNone) {
    const auto month_sent = [&](InstrumentId id) {
        const auto sent = fix_venue::message_for({.security = security_of(listed_, id)}, {}, 0);
        return std::ranges::find(sent.fields, 200, &fix::Field::tag)->value;
    };
    const InstrumentId june = add("ZCM27", corn_terms);
    EXPECT_EQ(month_sent(add_call("MAY", june, 35, 2027y / 5)), "202705");
    EXPECT_EQ(month_sent(add_call("ENDS IN MAY", june, 63)), "");
    EXPECT_EQ(month_sent(add_call("ENDS IN JUNE", june, 84)), "202706");
    EXPECT_EQ(month_sent(add_call("ON A STOCK", InstrumentId{0}, 35)), "202704");
}

TEST_F(Units, ATradeThatNamesAnotherMonthIsHeld) {
    const InstrumentId june = add("ZCM27", corn_terms);
    const InstrumentId may = add_call("MAY", june, 35, 2027y / 5);
    const std::string call = "|55=ZCM27|167=OPT|201=1|202=450|31=11";
    trades("200=202704|541=20270423" + call);
    expect_held("names the month 2027-04");
    trades("200=20270423|541=20270521" + call);
    expect_held("not named in full");
    trades("200=202705|541=20270423|206=1" + call);
    expect_held("not named in full");
    trades("200=202705|541=20270423|206=0" + call);
    trades("200=202705|541=20270423|54=2" + call);
    trades("200=202705|541=20270423" + call);
    EXPECT_EQ(position(raw(may)), 2);

    OrderRequest bid = order(3, 2);
    bid.instrument = june;
    ask(bid);
    fills("11=@3|37=Y|55=ZC|200=202707|39=2|151=0");
    expect_held("names the month 2027-07");
}

TEST_F(Units, AListedTradeIsComparedAndNeverBooked) {
    is_copy_ = true;
    trades("17=a");
    trades("35=AE|17=a");
    EXPECT_THAT(command(VenueAction::list).held, IsEmpty());
    for (const char* other : {"32=3", "31=451", "55=S"}) {
        trades(std::string("17=b") + other);
        trades(std::string(other) + "|35=AE|17=b" + other);
        expect_held("name of an earlier trade");
    }
    trades("35=AE|17=c");
    expect_held("TradeCaptureReport");
    EXPECT_EQ(corn(), 8);
}

TEST_F(Units, AGapThatIsFoundWholeStopsNothingAnyMore) {
    for (const char* name : {"first", "second"}) {
        link(Reported{{.news = News::missed, .trade = name, .cause = name}});
    }
    for (int copy = 0; copy < 2; ++copy) link(Reported{{.news = News::found, .trade = "second"}});
    EXPECT_THAT(command(VenueAction::list).held, ElementsAre(HasSubstr("first")));
    link(Reported{{.news = News::found, .trade = "first"}});
    EXPECT_FALSE(is_stopped());
}

}  // namespace
}  // namespace headroom::broker
