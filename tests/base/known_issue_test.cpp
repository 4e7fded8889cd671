#include "support/known_issue.h"

#include <gtest/gtest-spi.h>

namespace headroom::support {
namespace {

testing::TestPartResult::Type outcome(int found) {
    testing::TestPartResultArray results;
    {
        const testing::ScopedFakeTestPartResultReporter catcher(&results);
        known_issue("sample", found, {.right = 1, .wrong = 2});
    }
    return results.GetTestPartResult(0).type();
}

TEST(KnownIssue, IsSkippedOnlyOnItsWrongValue) {
    EXPECT_EQ(outcome(2), testing::TestPartResult::kSkip);
    EXPECT_EQ(outcome(1), testing::TestPartResult::kFatalFailure);
    EXPECT_EQ(outcome(3), testing::TestPartResult::kFatalFailure);
}

}  // namespace
}  // namespace headroom::support
