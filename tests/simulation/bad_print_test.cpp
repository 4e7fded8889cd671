// No run turns a price in doubt into room.
#include "bad_print.h"

namespace headroom::sim {
namespace {

TEST_F(BadPrint, ALowerMarginUnderACapIsNoRoomUntilItHasLasted) {
    const AccountId capped = add_account(blueprint.firm, 1e7, {{alfa, 0, 1000}});
    start();
    command({.kind = CommandKind::cap_limit, .target = raw(capped), .amount = money_below(13'000)});
    print(alfa, 10, 6s);
    EXPECT_FALSE(may_spend(capped));
    world().run_for(gain_wait);
    EXPECT_TRUE(may_spend(capped));
}

// Its gain in equity is under 1%.
TEST_F(BadPrint, ALowVolatilityIsNoRoomForAWriter) {
    Contract call = blueprint.firm.contract(alfa_call);
    call.strike = 115;
    call.expiry_days = 10;
    const InstrumentId far = blueprint.firm.add(Instrument{"FAR", "metals", call}).value();
    const AccountId writer = add_account(blueprint.firm, 3000, {{far, 0, -6000}});
    start();
    const double offer = charge(sale(roomy, 1, far), 0.01);
    print(far, 0.03, 6s);
    EXPECT_GE(charge(sale(roomy, 1, far), 0.01), 0.99 * offer);
    EXPECT_NE(reason(0, sale(writer, 1000), 20ms), Reason::none);
}

// At 50 it has 3,000 of room.
class OldPrice : public BadPrint {
protected:
    void fall_and_lose_the_leader() {
        start();
        print(alfa, 50, gain_wait + 3s);
        leader = cluster().leader(0);
        cluster().apply(Fault::power_loss, leader);
    }

    const AccountId holder = add_account(blueprint.firm, 47'000, {{alfa, 0, 1000}});
    NodeId leader;
};

TEST_F(OldPrice, IsDoubtedByANewLeader) {
    fall_and_lose_the_leader();
    world().run_for(2s);
    print(alfa, 100, 6s);
    EXPECT_FALSE(may_spend(holder));
    cluster().apply(Fault::start, leader);
}

TEST_F(OldPrice, IsDoubtedThoughItIsTheFirstThatANewLeaderSees) {
    fall_and_lose_the_leader();
    print(alfa, 100, 6s);
    EXPECT_FALSE(may_spend(holder));
    world().run_for(gain_wait);
    EXPECT_TRUE(may_spend(holder));
    cluster().apply(Fault::start, leader);
}

}  // namespace
}  // namespace headroom::sim
