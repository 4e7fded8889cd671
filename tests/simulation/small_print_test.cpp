// A false step of under one scan range makes no room, wherever the price has been before.
#include "bad_print.h"
#include "protocol/confirmation.h"

namespace headroom::sim {
namespace {

class SmallPrint : public BadPrint {
protected:
    void buy(AccountId account) { ASSERT_TRUE(insist(0, filling(order(account, 1000)), 1s)); }
    InstrumentId add_far_put() {
        const Contract far{.underlying = alfa,
                           .kind = InstrumentKind::put,
                           .multiplier = 100,
                           .scan_range = 0.12,
                           .strike = 85,
                           .expiry_days = 10,
                           .volatility = 0.25};
        return blueprint.firm.add(Instrument{"FAR", blueprint.firm.instrument(alfa).sector, far})
            .value();
    }
    // It needs about 3,750. The tries have the account run, if it may be.
    bool comes_to_spend(AccountId account) {
        return insist(0, order(account, 500, delta), 3s) != nullptr;
    }
};

TEST_F(SmallPrint, FreesNoMarginOfAWriter) {
    const InstrumentId put = add_far_put();
    const AccountId account = add_account(blueprint.firm, 500, {{put, 0, -800}});
    start();
    print(alfa, 111, 100ms);
    EXPECT_FALSE(comes_to_spend(account));
    confirm(0s);
    EXPECT_TRUE(comes_to_spend(account));
}

TEST_F(SmallPrint, NorOfAWriterWithALargeBook) {
    std::vector<Position> positions{{add_far_put(), 0, -800}};
    while (positions.size() < 8300) {
        const Instrument stock{fmt::format("S{}", positions.size()), "grain",
                               blueprint.firm.contract(delta)};
        positions.push_back({blueprint.firm.add(stock).value(), 0, 1});
    }
    const AccountId account = add_account(blueprint.firm, 500, positions);
    blueprint.run_time_per_holding = {};
    start();
    print(alfa, 111, 100ms);
    EXPECT_FALSE(comes_to_spend(account));
}

// Its bid takes nearly all its room, and the doubts are too small a part of its equity to put a run
// off.
TEST_F(SmallPrint, NorTogetherWithAFalseVolatility) {
    const InstrumentId put = add_far_put();
    const AccountId account = add_account(blueprint.firm, 1'500'500, {{put, 0, -800}});
    start();
    ASSERT_TRUE(ask(1, order(account, 200'000, delta), 1s).approved());
    print(put, 0.15, 0s);
    print(alfa, 111, 100ms);
    EXPECT_FALSE(comes_to_spend(account));
}

TEST_F(SmallPrint, UndoesNoDriftSinceTheRun) {
    const AccountId account = add_account(blueprint.firm, 5000, {{alfa, 0, 1000}});
    start();
    print(alfa, 97.2, 20ms);
    print(alfa, 106, 100ms);
    EXPECT_FALSE(comes_to_spend(account));
}

TEST_F(SmallPrint, MakesNoRoomAfterARealFall) {
    const AccountId account = add_account(blueprint.firm, 12'000, {});
    start();
    print(alfa, 89, 500ms);
    buy(account);
    world().run_for(2s);
    print(alfa, 96.5, 100ms);
    EXPECT_FALSE(comes_to_spend(account));
}

// A fall of 5% is no sudden step for the long leg.
TEST_F(SmallPrint, OfTheWholeMarketStopsNoHedgeOfUnlikeRanges) {
    Contract wild = blueprint.firm.contract(alfa);
    wild.scan_range = 0.25;
    const InstrumentId other = blueprint.firm.add(Instrument{"WILD", "metals", wild}).value();
    const AccountId account =
        add_account(blueprint.firm, 20'000, {{alfa, 0, -10'000}, {other, 0, 10'000}});
    start();
    cluster().market().move(cluster().market().underlyings(), 0.95);
    world().run_for(500ms);
    ASSERT_TRUE(insist(0, filling(order(account, 1)), 1s));
    world().run_for(2s);
    EXPECT_TRUE(comes_to_spend(account));
}

TEST_F(SmallPrint, UndoesNoLossOnFills) {
    const AccountId account = add_account(blueprint.firm, 22'000, {});
    blueprint.settings.topology.risk_workers = 1;
    start();
    cluster().apply(Fault::kill, {Role::risk, 0});
    buy(account);
    print(alfa, 90, 100ms);
    confirm(500ms);
    print(alfa, 96.5, 100ms);
    EXPECT_FALSE(comes_to_spend(account));
    cluster().apply(Fault::start, {Role::risk, 0});
}

TEST_F(SmallPrint, OfOneSectorStopsNoHedgeOfUnlikeRanges) {
    Contract like = blueprint.firm.contract(alfa);
    std::vector<InstrumentId> sector;
    for (const double range : {0.12, 0.12, 0.25}) {
        like.scan_range = range;
        sector.push_back(
            blueprint.firm.add(Instrument{fmt::format("S{}", sector.size()), "ships", like})
                .value());
    }
    const AccountId account =
        add_account(blueprint.firm, 20'000, {{sector[0], 0, -10'000}, {sector[2], 0, 10'000}});
    start();
    cluster().market().move(sector, 0.95);
    world().run_for(500ms);
    ASSERT_TRUE(insist(0, filling(order(account, 1)), 1s));
    world().run_for(2s);
    EXPECT_TRUE(comes_to_spend(account));
}

TEST_F(SmallPrint, FreesNoMarginOfAWriterOfTooManyOptionsToPrice) {
    Instrument far = blueprint.firm.instrument(add_far_put());
    std::vector<Position> positions;
    while (positions.size() < 8300) {
        far.symbol = fmt::format("P{}", positions.size());
        far.contract.multiplier = 10;
        far.contract.strike += 1e-4;
        positions.push_back({blueprint.firm.add(far).value(), 0, -1});
    }
    const AccountId account = add_account(blueprint.firm, 1'500'500, positions);
    blueprint.run_time_per_holding = {};
    start();
    ASSERT_TRUE(ask(1, order(account, 200'000, delta), 1s).approved());
    print(alfa, 111, 100ms);
    EXPECT_FALSE(comes_to_spend(account));
    confirm(0s);
    EXPECT_TRUE(comes_to_spend(account));
}

TEST_F(SmallPrint, IsNotConfirmedByAWordForTheFigureBeforeIt) {
    start();
    print(alfa, 96, 1s);  // What the operator sees.
    print(alfa, 120, 100ms);
    confirm(0s);
    EXPECT_FALSE(comes_to_spend(geared));
}

TEST_F(SmallPrint, IsConfirmedOnlyByAWordThatNamesItsPrice) {
    start();
    print(alfa, 104, 1s);
    print(alfa, 111, 100ms);
    const auto confirm_at = [&](double price) {
        Command word{.kind = CommandKind::confirm_prices, .scope = Scope::instrument};
        word.target = raw(alfa);
        set_confirmed_price(word, price_near(price));
        command(word);
    };
    confirm_at(104);
    EXPECT_TRUE(cluster().tool().given().back().is_rejected);
    EXPECT_FALSE(comes_to_spend(geared));
    confirm_at(110);
    EXPECT_TRUE(comes_to_spend(geared));
}

TEST_F(SmallPrint, OfAVolatilityIsNotConfirmedByAWordThatNamesItsStocksPrice) {
    const InstrumentId put = add_far_put();
    start();
    print(alfa, 96, 0s);
    print(put, 0.02, 1s);
    Command word{.kind = CommandKind::confirm_prices, .scope = Scope::instrument};
    word.target = raw(alfa);
    set_confirmed_price(word, price_near(96));
    command(word);
    world().run_for(100ms);
    const double in_doubt = charge(sale(roomy, 1, put), 0.01);
    confirm();
    EXPECT_LT(charge(sale(roomy, 1, put), 0.01), 0.9 * in_doubt);
}

TEST_F(SmallPrint, IsNotConfirmedByAWordThatWasGivenBeforeIt) {
    const AccountId account = add_account(blueprint.firm, 500, {{alfa, 0, 1000}});
    start();
    const auto set_ledgers = [&](Fault fault) {
        for (std::uint32_t each = 0; each < blueprint.settings.topology.ledgers; ++each)
            cluster().apply(fault, {Role::ledger, each});
    };
    set_ledgers(Fault::kill);
    const std::int64_t given_ns = wall_origin_ns + world().now().count();
    world().run_for(1s);
    print(alfa, 110, 100ms);
    set_ledgers(Fault::start);
    world().run_for(2s);
    command({.kind = CommandKind::confirm_prices, .scope = Scope::firm, .wall_ns = given_ns});
    EXPECT_FALSE(comes_to_spend(account));
    confirm(0s);
    EXPECT_TRUE(comes_to_spend(account));
}

}  // namespace
}  // namespace headroom::sim
