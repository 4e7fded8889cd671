// A FIX cancel stands until its orders have ended.
#include <gmock/gmock.h>

#include "frontend/fix_rig.h"

namespace headroom::frontend {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class FixCancels : public testing::Test, public FixRig {
protected:
    FixCancels() {
        log_on();
        replies();
    }
};

TEST_F(FixCancels, OneRightBehindAWaitingOrderWaitsForItsAnswer) {
    send('D', "11=a|38=10|20002=1000|" + bid_terms);
    send('F', "11=ca|41=a|");
    send('D', "11=b|38=5000|20002=1000|" + bid_terms);
    send('F', "11=cb|41=b|");
    EXPECT_THAT(replies(), IsEmpty());
    backend->answer_waiting();
    EXPECT_THAT(replies({11, 150}), ElementsAre("8 a A", "8 b 8", "9 cb"));
    backend->acknowledge();
    backend->report(1, ReportKind::cancelled);
    EXPECT_THAT(replies({11, 150}), ElementsAre("8 a 0", "8 ca 4"));
    EXPECT_THAT(backend->cancelled, ElementsAre(backend->token(1)));
}

TEST_F(FixCancels, AReplaceOfAnOrderWhoseAnswerACrashHasLostIsRejectedForGood) {
    send('D', "11=a|38=10|20002=1000|" + bid_terms);
    EXPECT_THAT(replies(), IsEmpty());
    start(102);
    log_on();
    replies();
    send('G', "11=b|41=a|38=20|" + bid_terms);
    EXPECT_THAT(replies({11, 39}), ElementsAre("9 b A"));
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(FixCancels, AMassCancelFindsItsOrdersAmongThoseOfAnEarlierProcessAndThisOne) {
    backend->instruments.emplace_back("ABC", "stock");
    send('D', "11=old|38=10|" + bid_terms);
    send('D', "11=old-other|1=A0|55=ABC|54=1|40=2|44=99.5|38=10|");
    const Token old = backend->token(1);
    start(102);
    log_on();
    send('D', "11=other-account|1=A1|55=XYZ|54=1|40=2|44=99.5|38=10|");
    send('D', "11=other-side|1=A0|55=XYZ|54=2|40=2|44=99.5|38=10|");
    send('D', "11=new|38=10|" + bid_terms);
    replies();
    send('q', "11=some|530=1|55=XYZ|1=A0|54=1|");
    send('q', "11=rest|530=7|");
    EXPECT_THAT(replies({533}), ElementsAre("r 2", "r 3"));
    EXPECT_EQ(backend->cancelled.size(), 5);
    EXPECT_THAT(backend->cancelled, testing::Contains(old));
}

TEST_F(FixCancels, AnOrderIsReachedUnderItsInstrumentsNewSymbol) {
    for (const std::string name : {"a", "b", "c"})
        send('D', fmt::format("11={}|38=10|{}", name, bid_terms));
    replies();
    backend->instruments = {{"NEW", "stock"}, {"OTHER", "stock"}};
    send('F', "11=wrong|41=a|55=OTHER|");
    send('F', "11=ca|41=a|55=NEW|");
    send('G', "11=rb|41=b|1=A0|55=NEW|54=1|40=2|44=99|38=10|");
    send('G', "11=rc|41=c|38=5|" + bid_terms);
    send('q', "11=all|530=1|55=NEW|");
    EXPECT_THAT(replies({11, 150, 533}),
                ElementsAre("9 wrong", "8 ca 6", "8 rb E", "8 rc E", "r all 2"));
}

TEST_F(FixCancels, AnExpiryThatWaitsIsNotLostWithItsIncarnation) {
    send('D', "11=a|38=10|59=6|126=20270115-12:00:05|" + bid_terms);
    const Token token = backend->token(1);
    backend->takes_cancels = false;
    pass(std::chrono::seconds(6));
    backend->restart(102);
    run();
    backend->takes_cancels = true;
    run();
    EXPECT_THAT(backend->cancelled, ElementsAre(token));
}

TEST_F(FixCancels, WithoutALeaseAnUnknownNameIsRefusedAndNotBlocked) {
    backend->is_ready = false;
    send('D', "11=a|1=NEW|55=XYZ|54=1|40=1|38=1|");
    send('D', "11=b|1=A0|55=NEW|54=1|40=1|38=1|");
    EXPECT_THAT(replies({58}), ElementsAre("8 refuse-unavailable: lease_expired",
                                           "8 refuse-unavailable: lease_expired"));
}

}  // namespace
}  // namespace headroom::frontend
