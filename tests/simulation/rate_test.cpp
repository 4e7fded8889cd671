// An instrument's rate is shared by the accounts on one gateway.
#include "scenario.h"

namespace headroom::sim {
namespace {

class Rates : public Scenario {
protected:
    void set_rate(Scope scope, std::uint32_t target, std::uint32_t per_s) {
        command({.kind = CommandKind::set_own_controls,
                 .scope = scope,
                 .target = target,
                 .controls = {.quantity_max = 0, .orders_per_s_max = per_s}});
    }
    int passed_of_twenty(std::uint32_t gateway, AccountId account, InstrumentId instrument) {
        int passed = 0;
        for (int each = 0; each < 20; ++each) {
            const Reason given = reason(gateway, order(account, 1, instrument));
            EXPECT_TRUE(given == Reason::none || given == Reason::message_rate);
            passed += given == Reason::none ? 1 : 0;
        }
        return passed;
    }
};

TEST_F(Rates, AnInstrumentsIsSharedAndAnAccountBeyondItsOwnTakesNoMoreOfIt) {
    start();
    set_rate(Scope::instrument, raw(alfa), 10);
    set_rate(Scope::account, raw(roomy), 4);
    EXPECT_EQ(passed_of_twenty(0, roomy, alfa), 4);
    EXPECT_EQ(passed_of_twenty(0, roomy_too, alfa), 6);
    EXPECT_EQ(passed_of_twenty(0, roomy_too, delta), 20);
    EXPECT_EQ(passed_of_twenty(1, roomy_too, alfa), 10);
    world().run_for(500ms);
    EXPECT_EQ(passed_of_twenty(0, investor, alfa), 0);
    world().run_for(510ms);
    EXPECT_EQ(passed_of_twenty(0, investor, alfa), 10);
    set_rate(Scope::instrument, raw(alfa), 0);
    EXPECT_EQ(passed_of_twenty(0, investor, alfa), 20);
}

}  // namespace
}  // namespace headroom::sim
