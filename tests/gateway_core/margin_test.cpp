// Whole clusters, judged by nothing but the model: however the approved orders fill, on whichever
// gateways, margin stays within equity.
#include <gtest/gtest.h>

#include "model/models.h"
#include "simulation/cluster.h"
#include "simulation/firm.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

constexpr AccountId account{0};
constexpr std::uint32_t gateways = 3;

// One tight account, whose orders either rest or fill whole.
class Trader {
public:
    Trader(std::uint64_t seed, const model::Model& model, Reference firm)
        : model_(model), random_(seed), cluster_(seed, blueprint_of(std::move(firm))) {
        EXPECT_TRUE(cluster_.wait_until_ready());
        wait(300ms);
    }

    Cluster& cluster() { return cluster_; }
    void wait(Duration time) { cluster_.world().run_for(time); }

    const Ticket& send(std::uint32_t gateway, Order order, Duration patience) {
        const model::Holding lot = holding(order.instrument, 1);
        const double through = random_.chance(0.8) ? 0 : random_.between(0.0, 0.02);
        const double value = model::value_of(lot.contract, lot.underlying_price);
        order.price = price_near(value + std::abs(value) * through * sign_of(order.side));
        return *sent_.emplace_back(gateway, &cluster_.gateway(gateway).send(order, patience))
                    .second;
    }

    // Orders of about this margin, in all gateways at nearly the same time.
    void send_burst(double margin, bool in_one_name) {
        for (int count = 0; count < 5; ++count) {
            const InstrumentId id{in_one_name ? 0 : random_.below(firm().instruments().size())};
            const model::Outcome lot = model::run_from_tables({{}, {holding(id, 1)}});
            const double lots =
                margin * random_.between(0.05, 1.1) / (to_double(lot.equity - lot.limit) + 1);
            Order order{.account = account,
                        .instrument = id,
                        .side = random_.chance(0.5) ? Side::buy : Side::sell,
                        .quantity = 1 + static_cast<Quantity>(lots)};
            if (random_.chance(0.3))
                order.venue_data = venue::fill_after(random_.below(20'000), order.quantity);
            send(random_.below(gateways), order, random_.chance(0.7) ? 30ms : 0ms);
            if (random_.chance(0.5)) wait(random_.between(0ms, 15ms));
        }
    }

    void cancel_all_but(std::size_t kept) {
        std::vector<Sent> resting = open();
        while (resting.size() > kept) {
            std::swap(resting[random_.below(resting.size())], resting.back());
            cluster_.gateway(resting.back().first)
                .cancel(resting.back().second->answer.value_or(Answer{}).token);
            resting.pop_back();
        }
    }

    // The least limit after any choice of the open orders has filled. A limit is concave in what
    // fills, so no part of an order does worse.
    [[nodiscard]] double worst_limit() const {
        model::Portfolio filled{model::opening_cash(firm(), firm().account(account))};
        for (std::uint32_t id = 0; id < firm().instruments().size(); ++id) {
            filled.holdings.push_back(holding(InstrumentId{id}, 0));
        }
        for (const Position& each : firm().account(account).positions) {
            filled.holdings[raw(each.instrument)].quantity += each.quantity;
        }
        for (const auto& [gateway, ticket] : sent_) {
            if (ticket->last_report == ReportKind::fill) book(filled, ticket->order);
        }
        return worst_limit(filled, open());
    }

    [[nodiscard]] std::size_t approvals() const {
        return std::ranges::count_if(sent_,
                                     [](const Sent& each) { return each.second->approved(); });
    }

private:
    using Sent = std::pair<std::uint32_t, const Ticket*>;

    [[nodiscard]] Blueprint blueprint_of(Reference firm) const {
        Blueprint blueprint{.firm = std::move(firm)};
        blueprint.settings.topology.gateways = gateways;
        blueprint.settings.topology.shards = 1;
        blueprint.settings.tick = 1ms;
        blueprint.policies.model = &model_;
        return blueprint;
    }

    [[nodiscard]] const Reference& firm() const { return cluster_.firm(); }
    [[nodiscard]] model::Holding holding(InstrumentId id, Quantity quantity) const {
        const Contract& contract = firm().contract(id);
        return {id, 0, quantity, market_.price(contract.underlying), contract};
    }
    [[nodiscard]] std::vector<Sent> open() const {
        std::vector<Sent> found = sent_;
        std::erase_if(found, [](const Sent& each) {
            return !each.second->approved() || each.second->last_report;
        });
        return found;
    }

    static void book(model::Portfolio& portfolio, const Order& order) {
        model::Holding& held = portfolio.holdings[raw(order.instrument)];
        const Quantity lots = signed_quantity(order.side, order.quantity);
        held.quantity += lots;
        portfolio.cash -= money_above(static_cast<double>(lots) * held.contract.multiplier *
                                      to_double(order.price));
    }
    [[nodiscard]] double worst_limit(model::Portfolio portfolio, std::span<const Sent> open) const {
        if (open.empty()) return to_double(model_.opening_run(portfolio).limit);
        const double without = worst_limit(portfolio, open.subspan(1));
        book(portfolio, open.front().second->order);
        return std::min(without, worst_limit(portfolio, open.subspan(1)));
    }

    const model::Model& model_;
    Random random_;
    Cluster cluster_;
    Market& market_ = cluster_.market();
    std::vector<Sent> sent_;
};

Reference firm_with(const model::Model& model, double limit, std::vector<Position> positions) {
    Reference firm = make_instruments();
    Account holder{.name = "A", .desk = "D", .positions = std::move(positions)};
    holder.equity =
        money_below(limit) - model.opening_run(model::opening_portfolio(firm, holder)).limit;
    EXPECT_TRUE(firm.add(holder));
    return firm;
}

std::vector<Position> draw_positions(Random& random) {
    std::vector<Position> positions;
    for (std::uint32_t id = 0; id < make_instruments().instruments().size(); ++id) {
        const Quantity size = 1 + random.below(400);
        if (random.chance(0.4))
            positions.push_back({InstrumentId{id}, 0, random.chance(0.6) ? size : -size});
    }
    return positions;
}

// Every name moves by more than the threshold, and the future now and then goes through zero.
void move_prices(Market& market, Random& random) {
    for (const InstrumentId id : market.underlyings()) {
        const double move = random.between(0.01, 0.04) * (random.chance(0.5) ? 1 : -1);
        market.set(id, price_near(to_double(market.price(id)) * (1 + move)));
    }
    if (random.chance(0.2)) market.set(InstrumentId{2}, price_near(random.between(-10.0, 20.0)));
}

class Margin : public testing::TestWithParam<const model::Model*> {};

// Prices can take an account past its limit, but then no order may take it further.
TEST_P(Margin, StaysWithinEquityHoweverApprovedOrdersFill) {
    constexpr double limit = 2000;
    std::size_t approvals = 0;
    int close_calls = 0;
    for (std::uint64_t seed = 0; seed < 60; ++seed) {
        Random random(seed);
        const double opening_limit = seed % 6 == 5 ? -300 : limit;
        const bool in_one_name = seed % 5 < 2;  // Where even summed charges can use all the limit.
        Trader trader(seed, *GetParam(),
                      firm_with(*GetParam(), opening_limit,
                                in_one_name ? std::vector<Position>{} : draw_positions(random)));
        Cluster& cluster = trader.cluster();
        for (int burst = 0; burst < 16; ++burst) {
            trader.cancel_all_but(random.below(4));
            if (seed % 2 == 1 && random.chance(0.3)) move_prices(cluster.market(), random);
            trader.wait(40ms);
            const double before = trader.worst_limit();
            if (seed % 4 >= 2 && burst % 8 == 3) {
                const NodeId leader = cluster.leader(0);
                cluster.world().after(random.between(0ms, 20ms),
                                      [&, leader] { cluster.apply(Cluster::Fault::kill, leader); });
                cluster.world().after(
                    500ms, [&, leader] { cluster.apply(Cluster::Fault::start, leader); });
            }
            trader.send_burst(before > 0 && random.chance(0.7) ? before : limit, in_one_name);
            trader.wait(80ms);
            const double after = trader.worst_limit();
            ASSERT_GE(after, std::min(before, 0.0) - 1e-3)
                << "seed " << seed << ", burst " << burst;
            close_calls += before > 0 && after < before / 4 ? 1 : 0;
        }
        approvals += trader.approvals();
    }
    EXPECT_GT(approvals, 300U);
    EXPECT_GT(close_calls, 20);
}

INSTANTIATE_TEST_SUITE_P(, Margin,
                         testing::Values(&model::stand_in, &model::by_squares, &model::together),
                         [](const auto& each) {
                             return (std::array{"StandIn", "BySquares", "Together"}[each.index]);
                         });

// The hedge uses no money, but a takeover makes it lose in every scenario.
TEST(SilentGateway, ItsOrdersOnSlackAreTakenToRiseWithPrices) {
    constexpr InstrumentId alfa{0};
    constexpr InstrumentId bravo{1};
    Trader trader(1, model::stand_in, firm_with(model::stand_in, 3000, {{alfa, 0, 5000}}));
    const Order hedge{
        .account = account, .instrument = bravo, .side = Side::sell, .quantity = 3000};
    const Ticket& resting = trader.send(0, hedge, 100ms);
    trader.wait(300ms);
    ASSERT_TRUE(resting.approved());

    trader.cluster().apply(Cluster::Fault::cut, {Role::gateway, 0});
    trader.wait(250ms);
    trader.cluster().market().set(bravo, price_near(50));
    trader.wait(50ms);
    ASSERT_LT(trader.worst_limit(), -10'000);
    const Ticket& buy =
        trader.send(1, {.account = account, .instrument = alfa, .quantity = 10}, {});
    trader.wait(10ms);
    EXPECT_FALSE(buy.approved());
}

// No report of that gateway reaches the new leader, and the takeover comes only under it.
TEST(SilentGateway, ANewLeaderDoubtsTheOrdersOfAGatewayThatItNeverHears) {
    constexpr InstrumentId alfa{0};
    constexpr InstrumentId bravo{1};
    Trader trader(1, model::stand_in, firm_with(model::stand_in, 3000, {{alfa, 0, 5000}}));
    Cluster& cluster = trader.cluster();
    const auto buy_passes = [&] {
        const Ticket& buy =
            trader.send(1, {.account = account, .instrument = alfa, .quantity = 10}, {});
        trader.wait(10ms);
        return buy.approved();
    };
    const Order hedge{
        .account = account, .instrument = bravo, .side = Side::sell, .quantity = 3000};
    const Ticket& resting = trader.send(0, hedge, 100ms);
    trader.wait(300ms);
    ASSERT_TRUE(resting.approved());

    const NodeId leader = cluster.leader(0);
    cluster.apply(Cluster::Fault::cut, {Role::gateway, 0});
    cluster.apply(Cluster::Fault::kill, leader);
    trader.wait(500ms);
    ASSERT_NE(cluster.leader(0), leader);
    ASSERT_TRUE(buy_passes());

    cluster.market().set(bravo, price_near(50));
    trader.wait(50ms);
    ASSERT_LT(trader.worst_limit(), -10'000);
    // The reclaim shows the deficit, which cancels the hedge.
    const auto is_reclaim = [](const Traced& each) {
        return each.trace.kind == TraceKind::reclaimed;
    };
    for (int step = 0; std::ranges::none_of(cluster.traces(), is_reclaim); ++step) {
        ASSERT_FALSE(buy_passes()) << step;
        ASSERT_LT(step, 200);
    }
}

// The ledger has only the sale, and the gateway only the buy. The one must not stand for the other.
TEST(FillsOnTheirWay, AreNotMatchedWithThoseOfAnotherExchange) {
    constexpr InstrumentId alfa{0};
    constexpr InstrumentId bravo{1};
    Trader trader(1, model::stand_in, firm_with(model::stand_in, 1300, {{alfa, 0, 1000}}));
    const auto passes = [&](InstrumentId id, Side side, Quantity lots, std::uint64_t fate) {
        const Order order{.account = account,
                          .instrument = id,
                          .side = side,
                          .quantity = lots,
                          .venue_data = fate};
        const Ticket& ticket = trader.send(0, order, 30ms);
        trader.wait(35ms);
        return ticket.approved();
    };
    ASSERT_TRUE(passes(alfa, Side::sell, 100, venue::fill_after(100'000, 100)));
    ASSERT_TRUE(passes(bravo, Side::buy, 200, venue::fill_after(65'000, 200)));
    World& world = trader.cluster().world();
    world.stall({Role::exchange, 0}, {Role::gateway, 0}, 190ms);
    world.stall({Role::exchange, 1}, trader.cluster().leader(0), 190ms);
    trader.wait(60ms);
    // The two fills leave the limit at 1,300, which has room for either of these.
    const bool first = passes(bravo, Side::buy, 200, 0);
    EXPECT_NE(passes(bravo, Side::buy, 150, 0), first);
}

}  // namespace
}  // namespace headroom::sim
