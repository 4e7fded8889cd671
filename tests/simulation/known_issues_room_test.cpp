#include "bad_print.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

using KnownIssueOfRoom = BadPrint;

TEST_F(KnownIssueOfRoom, AGainOnFillsIsNoRoomBeforeTheNextRun) {
    const AccountId account = add_account(blueprint.firm, 12'100, {});
    blueprint.settings.topology.risk_workers = 1;
    start();
    cluster().apply(Fault::kill, {Role::risk, 0});
    ASSERT_TRUE(insist(0, filling(order(account, 1000)), 1s));
    world().run_for(100ms);
    print(alfa, 110, 100ms);
    confirm();
    const bool passes = insist(0, order(account, 500, delta), 1s) != nullptr;
    cluster().apply(Fault::start, {Role::risk, 0});
    support::known_issue("gain-on-fills-is-room", passes, {.right = false, .wrong = true});
}

}  // namespace
}  // namespace headroom::sim
