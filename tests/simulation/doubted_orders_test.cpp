// An open order holds what it may truly need, and proves no more than it surely does.
#include "bad_print.h"

namespace headroom::sim {
namespace {

using DoubtedOrder = BadPrint;

TEST_F(DoubtedOrder, IsFreedByNoJump) {
    const AccountId account = add_account(blueprint.firm, 30'000, {});
    start();
    ASSERT_TRUE(ask(1, order(account, 1000), 200ms).approved());
    print(alfa, 80, 100ms);
    confirm(1s);
    ASSERT_FALSE(may_spend(account));
    print(alfa, 110, 1s);
    EXPECT_FALSE(may_spend(account));
    confirm(1s);
    EXPECT_TRUE(may_spend(account));
}

TEST_F(DoubtedOrder, IsNotBlockedByItsChargeAtAHighPrint) {
    start();
    print(alfa, 150, 1s);
    EXPECT_EQ(reason(0, sale(tight, 100), 200ms), Reason::price_move);
    confirm(1s);
    EXPECT_EQ(reason(0, sale(tight, 100), 200ms), Reason::no_headroom);
}

TEST_F(DoubtedOrder, HoldsNoMoreAfterAMoveInItsFavour) {
    const Contract far{.underlying = alfa,
                       .kind = InstrumentKind::put,
                       .multiplier = 100,
                       .scan_range = 0.12,
                       .strike = 82,
                       .expiry_days = 30,
                       .volatility = 0.25};
    const InstrumentId put =
        blueprint.firm.add(Instrument{"FAR", blueprint.firm.instrument(alfa).sector, far}).value();
    const AccountId account = add_account(blueprint.firm, 12'000, {});
    start();
    Order offer = sale(account, 100, put);
    offer.price = price_near(0.05);
    const Ticket* resting = insist(0, offer, 1s);
    ASSERT_TRUE(resting);
    print(alfa, 105, 100ms);
    confirm();
    EXPECT_TRUE(insist(0, order(account, 160, delta), 2s));
    offer.quantity = 400;
    const Ticket& larger = cluster().gateway(0).amend(*resting, offer, 200ms);
    world().run_for(300ms);
    EXPECT_FALSE(larger.approved());
}

TEST_F(DoubtedOrder, OfAGatewayThatIsNotHeardProvesNoAccountFull) {
    const AccountId account = add_account(blueprint.firm, 100'000, {});
    start();
    const Ticket& bid = ask(0, order(account, 8000), 200ms);
    ASSERT_TRUE(bid.approved());
    world().run_for(1s);
    cluster().apply(Fault::kill, gateway_node(0));
    cluster().gateway(1).cancel(bid.answer.value_or(Answer{}).token);
    world().run_for(200ms);
    Reason answer = Reason::recalled;
    for (int turn = 0; turn < 100 && verdict_of(answer) == Verdict::refuse_unavailable; ++turn) {
        answer = reason(1, order(account, 8000));
        world().run_for(50ms);
    }
    EXPECT_EQ(answer, Reason::none);
    cluster().apply(Fault::start, gateway_node(0));
}

}  // namespace
}  // namespace headroom::sim
