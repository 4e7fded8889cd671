#include "guest.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

using KnownIssue = Guest;

// Over the built-in connection the exchange rejects such an order, by its own clock.
TEST_F(KnownIssue, AGatewayWhoseClockStoodStillApprovesOnWaking) {
    start(/*own_exchange_connection=*/true);
    world().freeze(node);
    world().run_for(3s);
    world().resume(node);
    support::known_issue("frozen-clock-approves", name_of(checker().check(order(roomy, 1)).reason),
                         {.right = "lease_expired", .wrong = "none"});
}

}  // namespace
}  // namespace headroom::sim
