#include "console/proposals.h"

#include <gtest/gtest.h>

#include "runtime/clock.h"

namespace headroom::console {
namespace {

using enum Proposals::Rejection;

TEST(Proposals, OneIsRejectedOnlyIfNoApprovalCanHaveReachedTheLedger) {
    Proposals proposals;
    ASSERT_TRUE(proposals.add({.id = 1, .wall_ns = runtime::wall_ns()}));
    ASSERT_TRUE(proposals.begin_approval(1));
    ASSERT_TRUE(proposals.begin_approval(1));
    EXPECT_EQ(proposals.reject(1, "bob"), too_late);
    proposals.withdraw_approval(1);
    EXPECT_EQ(proposals.reject(1, "bob"), too_late);
    proposals.withdraw_approval(1);
    EXPECT_EQ(proposals.reject(1, "bob"), done);
    EXPECT_FALSE(proposals.begin_approval(1));
    EXPECT_EQ(proposals.reject(1, "bob"), not_waiting);
}

}  // namespace
}  // namespace headroom::console
