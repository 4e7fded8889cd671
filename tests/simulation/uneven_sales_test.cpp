// A full account offers holdings of very different sizes, in any order and through any gateways.
#include "scenario.h"

namespace headroom::sim {
namespace {

struct Offer {
    Quantity lots = 0;
    std::uint32_t gateway = 0;
};

class UnevenSales : public Scenario {
protected:
    // Each is a whole holding in a sector of its own. It also keeps one of `kept` lots.
    void offer_in_turn(double limit, const std::vector<Offer>& offers, Quantity kept = 0) {
        std::vector<Position> held;
        const auto hold = [&](Quantity lots) {
            const std::string name = fmt::format("N{}", held.size());
            const Instrument stock{name, name, blueprint.firm.contract(alfa)};
            held.push_back({blueprint.firm.add(stock).value(), 0, lots});
        };
        for (const Offer& offer : offers) hold(offer.lots);
        if (kept != 0) hold(kept);
        const AccountId account = add_account(blueprint.firm, limit, held);
        start();
        for (std::size_t each = 0; each < offers.size(); ++each) {
            const Order whole = sale(account, offers[each].lots, held[each].instrument);
            EXPECT_TRUE(insist(offers[each].gateway, whole, 1s)) << each;
            world().run_for(300ms);
        }
        EXPECT_EQ(open_orders(), offers.size());
    }
};

TEST_F(UnevenSales, ASmallOneFollowsALargeOne) { offer_in_turn(-2000, {{10'000, 0}, {50, 0}}); }

TEST_F(UnevenSales, ALargeOneFollowsSmallOnesOnTwoGateways) {
    offer_in_turn(0, {{50, 0}, {50, 1}, {10'000, 0}}, 10'000);
}

TEST_F(UnevenSales, TheyAlternate) {
    offer_in_turn(0, {{5, 2}, {1000, 0}, {50, 1}, {10'000, 0}, {5, 0}});
}

// The probes don't explain why the second lacks weight, so no budget is gathered for it.
TEST_F(UnevenSales, ARetryWithoutPatienceGetsEarmarks) {
    offer_in_turn(0, {{10'000, 0}, {10'000, 2}}, 100);
}

}  // namespace
}  // namespace headroom::sim
