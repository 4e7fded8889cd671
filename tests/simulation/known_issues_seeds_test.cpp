// Seeds that fail. Any change of the core may reshuffle one, and hide its bug without fixing it.
#include <gtest/gtest.h>

#include "simulation/simulation.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

TEST(KnownIssueInASeed, NoApprovalIsOverTheTrueLimitAfterAFailoverInAGap) {
    const std::string problem = simulate(3000114).problem;
    support::known_issue("stale-approval-after-a-failover", [&] { EXPECT_EQ(problem, ""); });
}

TEST(KnownIssueInASeed, NoApprovalIsOverTheTrueLimitAfterAGatewaysDeath) {
    const std::string problem = simulate(6004042).problem;
    support::known_issue("stale-approval-after-a-failover", [&] { EXPECT_EQ(problem, ""); });
}

}  // namespace
}  // namespace headroom::sim
