// Open bugs of the FIX service.
#include <gmock/gmock.h>

#include "frontend/fix_rig.h"
#include "support/known_issue.h"

namespace headroom::frontend {
namespace {

class KnownIssueInFix : public testing::Test, public FixRig {};

TEST_F(KnownIssueInFix, AnAnswerWaitsForNoSync) {
    log_on();
    replies();
    holds_syncs = true;
    send('D', "11=a|1=A0|55=XYZ|54=1|40=2|44=99.5|38=10|");
    const auto answers = replies();
    finish_syncs();
    support::known_issue("fix-answer-waits-for-two-syncs",
                         [&] { EXPECT_THAT(answers, testing::ElementsAre("8 a A A")); });
}

}  // namespace
}  // namespace headroom::frontend
