// Each kind of cancel against each fault. It stands until its order has ended, which happens once,
// and it touches no order that comes after the fault.
#include "scenario.h"

namespace headroom::sim {
namespace {

enum class Kind : std::uint8_t { one, mass, kill, deficit, close, disconnect };
enum class Trouble : std::uint8_t {
    none,
    paused_exchange,
    cut_exchange,
    lost_leader,
    cut_gateway,
    pending_amend
};

class CancelTable : public Scenario, public testing::WithParamInterface<std::tuple<Kind, Trouble>> {
protected:
    void begin(Trouble trouble, const Ticket& resting) {
        const NodeId exchange{Role::exchange, blueprint.settings.topology.exchange_of(alfa)};
        const auto apply = [&](Fault fault, Fault repair, NodeId node) {
            cluster().apply(fault, node);
            repair_ = {repair, node};
        };
        if (trouble == Trouble::paused_exchange) apply(Fault::pause, Fault::resume, exchange);
        if (trouble == Trouble::cut_exchange) apply(Fault::cut, Fault::heal, exchange);
        if (trouble == Trouble::cut_gateway) apply(Fault::cut, Fault::heal, gateway_node(0));
        if (trouble == Trouble::lost_leader) {
            apply(Fault::kill, Fault::start,
                  cluster().leader(blueprint.settings.topology.shard_of(account_)));
        }
        if (trouble != Trouble::pending_amend) return;
        apply(Fault::pause, Fault::resume, exchange);
        Order larger = resting.order;
        larger.quantity += 1;
        larger.replaces = {resting.answer->token, resting.order.quantity};
        ASSERT_TRUE(ask(0, larger).approved());
    }
    void cancel(Kind kind, const Token& token) {
        if (kind == Kind::one) cluster().gateway(0).cancel(token);
        if (kind == Kind::mass) cluster().gateway(0).cancel_all(account_, any_instrument);
        if (kind == Kind::kill) {
            command({.kind = CommandKind::kill,
                     .scope = Scope::account,
                     .flag = 1,
                     .target = raw(account_)});
        }
        if (kind == Kind::deficit) transfer(-10'000);
        if (kind == Kind::close) command({.kind = CommandKind::close_day});
        if (kind == Kind::disconnect) cluster().apply(Fault::kill, gateway_node(0));
    }
    void lift(Kind kind) {
        if (kind == Kind::kill)
            command(
                {.kind = CommandKind::revive, .scope = Scope::account, .target = raw(account_)});
        if (kind == Kind::deficit) transfer(10'000);
        if (kind == Kind::close) command({.kind = CommandKind::open_day});
        if (kind == Kind::disconnect) cluster().apply(Fault::start, gateway_node(0));
    }
    void transfer(double amount) {
        command({.kind = CommandKind::transfer,
                 .target = raw(account_),
                 .amount = money_below(amount)});
    }
    std::size_t ends() {
        return std::ranges::count(cluster().exchange_events(), venue::EventKind::cancelled,
                                  [](const ExchangeEvent& each) { return each.event.kind; });
    }

    AccountId account_ = geared;
    std::optional<std::pair<Fault, NodeId>> repair_;
};

TEST_P(CancelTable, Stands) {
    const auto [kind, trouble] = GetParam();
    start();
    Order bid = order(account_, 10);
    bid.handling.cancel_on_disconnect = kind == Kind::disconnect;
    const Ticket* resting = insist(0, bid, 500ms);
    ASSERT_NE(resting, nullptr);
    world().run_for(50ms);
    begin(trouble, *resting);
    cancel(kind, resting->answer->token);
    world().run_for(trouble == Trouble::pending_amend ? 50ms : 3 * blueprint.settings.lease_term);
    if (repair_) cluster().apply(repair_->first, repair_->second);
    // A mass cancel ends with its incarnation, or it could take later orders. Its caller asks
    // again.
    if (kind == Kind::mass && trouble == Trouble::cut_gateway) {
        ASSERT_TRUE(world().run_until(
            [&] {
                return cluster().gateway(0).ready() &&
                       cluster().gateway(0).incarnation() != resting->answer->token.incarnation;
            },
            5s));
        EXPECT_EQ(ends(), 0U);
        cancel(kind, {});
    }
    EXPECT_TRUE(world().run_until([&] { return ends() != 0; }, 5s));
    // In the very instant of the cancel, an order can come before the question to its gateway.
    if (kind == Kind::mass) world().run_for(1ms);
    lift(kind);
    ASSERT_TRUE(insist(1, order(account_, 10), 5s));
    world().run_for(1s);
    EXPECT_EQ(ends(), 1U);
    EXPECT_EQ(open_orders(), 1U);
}

INSTANTIATE_TEST_SUITE_P(
    All, CancelTable,
    testing::Combine(testing::Values(Kind::one, Kind::mass, Kind::kill, Kind::deficit, Kind::close,
                                     Kind::disconnect),
                     testing::Values(Trouble::none, Trouble::paused_exchange, Trouble::cut_exchange,
                                     Trouble::lost_leader, Trouble::cut_gateway,
                                     Trouble::pending_amend)));

}  // namespace
}  // namespace headroom::sim
