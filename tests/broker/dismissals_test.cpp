// An order and its client follow the reports that an operator dismisses, as they do booked ones.
#include "broker/matrices_fixture.h"

namespace headroom::broker {
namespace {

class Dismissal : public Matrices, public testing::WithParamInterface<const char*> {
protected:
    void fill() { says(std::string(GetParam()) + "|17=a|150=F|39=1|32=8|31=100|14=8|151=2"); }
    void bust() { says("19=a|150=H|39=0|32=8|14=0|151=10"); }
    void dismiss() { command(VenueAction::dismiss_account, "A"); }
    void expect_put_back() {
        EXPECT_EQ(new_reports(), (Lines{"fill 1 x8", "busted 1 x8"}));
        EXPECT_THAT(new_requests(), Contains("cancel 1-1 1"));
        EXPECT_TRUE(is_stopped());
        says("150=4|39=4|14=0");
        EXPECT_FALSE(is_stopped());
        EXPECT_EQ(position(), 0);
    }
};
INSTANTIATE_TEST_SUITE_P(OfAFill, Dismissal, testing::Values("31=10000", "31=", "15=EUR"));

TEST_P(Dismissal, WithItsBustLeavesNoLotOpenAndUncharged) {
    fill(), bust(), dismiss();
    expect_put_back();
}

TEST_P(Dismissal, BeforeItsBustComesLeavesNone) {
    fill(), dismiss(), bust(), dismiss();
    expect_put_back();
}

TEST_P(Dismissal, AfterThatOfItsBustLeavesNone) {
    fill(), bust(), command(VenueAction::dismiss, "2"), dismiss();
    expect_put_back();
}

using DismissedCorrection = Matrices;

TEST_F(DismissedCorrection, ReachesTheClientWhateverItChanges) {
    rest_overnight();
    says("11=@2|17=a|150=F|39=1|32=5|31=99|14=5|151=5");
    load();
    new_reports();
    says("11=@2|17=b|19=a|150=G|39=1|32=8|31=99|14=8|151=2");
    expect_held("loaded");
    EXPECT_EQ(new_reports(), (Lines{"busted 2 x5", "fill 2 x3", "corrected 2 x5"}));
    says("11=@2|17=c|19=b|150=G|39=1|32=8|31=98|14=8|151=2");
    expect_held("dismissed");
    EXPECT_EQ(new_reports(), (Lines{"busted 2 x8", "corrected 2 x8"}));
    says("11=@2|19=a|150=H|39=0|32=8|14=0|151=2");
    expect_held("dismissed");
    EXPECT_EQ(new_reports(), Lines{"busted 2 x8"});
    EXPECT_EQ(position(), 5);
}

using CorrectedShortSale = Matrices;

TEST_F(CorrectedShortSale, KeepsItsMark) {
    OrderRequest sale = order(2, 10);
    sale.side = Side::sell;
    sale.short_sale = ShortSale::short_sale;
    ask(sale);
    says("11=@2|37=W|54=5|17=a|150=F|39=2|32=10|31=101|14=10");
    says("11=@2|37=W|54=5|19=a|150=G|39=2|32=10|31=102|14=10");
    const auto last =
        std::ranges::find(drops_[0].rbegin(), drops_[0].rend(), DropKind::fill, &DropEvent::kind);
    EXPECT_EQ(last->role(), FillRole::rebooking);
    EXPECT_EQ(last->short_sale, ShortSale::short_sale);
}

}  // namespace
}  // namespace headroom::broker
