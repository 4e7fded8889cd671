// Open bugs in what a doubt or an estimate takes from an account. See docs/known-issues.md.
#include "bad_print.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

class KnownIssueOfDoubt : public BadPrint {
protected:
    InstrumentId list(const std::string& sector, double scan_range) {
        const auto id = static_cast<InstrumentId>(blueprint.firm.instruments().size());
        const Contract contract{
            .underlying = id, .scan_range = scan_range, .opening_price = price_near(100)};
        return blueprint.firm
            .add(Instrument{fmt::format("{}{}", sector, raw(id)), sector, contract})
            .value();
    }
    void slide(const Market::Underlyings& names, double factor) {
        cluster().market().move(names, factor, 500ms);
        world().run_for(600ms);
    }
    void restart(NodeId node) {
        cluster().apply(Fault::kill, node);
        cluster().apply(Fault::start, node);
        world().run_for(2s);
    }
    // It needs about 3,750.
    bool comes_to_spend(AccountId account) {
        return insist(0, order(account, 500, delta), 3s) != nullptr;
    }
};

// At 100 the writer is 2,000 short of its margin.
TEST_F(KnownIssueOfDoubt, ASmallPrintEndsNoDeficitOfAWriterOfTooManyOptionsToPrice) {
    Instrument far{"",
                   blueprint.firm.instrument(alfa).sector,
                   {.underlying = alfa,
                    .kind = InstrumentKind::put,
                    .multiplier = 10,
                    .scan_range = 0.12,
                    .strike = 85,
                    .expiry_days = 10,
                    .volatility = 0.25}};
    std::vector<Position> positions;
    while (positions.size() < 8300) {
        far.symbol = fmt::format("P{}", positions.size());
        far.contract.strike += 1e-4;
        positions.push_back({blueprint.firm.add(far).value(), 0, -1});
    }
    const AccountId writer = add_account(blueprint.firm, -2000, positions);
    blueprint.run_time_per_holding = {};
    start();
    ASSERT_FALSE(comes_to_spend(writer));
    print(alfa, 111, 100ms);
    support::known_issue("large-book-is-run-in-doubt", comes_to_spend(writer),
                         {.right = false, .wrong = true});
}

// The whole sector falls by 5%, which is a sudden step for only one name of its six.
TEST_F(KnownIssueOfDoubt, AStepThatDoubtsUnderHalfOfASectorStopsNoHedge) {
    Market::Underlyings ships{list("ships", 0.12)};
    while (ships.size() < 6) ships.push_back(list("ships", 0.25));
    const AccountId hedged =
        add_account(blueprint.firm, 20'000, {{ships[0], 0, -10'000}, {ships[1], 0, 10'000}});
    start();
    cluster().market().move(ships, 0.95);
    world().run_for(500ms);
    ASSERT_TRUE(insist(0, filling(order(hedged, 1, ships[0])), 1s));
    world().run_for(2s);
    support::known_issue("few-doubts-stop-a-hedge", comes_to_spend(hedged),
                         {.right = true, .wrong = false});
}

using NewGateway = KnownIssueOfDoubt;

// Its sector has fallen by 9% since its last trade, and is back at its opening prices.
TEST_F(NewGateway, ThatStartsAfterTheFeedHasAQuietNamesEstimate) {
    Market::Underlyings banks;
    for (int index = 0; index < 8; ++index) banks.push_back(list("banks", 0.1));
    const InstrumentId quiet = list("banks", 0.1);
    start();
    slide(banks, 1.1);
    for (const double price : {100.01, 100.0}) print(quiet, price, 500ms);
    slide(banks, 1 / 1.1);
    restart(Market::feed);
    const auto is_estimated = [&] { return charge(order(roomy, 1, quiet), 100) > 15; };
    ASSERT_TRUE(is_estimated());
    world().run_for(100ms);
    restart(gateway_node(0));
    ASSERT_TRUE(insist(0, order(roomy, 1, quiet), 1s));
    EXPECT_TRUE(is_estimated());
    print(quiet, 100.01, 50ms);
    EXPECT_FALSE(is_estimated());
}

// A restarted feed has the option's volatility from the ledger, and no quote.
TEST_F(NewGateway, ThatStartsAfterTheFeedHasAnOptionsDiscount) {
    start();
    const Order bid = order(roomy, 1, alfa_call);
    const double plain = charge(bid, to_double(bid.price));
    const auto quote = [&](prices::Remark remark) {
        cluster().market().set(alfa_call, price_near(0.3), remark);
        world().run_for(100ms);
    };
    quote(prices::Remark::of(/*is_confirmed=*/false, 1));
    quote({prices::Remark::inherited_bit});
    restart(gateway_node(0));
    ASSERT_TRUE(insist(0, bid, 1s));
    EXPECT_NEAR(charge(bid, to_double(bid.price)), plain + 10, 0.01);
    quote({});
    EXPECT_NEAR(charge(bid, to_double(bid.price)), plain, 0.01);
}

}  // namespace
}  // namespace headroom::sim
