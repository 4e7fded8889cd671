// A FIX cancel stands until its orders have ended.
#include <gmock/gmock.h>

#include "frontend/fix_rig.h"

namespace headroom::frontend {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const std::string terms = "1=A0|55=XYZ|54=1|40=2|44=99.5|";

class FixCancels : public testing::Test, public FixRig {
protected:
    FixCancels() {
        log_on();
        replies();
    }
};

TEST_F(FixCancels, OneRightBehindAWaitingOrderWaitsForItsAnswer) {
    send('D', "11=a|38=10|20002=1000|" + terms);
    send('F', "11=ca|41=a|");
    send('D', "11=b|38=5000|20002=1000|" + terms);
    send('F', "11=cb|41=b|");
    EXPECT_THAT(replies(), IsEmpty());
    backend->answer_waiting();
    EXPECT_THAT(replies({11, 150}), ElementsAre("8 a A", "8 b 8", "9 cb"));
    backend->acknowledge();
    backend->report(1, ReportKind::cancelled);
    EXPECT_THAT(replies({11, 150}), ElementsAre("8 a 0", "8 ca 4"));
    EXPECT_THAT(backend->cancelled, ElementsAre(backend->token(1)));
}

}  // namespace
}  // namespace headroom::frontend
