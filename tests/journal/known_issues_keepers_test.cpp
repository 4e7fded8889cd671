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
    const bool saves = site.advances(site.incarnations.front(), 2s);
    support::known_issue("keeper-restart-while-another-is-down", saves,
                         {.right = true, .wrong = false});
}

}  // namespace
}  // namespace headroom::journal
