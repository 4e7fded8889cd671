// While a shard's word is late, an option's swings count against its own holders alone.
#include "protocol/terms.h"
#include "scenario.h"

namespace headroom::sim {
namespace {

class SwingingOption : public Scenario {
protected:
    // Of ten orders of a writer of calls, each after a new quote.
    int denials_while(InstrumentId option, auto volatility_at) {
        const AccountId writer = add_account(blueprint.firm, 20'000, positions);
        start();
        EXPECT_TRUE(insist(0, order(writer, 1, delta), 100ms));
        const NodeId leader = cluster().leader(cluster().settings().topology.shard_of(writer));
        world().pause(leader);  // For less than `blind_max`.
        int denials = 0;
        for (int turn = 0; turn < 10; ++turn) {
            cluster().market().set(option, price_near(volatility_at(turn)));
            world().run_for(1500us);
            denials += ask(0, order(writer, 1, delta)).approved() ? 0 : 1;
        }
        world().resume(leader);
        return denials;
    }

    std::vector<Position> positions{{alfa_call, 0, -500}};
};

TEST_F(SwingingOption, AnotherOptionsVolatilityCostsAHolderNothing) {
    EXPECT_EQ(denials_while(alfa_put, [](int turn) { return turn % 2 == 0 ? 3 : 0.3; }), 0);
}

TEST_F(SwingingOption, ItsOwnStopsIt) {
    EXPECT_GE(denials_while(alfa_call, [](int /*turn*/) { return 3; }), 6);
}

TEST_F(SwingingOption, ItsOwnStopsAHolderOfMoreOptionsThanASheetLists) {
    Contract call = blueprint.firm.contract(alfa_call);
    while (positions.size() <= Sheet::options_max) {
        call.strike += 1;
        const Instrument other{fmt::format("C{}", call.strike), "metals", call};
        positions.push_back({blueprint.firm.add(other).value(), 0, 1});
    }
    EXPECT_GE(denials_while(alfa_call, [](int /*turn*/) { return 3; }), 6);
}

}  // namespace
}  // namespace headroom::sim
