// A spread is one order at its venue, and its legs' trades reach the ledger together.
#include "broker/matrices_fixture.h"
#include "fix_venue/requests.h"
#include "protocol/spread.h"

namespace headroom::broker {
namespace {

using testing::IsEmpty;

// Legs 2 and 4 buy 10 S at 100 and sell 20 T at 51. The venue has them as X, under the name of
// ticket 3.
class VenueSpreads : public Matrices {
protected:
    VenueSpreads() {
        says("150=4|39=4");
        list({"T", "all", {.scan_range = 0.1, .opening_price = price_near(50)}});
        new_reports();
        new_drops();
    }
    void place_leg(std::size_t index) {
        OrderRequest leg = order(2 + 2 * index, index == 0 ? 10 : 20);
        if (index == 1) {
            leg.instrument = listed_.find_instrument("T").value();
            leg.side = Side::sell;
            leg.price = price_near(51);
        }
        place(leg, as_leg({}, index, 2));
    }
    void place_spread() {
        place_leg(0), place_leg(1);
        whole("150=0|39=0|151=10|44=-2");
        new_requests();
    }
    void whole(const std::string& fields) { says(fields + "|11=@3|37=X|167=MLEG|442=3"); }
    void bought(int lots, const std::string& more = "") {
        says(fmt::format("{}11=@3|37=X|442=2|150=F|39=1|32={}|31=100", more, lots));
    }
    void sold(int lots, const std::string& more = "") {
        says(fmt::format("{}11=@3|37=X|442=2|150=F|39=1|32={}|31=51|55=T|54=2", more, lots));
    }
    // Each fill's serial, and a plus if it awaits what follows.
    std::string fills() {
        std::string text;
        for (const DropEvent& each : drops_[0]) {
            if (each.kind == DropKind::fill)
                text += fmt::format("{}x{}{}", each.token.serial, each.quantity,
                                    each.awaits_next ? "+" : " ");
        }
        return text;
    }

    void send(adapter::Request request, std::uint32_t expires) override {
        last = request;
        Matrices::send(std::move(request), expires);
    }
    [[nodiscard]] bool takes_spreads() const override { return has_legs; }

    adapter::Request last;
    bool has_legs = true;
};

TEST_F(VenueSpreads, ItLeavesAsOneOrderOnceItsLastLegHasCome) {
    place_leg(0);
    EXPECT_THAT(new_requests(), IsEmpty());
    place_leg(1);
    EXPECT_THAT(new_requests(), ElementsAre("order 3"));
    fix::Body body;
    fix_venue::put_request(body, last, price_near(0.01), "now");
    std::string text(body.text());
    std::ranges::replace(text, '\001', '|');
    EXPECT_EQ(fix_venue::type_of(last), "AB");
    EXPECT_THAT(
        text, AllOf(HasSubstr("|38=10|"), HasSubstr("|44=-2|"), HasSubstr("|54=1|"),
                    testing::EndsWith("|555=2|600=S|623=1|624=1|654=1|600=T|623=2|624=2|654=2|")));
}

TEST_F(VenueSpreads, ALinkThatKnowsNoLegsGetsNone) {
    has_legs = false;
    place_leg(0), place_leg(1);
    EXPECT_THAT(new_requests(), IsEmpty());
    EXPECT_THAT(new_reports(), ElementsAre("rejected 2 x10", "rejected 4 x20"));
}

TEST_F(VenueSpreads, ALegThatIsCancelledOrLeftAloneNeverLeaves) {
    place_leg(0);
    ask(cancel(2));
    place_leg(1);
    EXPECT_THAT(new_reports(), ElementsAre("cancelled 2 x10", "cancelled 4 x20"));
    place(order(6, 1), as_leg({}, 0, 2));
    step(3s);
    EXPECT_THAT(new_reports(), ElementsAre("rejected 6 x1"));
    EXPECT_THAT(new_requests(), IsEmpty());
    EXPECT_TRUE(is_at_rest());
}

TEST_F(VenueSpreads, EachFormOfRejectionEndsAllLegs) {
    place_leg(0), place_leg(1);
    says("35=j|372=AB|379=@3|380=3");
    EXPECT_THAT(new_reports(), ElementsAre("rejected 2 x10", "rejected 4 x20"));
    EXPECT_TRUE(is_at_rest());
}

TEST_F(VenueSpreads, LegsWaitForEachOtherInAnyOrderAndPartsAndCopies) {
    place_spread();
    whole("150=F|39=1|32=4|31=-2|14=4|151=6");
    sold(3, "17=a|"), sold(3, "17=a|"), bought(4, "17=b|");
    EXPECT_EQ(fills(), "");
    sold(5, "17=c|");
    EXPECT_EQ(fills(), "2x4+4x3+4x5 ");
    is_copy_ = true;
    bought(4, "17=b|11=|"), sold(5, "17=c|11=|");
    step(2s);
    EXPECT_EQ(fills(), "2x4+4x3+4x5 ");
    EXPECT_EQ(std::ranges::count(drops_[0], DropKind::doubted, &DropEvent::kind), 0);
}

TEST_F(VenueSpreads, LegsThatShareAnExecIdBothCount) {
    place_spread();
    bought(10, "17=a|"), sold(20, "17=a|");
    whole("17=a|150=F|39=2|32=10|31=-2|14=10|38=10");
    EXPECT_EQ(fills(), "2x10+4x20 ");
    EXPECT_TRUE(is_at_rest());
    EXPECT_FALSE(is_stopped());
}

TEST_F(VenueSpreads, ALegThatStaysAloneIsBookedWithAStopUntilTheOtherComes) {
    place_spread();
    bought(4);
    step(600ms);
    EXPECT_EQ(fills(), "2x4+");
    EXPECT_TRUE(is_stopped());
    whole("150=I|39=0|14=0|151=10");
    step(2s);
    EXPECT_TRUE(is_stopped());
    sold(8);
    EXPECT_EQ(position(2), -8);
    EXPECT_FALSE(is_stopped());
}

TEST_F(VenueSpreads, ASummaryWhoseLegsNeverComeStopsItsAccount) {
    place_spread();
    whole("150=F|39=2|32=10|31=-2|14=10|38=10");
    step(1100ms);
    EXPECT_TRUE(is_stopped());
    EXPECT_THAT(new_reports(), IsEmpty());
    EXPECT_EQ(fills(), "");
}

TEST_F(VenueSpreads, ATradeInNoneOfItsLegsIsHeld) {
    place_spread();
    bought(4, "55=OTHER|");
    expect_held("none of its legs");
    EXPECT_EQ(fills(), "");
}

TEST_F(VenueSpreads, ATradeThatIsNotMarkedAsALegIsHeld) {
    place_spread();
    sold(8, "442=|");
    expect_held("442=2");
    EXPECT_EQ(fills(), "");
}

TEST_F(VenueSpreads, ACancelOfAnyLegGoesOnceAndItsEndWaitsForTheFills) {
    place_spread();
    ask(cancel(2));
    EXPECT_THAT(new_requests(), ElementsAre("cancel 3-1 3"));
    says("11=@3-1|41=@3|37=X|167=MLEG|150=4|39=4|14=1");
    EXPECT_THAT(new_reports(), IsEmpty());
    bought(1), sold(2);
    EXPECT_THAT(new_reports(),
                ElementsAre("fill 2 x1", "cancelled 2 x9", "fill 4 x2", "cancelled 4 x18"));
    EXPECT_TRUE(is_at_rest());
}

TEST_F(VenueSpreads, AWorseNetPriceAtTheVenueCancelsIt) {
    place_spread();
    whole("150=D|39=0|151=10|44=-1");
    EXPECT_THAT(new_requests(), Contains(HasSubstr("cancel")));
    EXPECT_TRUE(is_stopped());
}

TEST_F(VenueSpreads, ABustOfOneLegStopsItsAccountUntilTheOthersIsKnown) {
    place_spread();
    bought(4, "17=a|"), sold(8, "17=b|");
    bought(4, "150=H|19=a|");
    EXPECT_TRUE(is_stopped());
    sold(8, "150=H|19=b|");
    EXPECT_EQ(position(0), 0);
    EXPECT_EQ(position(2), 0);
    EXPECT_FALSE(is_stopped());
}

}  // namespace
}  // namespace headroom::broker
