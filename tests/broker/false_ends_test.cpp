// An order's charge is freed only when nothing that the venue has said leaves it open.
#include "broker/matrices_fixture.h"

namespace headroom::broker {
namespace {

class FalseEnds : public Matrices {
protected:
    void expect_charged() {
        EXPECT_EQ(control().open_orders, 1);
        EXPECT_FALSE(is_stopped());
    }
    void replace_as(const std::string& order_id) {
        ask(amend(2, 1, 20));
        says("11=@1-1|41=@1|150=5|39=0|151=20|37=" + order_id);
        new_reports();
        new_requests();
    }
};

class EndBeforeItsReplace : public FalseEnds, public testing::WithParamInterface<const char*> {};

TEST_P(EndBeforeItsReplace, FreesNothing) {
    ask(amend(2, 1, 20));
    says(GetParam());
    step(1500ms);
    expect_charged();
    says("11=@1-1|41=@1|37=V2|150=5|39=0|151=20");
    expect_charged();
    EXPECT_EQ(new_reports(), Lines{"amended 2 x20"});
}

TEST_P(EndBeforeItsReplace, CountsOnceTheAmendIsRefused) {
    ask(amend(2, 1, 20));
    says(GetParam());
    says("35=9|11=@1-1|41=@1|434=2|39=4");
    EXPECT_EQ(new_reports(), (Lines{"amend_rejected 2 x20", "cancelled 1 x10"}));
}

INSTANTIATE_TEST_SUITE_P(Wordings, EndBeforeItsReplace,
                         testing::Values("150=4|39=4|38=10", "150=C|39=C", "150=3|39=3",
                                         "150=I|39=4", "11=|150=4|39=4",
                                         "11=@1-1|41=@1|150=4|39=4|38=10",
                                         "11=@1-1|41=@1|150=4|39=4|38=20"));

class EndAfterItsReplace : public FalseEnds, public testing::WithParamInterface<const char*> {};

TEST_P(EndAfterItsReplace, IsOnlyAskedAbout) {
    replace_as("V2");
    says("150=I|39=0|151=10");  // The former OrderID doesn't come back into force.
    says(GetParam());
    step(1100ms);
    expect_charged();
    EXPECT_THAT(new_requests(), Contains("status 1-1"));
    says("11=@1-1|37=V2|150=I|39=4");
    EXPECT_EQ(new_reports(), Lines{"cancelled 2 x20"});
}

INSTANTIATE_TEST_SUITE_P(Wordings, EndAfterItsReplace,
                         testing::Values("11=@1-1|41=@1|150=4|39=4", "11=|150=4|39=4",
                                         "11=@1-1|150=3|39=3", "150=I|39=4",
                                         "37=V2|150=I|39=4|584=1", "11=@1-1|37=V2|150=8|39=8",
                                         "11=@1-1|41=@1|37=V2|150=4|39=4",
                                         "35=9|11=@1-1|434=2|39=0|102=2",
                                         "35=j|372=G|379=@1-1|380=0"));

TEST_F(FalseEnds, TheLastFillOfTheFormerTermsDoesNotEndTheirReplacement) {
    replace_as("V2");
    says("150=F|39=2|38=10|32=10|31=100|14=10|151=0");
    expect_charged();
}

TEST_F(FalseEnds, AReplacedWithTheStatusOfTheFormerTermsEndsNothing) {
    ask(amend(2, 1, 20));
    says("11=@1-1|41=@1|150=5|39=4|38=20|151=20");
    expect_charged();
    EXPECT_EQ(new_reports(), Lines{"amended 2 x20"});
}

TEST_F(FalseEnds, ACancelReachesAReplacementThatIsNotYetTold) {
    ask(amend(2, 1, 20));
    says("150=4|39=4");
    ask(cancel(1));
    step(1100ms);
    EXPECT_THAT(new_requests(), Contains("cancel 1-3 1-1"));
    says("11=@1-3|41=@1-1|37=V2|150=4|39=4");
    EXPECT_TRUE(is_at_rest());
}

TEST_F(FalseEnds, ARefusedRepeatOfAnAmendLeavesItsFirstPending) {
    ask(amend(2, 1, 20));
    says("35=9|11=@1-1|434=2|39=0|102=6");
    says("35=9|11=@1-1|434=2|39=E|102=3");
    says("11=@1-1|41=@1|150=5|39=0|151=20");
    EXPECT_EQ(new_reports(), Lines{"amended 2 x20"});
}

TEST_F(FalseEnds, ARejectionThatMayBeARepeatsNeitherEndsNorCancels) {
    for (const char* fields : {"150=8|39=0|151=10", "150=8|39=1", "150=8|39=8|103=6",
                               "150=4|39=9|151=10", "150=3|39=0|151=10", "150=4|39=0"}) {
        says(fields);
        step(1100ms);
        EXPECT_THAT(new_requests(), testing::AllOf(Contains("status 1"), testing::Each("status 1")))
            << fields;
        says("150=I|39=0|151=10");
    }
    expect_charged();
}

TEST_F(FalseEnds, NorDoesOneThatComesAheadOfTheFirstAnswer) {
    ask(order(2, 10));
    says("11=@2|37=U|150=8|39=A|151=10");
    EXPECT_EQ(new_reports(), Lines{});
    says("11=@2|37=NONE|150=I|39=8");
    EXPECT_EQ(new_reports(), Lines{"rejected 2 x10"});
}

TEST_F(FalseEnds, AnOrderThatIsTakenAndThenRejectedIsChargedUntilItsCancelIsAnswered) {
    says("150=8|39=8");
    EXPECT_EQ(new_requests(), Lines{"cancel 1-1 1"});
    says("35=j|372=D|379=@1|380=0");
    expect_charged();
    says("35=9|11=@1-1|41=@1|37=NONE|434=1|102=1|39=8");
    EXPECT_EQ(new_reports(), Lines{"cancelled 1 x10"});
}

TEST_F(FalseEnds, AnOrderThatARefusalShowsOpenIsNotUnknown) {
    ask(cancel(1));
    for (const char* fields :
         {"102=1|39=8", "102=2|39=0", "102=1|39=8", "102=1|39=0", "102=1|39=0"})
        says(std::string("35=9|11=@1-1|41=@1|434=1|") + fields);
    expect_charged();
}

TEST_F(FalseEnds, OneThatWasGivenUpAndIsSaidToBeOpenStopsItsAccountUntilItIsCancelled) {
    for (const char* fields : {"35=9|11=@1-1|41=@1|434=1|102=2|39=0", "150=I|39=6|38=10|151=10"}) {
        says("150=I|39=8");
        ASSERT_FALSE(is_stopped());
        new_requests();
        says(fields);
        EXPECT_TRUE(is_stopped()) << fields;
        EXPECT_THAT(new_requests(), Contains(HasSubstr("cancel"))) << fields;
    }
    says("150=4|39=4");
    EXPECT_FALSE(is_stopped());
}

TEST_F(FalseEnds, ARefusalAfterTheVenuesOwnEndIsOnlyAskedAbout) {
    wall_s_ = 1'800'000'000;
    ask(cancel(1));
    says("150=4|39=4");
    says("35=9|11=@1-1|41=@1|434=1|102=0|39=0");
    EXPECT_FALSE(is_stopped());
    EXPECT_EQ(new_requests(), (Lines{"cancel 1-1 1", "status 1"}));
}

TEST_F(FalseEnds, AReportOfCollateralIsNoTrade) {
    says("35=BA");
    expect_charged();
}

}  // namespace
}  // namespace headroom::broker
