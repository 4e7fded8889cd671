// Rare failures of seeds that have no script yet. Any change to the code may reshuffle a seed.
#include "simulation/simulation.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

TEST(KnownIssueInASeed, BudgetsComeToRestWhenNobodyTrades) {
    const Outcome outcome = simulate(4003822);
    support::known_issue("budgets-keep-moving", [&] { EXPECT_EQ(outcome.problem, ""); });
}

}  // namespace
}  // namespace headroom::sim
