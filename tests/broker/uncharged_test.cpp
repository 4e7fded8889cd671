// The venue has no more of an order than is charged, or its account is stopped.
#include "broker/matrices_fixture.h"

namespace headroom::broker {
namespace {

using Uncharged = Matrices;

TEST_F(Uncharged, ATradeThatIsBustedAndBookedAnewCancelsWhatStillRests) {
    says("17=a|150=F|39=1|32=6|31=100|14=6|151=4");
    says("19=a|150=H|39=0|14=0|151=4");
    says("150=F|39=1|32=6|31=99|14=6|151=4");
    EXPECT_THAT(new_requests(), Contains("cancel 1-1 1"));
    EXPECT_TRUE(is_stopped());
    says("150=4|39=4|14=6");
    EXPECT_FALSE(is_stopped());
    EXPECT_EQ(position(), 6);
}

TEST_F(Uncharged, SoDoesOneThatIsCorrectedDownAndUpAndTheCancelHasACause) {
    says("17=a|150=F|39=1|32=3|31=100|14=3|151=7");
    says("17=b|19=a|150=G|39=1|32=1|31=100|14=1|151=7");
    says("19=b|150=G|39=1|32=3|31=100|14=3|151=7");
    EXPECT_THAT(new_requests(), Contains("cancel 1-1 1"));
    says("150=4|39=4|14=3");
    EXPECT_EQ(reports_.back().cause(), CancelCause::exchange_control);
}

TEST_F(Uncharged, AnAmendThatOutlivesItsOrdersLastFillStopsTheAccountUntilItsAnswer) {
    ask(amend(2, 1, 1000));
    says("150=F|39=E|32=10|31=100|14=10|151=0");
    step(600ms);
    ASSERT_EQ(new_reports(), Lines{"fill 1 x10"});
    EXPECT_TRUE(is_stopped());
    says("35=9|11=@1-1|434=2|39=2");
    EXPECT_FALSE(is_stopped());
}

TEST_F(Uncharged, LotsThatAnOperatorHasBookedCountForTheDayAndEnlargeNoAmend) {
    says("150=F|39=1|32=4|31=100|54=2|14=4|151=6");
    expect_held("its side");
    const auto counted = std::ranges::find(drops_[0], DropKind::counted, &DropEvent::kind);
    ASSERT_NE(counted, drops_[0].end());
    EXPECT_EQ(counted->quantity, 4);
    EXPECT_EQ(counted->price, price_near(100));
    ask(amend(2, 1, 10));
    EXPECT_EQ(new_reports(), Lines{"amend_rejected 2 x10"});
}

TEST_F(Uncharged, TheEndOfAReplacedNameIsOnlyAskedAbout) {
    ask(amend(2, 1, 20));
    says("11=@1-1|41=@1|150=5|39=0|151=20");
    says("150=4|39=4");
    EXPECT_EQ(control().open_orders, 1);
    EXPECT_THAT(new_requests(), Contains("status 1-1"));
    says("11=@1-1|150=I|39=4");
    EXPECT_EQ(control().open_orders, 0);
}

}  // namespace
}  // namespace headroom::broker
