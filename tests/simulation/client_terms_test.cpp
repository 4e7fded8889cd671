// Each client's terms hold on all gateways, and go back when their time is up.
#include "protocol/deficit.h"
#include "protocol/past.h"
#include "protocol/terms_book.h"
#include "scenario.h"
#include "support/known_issue.h"

namespace headroom::sim {
namespace {

using enum Term;
using Values = std::initializer_list<std::pair<Term, std::int64_t>>;

TermsRow row(TermsKey key, Values values) {
    TermsRow made{key};
    for (const auto& [name, value] : values) made.values[name] = value;
    return made;
}

TermsKey of(AccountId account, Until until = Until::changed) {
    return {.scope = Scope::account, .owner = raw(account), .until = until};
}

TermsKey in(TermsKey key, Reach reach, InstrumentId id = any_instrument) {
    key.reach = reach;
    key.instrument = id;
    if (reach == Reach::kind || reach == Reach::kind_of_product) key.kind = TermsKind::option;
    return key;
}

struct TermsRule : Scenario {
    std::int64_t most(AccountId account, InstrumentId id) const {
        return book.terms_of(blueprint.firm, account, id)[quantity_max];
    }
    void set(TermsKey key, std::int64_t value) { book.change(row(key, {{quantity_max, value}})); }

    TermsBook book;
};

TEST_F(TermsRule, TheMostSpecificWinsUnderEveryMaximum) {
    const AccountId other = blueprint.firm.add(Account{.name = "OTHER", .desk = "other"}).value();
    set({}, 10);
    set({.scope = Scope::desk, .owner = book.number_desk("other")}, 20);
    set(of(roomy), 5000);
    EXPECT_EQ(most(tight, alfa), 10);
    EXPECT_EQ(most(other, alfa), 20);
    EXPECT_EQ(most(roomy, alfa), 5000);

    set(in(of(roomy), Reach::kind), 30);
    set(in(of(roomy), Reach::product, delta), term::unlimited);
    set(in(of(roomy), Reach::symbol, alfa_put), 40);
    set({.layer = Layer::controls}, 9000);
    EXPECT_EQ(most(roomy, alfa), 5000);
    EXPECT_EQ(most(roomy, alfa_call), 30);
    EXPECT_EQ(most(roomy, alfa_put), 40);
    EXPECT_EQ(most(roomy, delta), 9000);
}

TEST_F(TermsRule, TheStricterHoldsWhereNeitherRowIsMoreSpecific) {
    set(in({}, Reach::product, alfa), 100);
    set(of(roomy), 500);
    set(of(tight), 50);
    EXPECT_EQ(most(roomy, alfa_call), 100);
    EXPECT_EQ(most(tight, alfa_call), 50);
    set(in(of(roomy), Reach::kind_of_product, alfa), 700);
    EXPECT_EQ(most(roomy, alfa_call), 700);
    EXPECT_EQ(most(roomy, alfa), 100);
}

TEST_F(TermsRule, ATimedValueOutlivesAFileButNotALaterValueThatLastsLonger) {
    set(of(roomy, Until::close), 50);
    set(of(roomy, Until{1000}), 70);
    book.replace_file({row(of(roomy), {{quantity_max, 10}})});
    EXPECT_EQ(most(roomy, alfa), 70);
    EXPECT_EQ(book.rows_of(Scope::account, raw(roomy)).size(), 3U);
    set(of(roomy), 20);
    EXPECT_EQ(most(roomy, alfa), 20);
    EXPECT_EQ(book.first_end(), Until::changed);
}

TEST_F(TermsRule, OfATimeAndTheCloseTheLaterCommandWinsAndBothStay) {
    const auto end = [&](Until until) {
        book.edit_rows([&](const TermsKey& key) { return key.until == until; },
                       [](TermsRow& each) { each.values = TermValues::each(term::unset); });
        return most(roomy, alfa);
    };
    set(of(roomy, Until{3000}), 10);
    set(of(roomy, Until{1000}), 20);
    set(of(roomy, Until::close), 30);
    EXPECT_EQ(most(roomy, alfa), 30);
    set(of(roomy, Until{2000}), 40);
    EXPECT_EQ(most(roomy, alfa), 40);
    EXPECT_EQ(end(Until{2000}), 30);
    EXPECT_EQ(end(Until::close), 10);
    set(of(roomy), term::unset);
    EXPECT_FALSE(book.has_any());
}

// The client has 100,000 and holds nothing. ACME is at 100, with a scan range of 15%.
class Client : public Scenario {
protected:
    void set(Values values, Until until = Until::changed) {
        command(command_for(row(of(client, until), values)));
    }
    [[nodiscard]] bool was_rejected() { return cluster().tool().given().back().is_rejected; }
    Order buy(Quantity lots, double price = 100) {
        Order made = order(client, lots, acme);
        made.price = price_near(price);
        return made;
    }
    Order sell(Quantity lots) { return sale(client, lots, acme); }
    Reason answer(std::uint32_t gateway, const Order& order) { return reason(gateway, order, 1s); }
    Token pass(std::uint32_t gateway, const Order& order) {
        const Ticket& ticket = ask(gateway, order, 1s);
        EXPECT_EQ(ticket.answer.value_or(Answer{}).reason, Reason::none);
        world().run_for(30ms);
        return ticket.answer.value_or(Answer{}).token;
    }
    Until in_time(Duration time) { return Until{wall_origin_ns + (world().now() + time).count()}; }
    void lose_leader() {
        const NodeId leader = cluster().leader(cluster().settings().topology.shard_of(client));
        cluster().apply(Fault::wipe, leader);
        world().after(1s, [this, leader] { cluster().apply(Fault::start, leader); });
    }
    void send_part(std::vector<TermsRow> rows, std::uint64_t file, std::uint32_t before,
                   bool is_last) {
        command(
            {.kind = CommandKind::set_terms,
             .body = wire::encode(TermsChange{{.rows = std::move(rows)}, file, before, is_last})});
    }

    const InstrumentId acme =
        blueprint.firm
            .add(
                Instrument{"ACME", "tools", {.scan_range = 0.15, .opening_price = price_near(100)}})
            .value();
    const AccountId client = add_account(blueprint.firm, 100'000);
};

// Its 100,000 pay for 600 ALFA or for 600 DELTA, but not for both.
TEST_F(Client, KnownIssueASpreadBeyondItsBuyingPowerIsBlocked) {
    blueprint.settings.topology.exchanges = 1;
    start();
    set({{margin, term::cash}});
    const auto legs =
        cluster().gateway(0).send_spread({buy(600), order(client, 600, delta)}, price_near(175));
    world().run_for(1s);
    const Verdict verdict = legs.back()->answer.value_or(Answer{}).verdict;
    support::known_issue("spread-beyond-buying-power", static_cast<int>(verdict),
                         {.right = raw(Verdict::block), .wrong = raw(Verdict::refuse_unavailable)});
}

TEST_F(Client, ACashAccountBuysWhatItCanPayForAndIsNeverShort) {
    start();
    set({{margin, term::cash}});
    EXPECT_EQ(answer(0, sell(1)), Reason::long_only);
    EXPECT_EQ(answer(0, buy(1001)), Reason::buying_power);
    pass(0, filling(buy(600)));
    pass(1, filling(buy(400)));
    EXPECT_EQ(answer(2, order(client, 1, delta)), Reason::buying_power);
    EXPECT_EQ(answer(2, sell(1001)), Reason::long_only);
    EXPECT_EQ(approved_of_rivals(filling(sell(1000)), 1s), 1000);
    world().run_for(50ms);
    EXPECT_EQ(approved_of_rivals(buy(1000), 1s), 1000);
}

// Its first order in any name fetches cash for the next, and its first sale some of its lots.
struct CashAtHand : Client, testing::WithParamInterface<std::int64_t> {
    void begin() {
        start();
        set({{margin, GetParam()}});
        pass(0, filling(buy(100)));
    }
    bool passes_at_once(const Order& order) {
        const bool has_passed = cluster().gateway(0).send(order).approved();
        world().run_for(50ms);
        return has_passed;
    }
};
INSTANTIATE_TEST_SUITE_P(Classes, CashAtHand, testing::Values(term::cash, term::one / 2));

TEST_P(CashAtHand, PaysForBuysInAnyNameWithNoRoundTrip) {
    begin();
    for (int count = 0; count < 30; ++count)
        EXPECT_TRUE(passes_at_once(order(client, 20, count % 2 == 0 ? acme : delta))) << count;
    pass(0, sell(1));
    EXPECT_TRUE(passes_at_once(sell(5)));
}

TEST_P(CashAtHand, ComesBackForAnotherGatewaysOrder) {
    begin();
    const Quantity most = GetParam() == term::cash ? 900 : 1900;
    EXPECT_EQ(answer(1, buy(most + 1)), Reason::buying_power);
    pass(1, buy(most));
    EXPECT_FALSE(passes_at_once(buy(1)));
}

TEST_P(CashAtHand, ComesBackBeforeAWithdrawalTakesIt) {
    begin();
    command({.kind = CommandKind::transfer,
             .flag = 1,
             .target = raw(client),
             .amount = money_below(-90'000)});
    EXPECT_FALSE(was_rejected());
    EXPECT_FALSE(passes_at_once(buy(101)));
}

TEST_P(CashAtHand, ComesBackAfterAConfirmedWithdrawalUnderANewLeader) {
    begin();
    lose_leader();
    command({.kind = CommandKind::transfer, .target = raw(client), .amount = money_below(-90'000)});
    world().run_for(500ms);
    EXPECT_FALSE(passes_at_once(buy(101)));
}

TEST_F(Client, AnAccountThatMayBeShortHasNoCashAtHand) {
    start();
    set({{margin, term::one / 2}});
    pass(0, buy(1));
    pass(1, sale(client, 1, delta));
    world().run_for(500ms);
    pass(0, buy(1));
    EXPECT_FALSE(cluster().gateway(0).send(order(client, 1, delta)).approved());
}

TEST_F(Client, ACashAccountPaysForAFutureBelowZeroAsItWouldHoldIt) {
    const Contract contract{.kind = InstrumentKind::future,
                            .multiplier = 1000,
                            .scan_range = 0.1,
                            .opening_price = price_near(-20)};
    const InstrumentId crude = blueprint.firm.add(Instrument{"CRUDE", "oil", contract}).value();
    start();
    set({{margin, term::cash}});
    const auto bid = [&](Quantity lots) {
        return Order{.account = client,
                     .instrument = crude,
                     .quantity = lots,
                     .price = contract.opening_price};
    };
    EXPECT_EQ(answer(0, bid(6)), Reason::buying_power);
    pass(0, bid(4));
    EXPECT_EQ(answer(1, bid(2)), Reason::buying_power);
}

TEST_F(Client, AnAccountAtHalfBuysOrShortsTwiceItsEquity) {
    start();
    set({{margin, term::one / 2}});
    EXPECT_EQ(answer(0, buy(2001)), Reason::buying_power);
    EXPECT_EQ(answer(0, sell(2001)), Reason::buying_power);
    pass(0, filling(sell(2000)));
    EXPECT_EQ(answer(1, order(client, 1, alfa)), Reason::buying_power);
    pass(1, filling(buy(2000)));
    pass(2, buy(2000));
}

TEST_F(Client, AReduceOnlyOrderCannotTurnAnotherIntoAShortThatLacksBuyingPower) {
    start();
    pass(0, filling(buy(3000)));
    set({{margin, term::one / 2}});
    pass(0, sell(2000));
    EXPECT_EQ(answer(1, closing(client, 1001, acme)), Reason::would_open);
    pass(1, closing(client, 1000, acme));
}

TEST_F(Client, PortfolioMarginGoesByTheScanRange) {
    start();
    command(command_for(row({}, {{margin, term::cash}})));
    set({{margin, term::unlimited}});
    EXPECT_EQ(answer(0, buy(6667)), Reason::no_headroom);
    pass(0, buy(6666));
}

TEST_F(Client, EachBidCountsAtItsOwnPriceUntilItEnds) {
    start();
    const Token early = pass(0, buy(1000, 50));
    set({{margin, term::cash}});
    pass(0, buy(100, 110));
    EXPECT_EQ(answer(1, buy(391)), Reason::buying_power);
    pass(1, buy(390));
    Order dearer = buy(1000, 51);
    dearer.replaces = {early, 1000};
    EXPECT_EQ(answer(0, dearer), Reason::buying_power);
    cluster().gateway(0).cancel(early);
    world().run_for(30ms);
    EXPECT_EQ(answer(2, buy(501)), Reason::buying_power);
    pass(2, buy(500));
}

TEST_F(Client, APendingAmendKeepsWhatItsOrderMayStillSpend) {
    start();
    set({{margin, term::cash}});
    Order amend = buy(1000, 50);
    amend.replaces = {pass(0, buy(500)), 500};
    for (const NodeId node : world().nodes()) {
        if (node.role == Role::exchange) world().stall(gateway_node(0), node, 150ms);
    }
    pass(0, amend);
    EXPECT_EQ(answer(1, buy(251)), Reason::buying_power);
    world().run_for(200ms);
    pass(1, buy(500));
}

TEST_F(Client, LotsThatWereGrantedForALowBidBuyNothingDearer) {
    start();
    set({{margin, term::cash}});
    EXPECT_EQ(reason(0, buy(2000, 50), -1ns), Reason::budget_elsewhere);
    world().run_for(30ms);
    EXPECT_EQ(answer(0, buy(2000)), Reason::buying_power);
}

TEST_F(Client, ABidThatOnlyClosesMayBeRaisedWithNoBuyingPower) {
    start();
    pass(0, filling(sell(3000)));
    set({{margin, term::one / 2}});
    Order amend = buy(2000, 100);
    amend.replaces = {pass(0, buy(2000, 99)), 2000};
    amend.replaces = {pass(0, amend), 2000};
    amend.price = price_near(101);
    amend.quantity = 3001;
    EXPECT_EQ(answer(0, amend), Reason::buying_power);
    amend.quantity = 3000;
    pass(0, amend);
    EXPECT_EQ(answer(0, buy(1)), Reason::buying_power);
}

TEST_F(Client, ARaisedBidPaysItsPriceButAddsNothingToAPosition) {
    start();
    set({{margin, term::cash}, {position_max, 400}});
    Order amend = buy(400, 300);
    amend.replaces = {pass(0, buy(400, 99)), 400};
    EXPECT_EQ(answer(0, amend), Reason::buying_power);
    amend.price = price_near(100);
    pass(0, amend);
}

TEST_F(Client, LotsThatWereGrantedForAnAmendsPriceServeNoNewOrder) {
    start();
    pass(0, filling(sell(3000)));
    set({{margin, term::one / 2}});
    Order amend = buy(3000, 100);
    amend.replaces = {pass(0, buy(3000, 99)), 3000};
    EXPECT_EQ(reason(0, amend, -1ns), Reason::budget_elsewhere);
    world().run_for(30ms);
    EXPECT_EQ(answer(0, buy(1)), Reason::buying_power);
}

TEST_F(Client, BuyingPowerOutlivesAGatewayAndItsLeader) {
    start();
    set({{margin, term::cash}});
    pass(0, buy(300));
    pass(1, buy(200));
    cluster().apply(Fault::wipe, gateway_node(0));
    lose_leader();
    EXPECT_NE(answer(2, buy(501)), Reason::none);
    world().run_for(3s);
    EXPECT_EQ(answer(2, buy(501)), Reason::buying_power);
    pass(2, buy(500));
    cluster().apply(Fault::start, gateway_node(0));
}

TEST_F(Client, OneThatSettlesAgainstPaymentNeedsNoEquity) {
    start();
    set({{margin, term::dvp}});
    pass(0, filling(buy(50'000)));
    world().run_for(3s);
    EXPECT_EQ(detail(client).row.deficit, 0);
    pass(1, buy(50'000));
    set({{margin, term::unset}});
    EXPECT_EQ(verdict_of(answer(2, buy(1))), Verdict::block);
}

TEST_F(Client, APositionLimitInOneProductLeavesOthersAlone) {
    start();
    command(command_for(row(in({}, Reach::product, acme), {{position_max, 300}})));
    EXPECT_EQ(reason(0, order(roomy, 400)), Reason::none);
    EXPECT_EQ(approved_of_rivals(buy(200), 1s), 200);
    EXPECT_EQ(answer(0, buy(101)), Reason::position_limit);
}

TEST_F(Client, AFileChangesNothingUntilItsLastPart) {
    start();
    set({{quantity_max, 5}});
    send_part({row(of(roomy), {{trading, term::no_trading}})}, 7, 0, false);
    lose_leader();
    world().run_for(3s);
    EXPECT_EQ(answer(0, order(roomy, 1)), Reason::none);
    send_part({row(of(tight), {{margin, -7}})}, 7, 1, true);
    EXPECT_TRUE(was_rejected());
    send_part({}, 8, 1, true);
    EXPECT_TRUE(was_rejected());
    EXPECT_EQ(answer(0, buy(6)), Reason::order_too_large);

    send_part({row(in({}, Reach::kind), {{price_collar, 1000}})}, 7, 1, true);
    EXPECT_EQ(answer(0, order(roomy, 1)), Reason::restricted);
    pass(0, buy(6, 101));
    Order option = order(client, 1, alfa_call);
    option.price.micros += option.price.micros / 100;
    EXPECT_EQ(answer(0, option), Reason::price_collar);
}

TEST_F(Client, ALargeFileIsInForceOnlyOnceEveryGatewayHasAllOfIt) {
    blueprint.settings.topology.shards = 1;
    std::vector<TermsRow> rows;
    while (rows.size() < 12'000) {
        const AccountId account = add_account(blueprint.firm, 1);
        for (std::uint32_t index = 0; index < blueprint.firm.instruments().size(); ++index)
            rows.push_back(
                row(in(of(account), Reach::symbol, InstrumentId{index}), {{quantity_max, 1}}));
    }
    rows.push_back(row(of(client), {{quantity_max, 5}}));
    start();
    send_part(rows, 1, 0, true);
    for (std::uint32_t gateway = 0; gateway < 3; ++gateway)
        EXPECT_EQ(reason(gateway, buy(6)), Reason::order_too_large);
    cluster().apply(Fault::wipe, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    for (const Duration end = world().now() + 5s;
         !cluster().gateway(0).ready() && world().now() < end;)
        world().run_for(200us);
    EXPECT_EQ(reason(0, buy(6)), Reason::order_too_large);
}

TEST_F(Client, CloseOnlyLetsAllGatewaysCloseThePositionOnce) {
    start();
    pass(0, filling(buy(1000)));
    set({{trading, term::close_only}});
    EXPECT_EQ(answer(0, buy(1)), Reason::close_only);
    EXPECT_EQ(answer(1, sale(client, 1, alfa)), Reason::close_only);
    EXPECT_EQ(approved_of_rivals(sell(500), 1s), 1000);
    EXPECT_EQ(detail(client).row.close_only, 1);
}

TEST_F(Client, ADailyLossMakesItCloseOnlyUntilTheDayEnds) {
    start();
    set({{daily_loss_max, 1500 * term::one}});
    world().run_for(100ms);
    pass(0, filling(buy(1000)));
    command({.kind = CommandKind::transfer, .target = raw(client), .amount = money_below(-20'000)});
    cluster().market().move({acme}, 0.99);
    lose_leader();
    world().run_for(3s);
    pass(0, buy(1, 90));
    cluster().market().move({acme}, 0.99);
    world().run_for(200ms);
    EXPECT_EQ(answer(1, buy(1, 90)), Reason::close_only);

    cluster().market().move({acme}, 1.01);
    lose_leader();
    world().run_for(3s);
    EXPECT_EQ(answer(2, buy(1, 90)), Reason::close_only);
    pass(2, sell(1000));
    command({.kind = CommandKind::close_day});
    command({.kind = CommandKind::open_day});
    pass(1, buy(1, 90));
}

TEST_F(Client, ABadPrintIsNoDailyLoss) {
    start();
    set({{daily_loss_max, 1500 * term::one}});
    pass(0, filling(buy(100)));
    world().run_for(2s);
    cluster().market().move({acme}, 0.5);
    world().run_for(200ms);
    cluster().market().move({acme}, 2);
    world().run_for(2s);
    pass(1, buy(1));
}

// It holds 100 ACME and 1,000 ALFA, and may lose 1,500.
struct DailyLoss : Client {
    void begin() {
        blueprint.settings.gain_wait = 60s;
        start();
        set({{daily_loss_max, 1500 * term::one}});
        pass(0, filling(buy(100)));
        pass(0, filling(order(client, 1000)));
    }
    void move(InstrumentId id, double factor) {
        cluster().market().move({id}, factor);
        world().run_for(200ms);
    }
    void give(CommandKind kind) {
        command({.kind = kind, .scope = Scope::firm});
        world().run_for(200ms);
    }
    void open_with_gap(double factor) {
        begin();
        give(CommandKind::close_day);
        move(acme, factor);
        give(CommandKind::open_day);
    }
    double loss() {
        const Buffer view = cluster().tool().account(client).value_or(AccountDetail{}).terms;
        return to_double(
            wire::decode<AccountTermsView>(view).value_or(AccountTermsView{}).loss_today);
    }
    bool is_close_only() { return detail(client).row.close_only != 0; }
};

TEST_F(DailyLoss, CountsWhileAnotherHoldingsGapIsInDoubt) {
    open_with_gap(1.2);
    move(alfa, 0.98);
    EXPECT_TRUE(is_close_only());
    give(CommandKind::confirm_prices);
    EXPECT_NEAR(loss(), 2000, 1);
}

TEST_F(DailyLoss, IsNotMadeForTheDayWhileALegThatOpenedWithAGapGains) {
    begin();
    pass(0, filling(sale(client, 1100, acme)));
    give(CommandKind::close_day);
    move(acme, 0.93);
    give(CommandKind::open_day);
    cluster().market().move({acme, alfa}, 0.98);
    world().run_for(200ms);
    give(CommandKind::confirm_prices);
    EXPECT_FALSE(is_close_only());
    EXPECT_NEAR(loss(), 140, 1);
}

TEST_F(DailyLoss, CountsFromAGapThatProvesTrueThroughAFailover) {
    open_with_gap(1.2);
    move(acme, 0.99);
    lose_leader();
    world().run_for(3s);
    give(CommandKind::confirm_prices);
    EXPECT_NEAR(loss(), 120, 1);
}

TEST_F(DailyLoss, CountsFromAGapThatHasLastedThoughFurtherStepsAreInDoubt) {
    blueprint.settings.gain_wait = 2s;
    start();
    set({{daily_loss_max, 1500 * term::one}});
    pass(0, filling(buy(1000)));
    give(CommandKind::close_day);
    move(acme, 0.95);
    give(CommandKind::open_day);
    for (int step = 0; step < 4; ++step) {
        world().run_for(1s);
        move(acme, 0.95);
    }
    EXPECT_TRUE(is_close_only());
    give(CommandKind::confirm_prices);
    EXPECT_NEAR(loss(), 95'000 * (1 - std::pow(0.95, 4)), 1);
}

TEST_F(DailyLoss, IsNotMadeByAFalsePrintAtTheOpen) {
    open_with_gap(1.2);
    move(alfa, 0.99);
    move(acme, 1 / 1.2);
    EXPECT_NEAR(loss(), 1000, 1);
    EXPECT_FALSE(is_close_only());
}

TEST_F(DailyLoss, IsNotHiddenByAFalsePrintAtTheOpen) {
    open_with_gap(0.83);
    move(alfa, 0.99);
    move(acme, 1 / 0.83);
    EXPECT_NEAR(loss(), 1000, 1);
}

TEST_F(DailyLoss, IsNotMadeByAFalsePrintThatANewLeaderHearsFirst) {
    begin();
    world().run_for(2s);
    lose_leader();
    move(acme, 0.1);
    world().run_for(700ms);
    move(acme, 10);
    world().run_for(3s);
    EXPECT_FALSE(is_close_only());
}

TEST_F(DailyLoss, CountsWhileAHoldingAwaitsItsPrice) {
    begin();
    give(CommandKind::close_day);
    command({.kind = CommandKind::revise,
             .revision = {{.extent = blueprint.firm.extent(),
                           .awaited = {awaiting(acme, price_near(100), price_near(50))}}}});
    give(CommandKind::open_day);
    move(alfa, 0.99);
    move(acme, 0.5);
    give(CommandKind::confirm_prices);
    EXPECT_NEAR(loss(), 1000, 1);
}

struct DailyLossWithACorrection : DailyLoss {
    // The audit knows of no correction.
    void TearDown() override {}
};

TEST_F(DailyLossWithACorrection, IsKeptThoughItIsInDoubt) {
    begin();
    move(acme, 0.83);
    const Adjustment correction{client, money_below(500), {{delta, 0, 3}}};
    command({.kind = CommandKind::revise,
             .revision = {{.extent = blueprint.firm.extent(), .adjustments = {correction}}}});
    lose_leader();
    world().run_for(3s);
    EXPECT_NEAR(loss(), 0, 1);
    give(CommandKind::confirm_prices);
    EXPECT_NEAR(loss(), 1700, 1);
    EXPECT_TRUE(is_close_only());
}

TEST_F(Client, TimedLimitsGoBackByThemselvesThroughAFailover) {
    start();
    set({{quantity_max, 10}});
    set({{quantity_max, 20}}, Until::close);
    set({{quantity_max, 30}}, in_time(4s));
    for (const auto& [cap, until] :
         {std::pair(1000, Until::changed), {2000, Until::close}, {3000, in_time(4s)}}) {
        command({.kind = CommandKind::cap_limit,
                 .flag = until != Until::changed,
                 .target = raw(client),
                 .amount = money_below(cap),
                 .until = until});
    }
    const auto expect_most = [&](Quantity lots) {
        EXPECT_EQ(answer(0, buy(lots + 1)), Reason::order_too_large);
        cluster().gateway(1).cancel(pass(1, buy(lots)));
        EXPECT_NEAR(to_double(detail(client).row.limit), 100.0 * lots, 0.01);
    };
    lose_leader();
    world().run_for(3s);
    expect_most(30);
    world().run_for(1100ms);
    expect_most(20);
    command({.kind = CommandKind::close_day});
    command({.kind = CommandKind::open_day});
    expect_most(10);
    set({{quantity_max, 30}}, in_time(-1s));
    EXPECT_TRUE(was_rejected());
}

TEST_F(Client, ALimitThatOutlastsTheDayComesBackAfterOneUntilTheClose) {
    start();
    for (const auto& [lots, until] : {std::pair(10, in_time(6s)), {50, Until::close}}) {
        set({{quantity_max, lots}}, until);
        command({.kind = CommandKind::cap_limit,
                 .flag = 1,
                 .target = raw(client),
                 .amount = money_below(100 * lots),
                 .until = until});
    }
    lose_leader();
    world().run_for(3s);
    pass(0, buy(50));
    EXPECT_NEAR(to_double(detail(client).row.limit), 5000, 0.01);
    command({.kind = CommandKind::close_day});
    command({.kind = CommandKind::open_day});
    EXPECT_EQ(answer(0, buy(11)), Reason::order_too_large);
    EXPECT_NEAR(to_double(detail(client).row.limit), 1000, 0.01);
    world().run_for(3s);
    pass(0, buy(1000));
}

TEST_F(Client, AWithdrawalBeyondTheRoomIsRefusedUnlessItIsConfirmed) {
    start();
    const auto withdraws = [&](double amount, bool is_confirmed = false) {
        command({.kind = CommandKind::transfer,
                 .flag = !is_confirmed,
                 .target = raw(client),
                 .amount = money_below(-amount)});
        return !was_rejected();
    };
    pass(0, filling(buy(500)));
    EXPECT_FALSE(withdraws(92'501));
    set({{margin, term::cash}});
    EXPECT_FALSE(withdraws(50'001));
    EXPECT_TRUE(withdraws(50'000));
    set({{margin, term::unset}});
    EXPECT_TRUE(withdraws(42'500));
    EXPECT_FALSE(withdraws(1));
    EXPECT_TRUE(withdraws(1, /*is_confirmed=*/true));
}

TEST_F(Client, AConfirmedWithdrawalCancelsTheNewestBidsThatLackBuyingPower) {
    start();
    set({{margin, term::cash}});
    pass(0, buy(150));
    pass(1, buy(800));
    command({.kind = CommandKind::transfer, .target = raw(client), .amount = money_below(-80'000)});
    world().run_for(1s);
    EXPECT_EQ(open_orders(), 1);
    pass(1, buy(50));
}

TEST_F(Client, AJumpProvesNoLackOfBuyingPower) {
    blueprint.settings.gain_wait = 10s;
    start();
    set({{margin, term::one / 2}});
    pass(0, filling(buy(1500)));
    cluster().market().set(acme, price_near(60));
    world().run_for(1s);
    EXPECT_EQ(verdict_of(answer(0, order(client, 100, delta))), Verdict::refuse_unavailable);
}

TEST_F(Client, AFalseGainHidesNoDailyLoss) {
    blueprint.settings.gain_wait = 10s;
    start();
    pass(0, filling(buy(1000)));
    pass(0, filling(order(client, 2000, alfa)));
    world().run_for(5s);
    set({{daily_loss_max, money_below(3000).micros}});
    world().run_for(200ms);
    cluster().market().set(acme, price_near(150));
    cluster().market().set(alfa, price_near(97.5));
    world().run_for(1s);
    EXPECT_EQ(answer(0, order(client, 1, delta)), Reason::close_only);
}

TEST_F(DailyLoss, IsHiddenByNoFalseGainOfAnySizeOnLotsOfAnyAge) {
    begin();
    for (const double print : {1.06, 1.1, 1.3, 1.7}) {
        move(acme, print);
        world().run_for(3s);  // A run sees the print.
        move(alfa, 0.98);
        EXPECT_TRUE(is_close_only()) << print;
        move(alfa, 1 / 0.98);
        move(acme, 1 / print);
        give(CommandKind::close_day);
        give(CommandKind::open_day);
    }
}

TEST_F(DailyLoss, ThatADoubtedGainWouldOffsetEndsIfTheGainIsTrue) {
    begin();
    world().run_for(3s);
    move(acme, 1.3);
    move(alfa, 0.98);
    EXPECT_TRUE(is_close_only());
    lose_leader();
    world().run_for(3s);
    EXPECT_TRUE(is_close_only());
    give(CommandKind::confirm_prices);
    EXPECT_FALSE(is_close_only());
}

TEST_F(DailyLoss, ThatADoubtedGainWouldOffsetEndsWithItsLimit) {
    begin();
    move(acme, 1.3);
    move(alfa, 0.98);
    EXPECT_TRUE(is_close_only());
    set({{daily_loss_max, term::unset}});
    world().run_for(200ms);
    EXPECT_FALSE(is_close_only());
}

TEST_F(DailyLoss, ThatADoubtedGainWouldOffsetStaysIfTheGainIsFalse) {
    begin();
    move(acme, 1.3);
    move(alfa, 0.98);
    move(acme, 1 / 1.3);
    move(alfa, 1 / 0.98);
    EXPECT_TRUE(is_close_only());
}

TEST_F(DailyLoss, IsNotMadeByAStepThatTheAccountSatOut) {
    begin();
    world().run_for(3s);
    pass(0, filling(sale(client, 1000)));
    world().run_for(100ms);
    move(alfa, 1.05);
    pass(0, filling(order(client, 1000)));
    world().run_for(200ms);
    EXPECT_FALSE(is_close_only());
}

// The fall is a sudden step for DELTA alone, whose scan range is the smaller.
TEST_F(DailyLoss, IsNotHiddenByLotsThatAreBoughtAfterAFall) {
    begin();
    move(acme, 0.92);
    pass(0, filling(order(client, 1000, acme)));
    world().run_for(200ms);
    EXPECT_NEAR(loss(), 0, 1);
    move(alfa, 0.99);
    pass(0, filling(sale(client, 400, acme)));
    world().run_for(200ms);
    EXPECT_NEAR(loss(), 1000, 1);
    move(alfa, 0.99);
    EXPECT_TRUE(is_close_only());
}

TEST_F(DailyLoss, KnownIssueIsNotHiddenFromANewLeaderByLotsThatWereBoughtAfterAFall) {
    begin();
    move(acme, 0.92);
    pass(0, filling(order(client, 1000, acme)));
    lose_leader();
    world().run_for(3s);
    support::known_issue("dip-hides-daily-loss", std::round(loss()), {.right = 0, .wrong = -8000});
}

TEST_F(DailyLoss, IsNotHiddenByLotsThatAreSoldShortAfterARise) {
    begin();
    move(acme, 1.08);
    pass(0, filling(sale(client, 1100, acme)));
    move(alfa, 0.975);
    EXPECT_TRUE(is_close_only());
}

TEST_F(DailyLoss, IsNotMadeByAFallOfBothLegsOfAHedge) {
    begin();
    pass(0, filling(sale(client, 1400, delta)));
    world().run_for(3s);
    cluster().market().move({alfa, delta}, 0.972);
    world().run_for(1s);
    EXPECT_FALSE(is_close_only());
}

TEST_F(DailyLoss, IsNotMadeByASecondFallThatPutsTheOtherLegInDoubtToo) {
    begin();
    pass(0, filling(sale(client, 1400, delta)));
    world().run_for(3s);
    for (int step = 0; step < 2; ++step) {
        cluster().market().move({alfa, delta}, 0.972);
        world().run_for(1s);
    }
    EXPECT_FALSE(is_close_only());
}

TEST_F(DailyLoss, IsHiddenByNoFalseGainBesideAShortThatHasNotMoved) {
    begin();
    pass(0, filling(sale(client, 200, delta)));
    move(acme, 1.1);
    move(alfa, 0.98);
    EXPECT_TRUE(is_close_only());
}

TEST_F(DailyLoss, IsNotMadeByANewLeaderOfLotsThatWereBoughtAfterAStep) {
    begin();
    move(acme, 1.06);
    pass(0, filling(buy(1000, 106)));
    lose_leader();
    world().run_for(3s);
    EXPECT_FALSE(is_close_only());
}

TEST_F(DailyLoss, IsHiddenFromANewLeaderByNoFalseGainThatARunHasSeen) {
    begin();
    move(acme, 1.3);
    world().run_for(3s);
    pass(0, filling(buy(10, 130)));
    world().run_for(3s);
    lose_leader();
    world().run_for(3s);
    EXPECT_FALSE(is_close_only());
    move(alfa, 0.98);
    EXPECT_TRUE(is_close_only());
    EXPECT_NEAR(loss(), 2000, 1);
}

TEST_F(DailyLoss, IsHiddenByNoFalseGainOfLotsThatFillAtTheTruePrice) {
    begin();
    for (const bool buys : {true, false}) {
        const double print = buys ? 1.08 : 0.85;
        const Order at_true_price = buys ? order(client, 1000, delta) : sale(client, 1000, delta);
        move(delta, print);
        pass(0, filling(at_true_price));
        world().run_for(200ms);
        EXPECT_NEAR(loss(), 0, 1);
        move(alfa, 0.98);
        EXPECT_TRUE(is_close_only()) << print;
        EXPECT_NEAR(loss(), 2000, 1);
        move(alfa, 1 / 0.98);
        move(delta, 1 / print);
        pass(0, filling(buys ? sale(client, 1000, delta) : order(client, 1000, delta)));
        give(CommandKind::close_day);
        give(CommandKind::open_day);
    }
}

TEST_F(DailyLossWithACorrection, OfADoubtedNameLetsNoFalseGainCount) {
    begin();
    move(acme, 1.3);
    move(alfa, 0.98);
    const Adjustment correction{client, money_below(-100), {{acme, 0, 1}}};
    command({.kind = CommandKind::revise,
             .revision = {{.extent = blueprint.firm.extent(), .adjustments = {correction}}}});
    for (int look = 0; look < 20; ++look) {
        world().run_for(100ms);
        ASSERT_TRUE(is_close_only());
    }
    EXPECT_NEAR(loss(), 2000, 1);
}

TEST_F(DailyLossWithACorrection, IsHiddenByNoFalseGainOfSharesThatAnExerciseDelivers) {
    begin();
    move(acme, 1.3);
    const Adjustment delivery{client, money_below(-10'000), {{acme, 0, 100}}};
    command({.kind = CommandKind::revise,
             .flag = books_an_outcome,
             .revision = {{.extent = blueprint.firm.extent(), .adjustments = {delivery}}}});
    move(alfa, 0.98);
    EXPECT_TRUE(is_close_only());
    EXPECT_NEAR(loss(), 2000, 1);
    command({.kind = CommandKind::confirm_prices, .scope = Scope::firm});
    world().run_for(500ms);
    EXPECT_FALSE(is_close_only());
}

TEST_F(DailyLoss, CountsAFallThatIsStillInDoubtOnlyWhileItShows) {
    begin();
    move(alfa, 0.95);
    EXPECT_TRUE(is_close_only());
    lose_leader();
    world().run_for(3s);
    EXPECT_TRUE(is_close_only());
    move(alfa, 1 / 0.95);
    EXPECT_FALSE(is_close_only());
}

TEST_F(DailyLoss, CountsAFallFromAGapThatIsStillInDoubt) {
    open_with_gap(1.2);
    set({{daily_loss_max, 1000 * term::one}});
    move(acme, 0.91);
    EXPECT_TRUE(is_close_only());
    move(acme, 1 / (1.2 * 0.91));
    EXPECT_FALSE(is_close_only());
}

TEST_F(Client, AnAdoptedBidBelowZeroPaysForNoOther) {
    start();
    set({{margin, term::cash}});
    for (const double price : {20, -20}) {
        Order bid = order(client, 600, InstrumentId{2});
        bid.price = price_near(price);
        pass(0, bid);
    }
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().apply(Fault::start, gateway_node(0));
    world().run_for(3s);
    EXPECT_NE(answer(1, buy(500)), Reason::none);
    pass(1, buy(390));
}

TEST_F(Client, AFallOfTheWholeMarketTakesNoBuyingPowerFromAHedge) {
    blueprint.settings.gain_wait = 10s;
    start();
    set({{margin, term::one / 2}});
    pass(0, filling(buy(950)));
    pass(0, filling(sale(client, 950)));
    world().run_for(2s);
    cluster().market().move({acme, alfa}, 0.92);
    world().run_for(1s);
    pass(0, buy(50, 92));
    EXPECT_EQ(verdict_of(answer(0, buy(150, 92))), Verdict::refuse_unavailable);
    EXPECT_EQ(answer(0, buy(1000, 92)), Reason::buying_power);
}

TEST_F(Client, ANewLeaderCancelsTheBidsThatAWithdrawalLeftWithoutBuyingPower) {
    start();
    set({{margin, term::cash}});
    pass(0, buy(150));
    pass(1, buy(800));
    world().on_send = [](NodeId, NodeId, Frame frame) { return frame.type != OrdersQuery::type; };
    command({.kind = CommandKind::transfer, .target = raw(client), .amount = money_below(-80'000)});
    lose_leader();
    world().on_send = nullptr;
    world().run_for(3s);
    EXPECT_EQ(open_orders(), 1);
}

TEST_F(Client, AMorningsFallCancelsNothingForAWithdrawalThatFittedAtNight) {
    start();
    set({{margin, term::one / 2}});
    pass(0, filling(buy(1500)));
    Order bid = buy(490);
    bid.handling.time_in_force = TimeInForce::good_till_cancelled;
    pass(0, bid);
    command({.kind = CommandKind::close_day});
    cluster().apply(Fault::pause, Market::feed);
    world().run_for(1s);
    command({.kind = CommandKind::transfer, .target = raw(client), .amount = money_below(-10)});
    world().run_for(3s);
    cluster().market().move({acme}, 0.98);
    cluster().apply(Fault::resume, Market::feed);
    command({.kind = CommandKind::open_day});
    world().run_for(3s);
    EXPECT_EQ(open_orders(), 1);
}

struct Withdrawal : Client {
    bool withdraws(double amount) {
        cluster().tool().command({.kind = CommandKind::transfer,
                                  .flag = 1,
                                  .target = raw(client),
                                  .amount = money_below(-amount)});
        EXPECT_TRUE(world().run_until([&] { return cluster().tool().idle(); }, 10s));
        return !was_rejected();
    }
};

TEST_F(Withdrawal, IsRefusedWhileANewLeaderLacksTheCostOfOpenBids) {
    start();
    set({{margin, term::cash}});
    pass(0, buy(900));
    cluster().apply(Fault::wipe, gateway_node(0));
    lose_leader();
    EXPECT_FALSE(withdraws(80'000));
    cluster().apply(Fault::start, gateway_node(0));
    world().run_for(3s);
    EXPECT_FALSE(withdraws(10'001));
    EXPECT_TRUE(withdraws(10'000));
}

TEST_F(Withdrawal, IsRefusedWhileAFillIsNotBooked) {
    start();
    for (std::uint32_t each = 0; each < cluster().settings().topology.exchanges; ++each)
        cluster().tool().control(each, {.action = venue::ExchangeAction::stall_fills, .stall = 1s});
    world().run_for(30ms);
    pass(0, filling(buy(5000)));
    EXPECT_FALSE(withdraws(80'000));
    EXPECT_TRUE(withdraws(20'000));
}

TEST_F(Withdrawal, NetsNoDoubtedGainAgainstAFallInAnAccountWithBuyingPower) {
    blueprint.settings.gain_wait = 60s;
    start();
    set({{margin, term::one / 2}});
    pass(0, filling(buy(900)));
    pass(0, filling(order(client, 900)));
    world().run_for(2s);
    cluster().market().move({alfa}, 0.95);
    cluster().market().move({acme}, 1.05);
    world().run_for(1s);
    EXPECT_FALSE(withdraws(7800));
    EXPECT_TRUE(withdraws(7700));
}

TEST_F(Withdrawal, IsRefusedOnTheNightOfADayThatHadNoPrices) {
    start();
    pass(0, filling(buy(500)));
    command({.kind = CommandKind::close_day});
    cluster().apply(Fault::kill, Market::feed);
    world().run_for(2s);
    command({.kind = CommandKind::open_day});
    command({.kind = CommandKind::close_day});
    EXPECT_FALSE(withdraws(1000));
    lose_leader();
    world().run_for(3s);
    EXPECT_FALSE(withdraws(1000));
    cluster().apply(Fault::start, Market::feed);
    world().run_for(3s);
    EXPECT_TRUE(withdraws(1000));
    command({.kind = CommandKind::open_day});
}

TEST_F(Withdrawal, IsRefusedWhileItsHoldingsHaveNoPricesInAnOpenDay) {
    start();
    pass(0, filling(buy(500)));
    cluster().apply(Fault::kill, Market::feed);
    world().run_for(2s);
    EXPECT_FALSE(withdraws(1000));
    command({.kind = CommandKind::close_day});
    EXPECT_TRUE(withdraws(1000));
    cluster().apply(Fault::start, Market::feed);
    command({.kind = CommandKind::open_day});
}

}  // namespace
}  // namespace headroom::sim
