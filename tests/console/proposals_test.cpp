#include "console/proposals.h"

#include <gtest/gtest.h>

#include "runtime/clock.h"
#include "support/temporary_folder.h"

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

TEST(KeptProposals, AreTakenThoughTheirFileCannotBeWritten) {
    const support::TemporaryFolder folder;
    Proposals proposals;
    ASSERT_TRUE(proposals.keep_in(folder / "missing" / "proposals"));
    EXPECT_TRUE(proposals.add({.id = 1, .wall_ns = runtime::wall_ns()}));
}

TEST(KeptProposals, ARestartLeavesNoneUnrecorded) {
    const support::TemporaryFolder folder;
    Proposals before;
    ASSERT_TRUE(before.keep_in(folder / "proposals"));
    for (const std::uint64_t id : {1, 2, 3, 4})
        ASSERT_TRUE(before.add({.id = id, .wall_ns = runtime::wall_ns(), .login = "ann"}));
    before.reject(1, "bob");
    before.on_noted(1);
    before.reject(2, "bob");
    ASSERT_TRUE(before.begin_approval(3));

    Proposals after;
    ASSERT_TRUE(after.keep_in(folder / "proposals"));
    EXPECT_TRUE(after.list().empty());
    std::string dropped;
    for (const DroppedProposal& each : after.dropped())
        dropped +=
            fmt::format("{} {} {};", each.proposal.id, each.proposal.login, each.rejected_by);
    EXPECT_EQ(dropped, "2 ann bob;4 ann ;");
}

}  // namespace
}  // namespace headroom::console
