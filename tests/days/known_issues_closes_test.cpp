#include <gtest/gtest.h>

#include "cluster/sample.h"
#include "operate/plan.h"
#include "support/known_issue.h"

namespace headroom::operate {
namespace {

// An earlier release closed the day, so the close that is noted is the feed's first since then.
TEST(KnownIssueAtAClose, NothingExpiresAtAPriceFromAfterAnUpgrade) {
    const Reference firm = cluster::sample_reference();
    const InstrumentId acme{0};
    const ShardView view{.prices = firm.opening_prices(),
                         .closes = {{acme, 0, price_near(99)}},
                         .has_closes = 1,
                         .at_close = {{acme, 0, unknown_at_close}}};
    const Plan plan{.revision = {.settlements = view.closes}};
    const bool expires = check_settlements(plan, firm, Market(firm, view)).has_value();
    support::known_issue("expiry-after-an-upgrade", [&] { EXPECT_FALSE(expires); });
}

}  // namespace
}  // namespace headroom::operate
