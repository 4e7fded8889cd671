// What a what-if foresees, against what the real check and the next run then do.
#include <random>

#include "ledger/outlook.h"
#include "scenario.h"

namespace headroom::sim {
namespace {

constexpr std::uint32_t gateways = 3;
constexpr std::array instruments{alfa, InstrumentId{1}, delta, alfa_call, alfa_put};

class WhatIf : public Scenario {
protected:
    ledger::Outlook outlook(AccountId account, double alfa_factor = 1) {
        ledger::RoomQuery query{.account = account,
                                .instruments = {instruments.begin(), instruments.end()}};
        std::vector<OpenLotsView> lists;
        for (std::uint32_t gateway = 0; gateway < gateways; ++gateway) {
            const auto list = cluster().tool().open_lots(gateway, account);
            if (list) query.listed.push_back(lists.emplace_back(*list).incarnation);
        }
        held_ = cluster().tool().room(query).value();
        std::vector<Price> ticks = cluster().firm().opening_prices();
        ticks[index_of(alfa)] = price_near(to_double(ticks[index_of(alfa)]) * alfa_factor);
        return {cluster().firm(), model::stand_in, ticks, held_, lists};
    }
    ledger::LargestOrder largest(const Order& order) {
        return outlook(order.account).largest(order.instrument, order.side, order.price);
    }
    // Of an account with this equity that holds only ALFA.
    model::Outcome run_of(double equity, Quantity lots, double price) {
        return model::run_from_tables(
            {money_above(equity - price * static_cast<double>(lots)),
             {{alfa, 0, lots, price_near(price), cluster().firm().contract(alfa)}}});
    }
    static Order of(Order order, Quantity quantity) {
        order.quantity = quantity;
        return order;
    }

    ledger::RoomView held_;
};

TEST_F(WhatIf, AnOfferOfAHoldingCountsAsAShortSaleOnceTheHoldingIsSold) {
    const AccountId holder = add_account(blueprint.firm, 28'000, {{alfa, 0, 6000}});
    start();
    ASSERT_EQ(reason(0, sale(holder, 6000), 1s), Reason::none);
    EXPECT_NEAR(outlook(holder).room_after(run_of(100'000, 6000, 100)).min, 28'000, 10);
    EXPECT_NEAR(outlook(holder).room_after(run_of(100'000, 0, 100)).min, 28'000, 10);
    EXPECT_NEAR(outlook(holder).room_after(run_of(100'000, -1000, 100)).min, 16'000, 10);
}

TEST_F(WhatIf, AMoveChangesWhatOpenOrdersNeed) {
    const AccountId bidder = add_account(blueprint.firm, 100'000, {});
    start();
    Order bid = order(bidder, 2000);
    bid.price = price_near(100);
    ASSERT_EQ(reason(0, bid, 1s), Reason::none);
    world().run_for(50ms);  // Until the agent of its gateway lists it.
    // At 90 each share is bought 10 above the market, and has a margin of 10.80.
    EXPECT_NEAR(outlook(bidder, 0.9).room_after(run_of(100'000, 0, 90)).min, 100'000 - 41'600, 10);
}

TEST_F(WhatIf, TheOrdersOfAGatewayThatHasEndedCountOnce) {
    const AccountId bidder = add_account(blueprint.firm, 100'000, {});
    start();
    ASSERT_EQ(reason(1, order(bidder, 5000), 1s), Reason::none);
    world().run_for(100ms);
    cluster().apply(Fault::kill, gateway_node(1));
    world().run_for(3s);
    EXPECT_NEAR(outlook(bidder).room_after(run_of(100'000, 0, 100)).min, 40'000, 10);
    EXPECT_EQ(largest(order(bidder, 1)).max, 3333);
    cluster().apply(Fault::start, gateway_node(1));
}

TEST_F(WhatIf, WhatSilentGatewaysHoldGivesARangeAndNoPromiseInAStop) {
    const AccountId bidder = add_account(blueprint.firm, 100'000, {{delta, 0, 1000}});
    start();
    ASSERT_EQ(reason(0, order(bidder, 100), 1s), Reason::none);
    for (std::uint32_t index = 0; index < gateways; ++index)
        cluster().apply(Fault::pause, gateway_node(index));
    cluster().market().move({delta}, 0.94);
    world().run_for(30s);
    const ledger::Left left = outlook(bidder).room_after(run_of(100'000, 0, 100));
    EXPECT_LT(left.min, 100'000 - 1200);
    EXPECT_GE(left.max, 100'000 - 1200);
    ASSERT_NE(detail(bidder).row.stop, Reason::none);
    EXPECT_EQ(largest(order(bidder, 1)).min, 0);
    for (std::uint32_t index = 0; index < gateways; ++index)
        cluster().apply(Fault::resume, gateway_node(index));
}

TEST_F(WhatIf, NothingIsPromisedToAnAccountThatIsKilled) {
    start();
    command({.kind = CommandKind::kill, .target = raw(tight)});
    EXPECT_EQ(largest(order(tight, 1)).min, 0);
    EXPECT_EQ(held_.stop, Reason::kill_switch);
}

TEST_F(WhatIf, AnOrderThatNeedsOnlyMoneyIsForeseenToTheLot) {
    const AccountId bidder = add_account(blueprint.firm, 100'000, {});
    start();
    for (std::uint32_t gateway = 0; gateway < gateways; ++gateway) {
        const ledger::LargestOrder fits = largest(order(bidder, 1));
        ASSERT_EQ(fits.max, fits.min);
        EXPECT_NE(reason(gateway, order(bidder, fits.min + 1), 1s), Reason::none);
        const Quantity lots = gateway + 1 < gateways ? fits.min / 2 : fits.min;
        EXPECT_EQ(reason(gateway, order(bidder, lots), 1s), Reason::none);
    }
    EXPECT_EQ(largest(order(bidder, 1)).max, 0);
}

class SeededWhatIf : public WhatIf, public testing::WithParamInterface<int> {
protected:
    int below(int end) { return static_cast<int>(random_() % end); }
    Order any_order(AccountId account) {
        const InstrumentId instrument = instruments[below(instruments.size())];
        Order made = below(2) == 0 ? order(account, 1, instrument) : sale(account, 1, instrument);
        made.price = price_near(to_double(made.price) * (1 + 0.01 * (below(5) - 2)));
        return made;
    }

    std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
};

// Each account has holdings, and gains open orders and fills on all gateways as it goes.
TEST_P(SeededWhatIf, WhatItSaysFitsIsApprovedAndOneLotBeyondItsLargestIsNot) {
    std::vector<AccountId> accounts;
    while (accounts.size() < 6) {
        std::vector<Position> positions;
        for (const InstrumentId id : instruments) {
            if (below(2) == 0) positions.push_back({id, 0, below(2000) - 1000});
        }
        accounts.push_back(add_account(blueprint.firm, below(4) * 7000, positions));
    }
    start();
    int promises = 0;
    for (const AccountId account : accounts) {
        for (int step = 0; step < 5; ++step) {
            SCOPED_TRACE(fmt::format("account {}, step {}", raw(account), step));
            const Order next = any_order(account);
            const std::uint32_t gateway = below(gateways);
            const std::optional<Quantity> max = largest(next).max;
            ASSERT_NE(reason(gateway, of(next, max.value() + 1), 300ms), Reason::none);
            const ledger::LargestOrder fits = largest(next);
            ASSERT_LE(fits.min, fits.max);
            const Quantity lots = std::array{fits.min, fits.min, fits.min / 3, *fits.max}[below(4)];
            if (lots == 0) continue;
            const Order sent = of(next, lots);
            const Reason answer = reason(gateway, below(3) == 0 ? filling(sent) : sent, 2s);
            ASSERT_NE(verdict_of(answer), Verdict::block) << lots << " of " << *fits.max;
            ASSERT_TRUE(lots > fits.min || answer == Reason::none) << lots << " of " << fits.min;
            promises += lots <= fits.min ? 1 : 0;
            world().run_for(50ms);
        }
    }
    EXPECT_GE(promises, 3) << "a promise of nothing would always be kept";
}

INSTANTIATE_TEST_SUITE_P(Seeds, SeededWhatIf, testing::Range(0, 12));

}  // namespace
}  // namespace headroom::sim
