#include "journal/site.h"
#include "support/known_issue.h"

namespace headroom::journal {
namespace {

TEST(KnownIssues, AKeeperThatRestartsWhileAnotherIsDownSavesAgain) {
    Site site{1, {.gateways = 1, .ledgers = 1, .shards = 0}};
    site.world.run_for(1s);
    site.crash(keeper(0));
    site.restart(keeper(1));
    site.world.run_for(10ms);
    support::known_issue("keeper_restart_while_another_is_down",
                         [&] { EXPECT_TRUE(site.advances(site.incarnations.front(), 2s)); });
}

}  // namespace
}  // namespace headroom::journal
