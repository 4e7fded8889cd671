// A run that leaves less than an allowance that is still out can't complete yet. Until it has, the
// last one binds, even if it is the lower.
#include "model/models.h"
#include "scenario.h"

namespace headroom::sim {
namespace {

// ALFA's price, and DELTA's when the run arrives. By then the account is stopped, or still open.
class WaitingRun : public Scenario, public testing::WithParamInterface<std::tuple<int, int>> {
protected:
    // ALFA has made a gain that no run has seen. Gateway 0 bids for DELTA, gateway 2 for a little
    // ALFA, and gateway 1 hears no more of the ledger, so its allowance stays out for a lease term.
    WaitingRun() {
        blueprint.settings.topology.gateways = 3;
        blueprint.run_time = 20ms;
        blueprint.run_time_per_holding = {};
        blueprint.policies.model = &model::by_limit;  // So gateways hold only money.
        start();
        for (int turn = 0; turn < 1400; ++turn) EXPECT_TRUE(insist(0, order(holder, 4, delta), 1s));
        for (int turn = 0; turn < 100; ++turn) {
            if (const Ticket* ticket = insist(2, order(holder, 1), 1s))
                quotes_.push_back(ticket->answer.value_or(Answer{}).token);
        }
        with_workers(Fault::pause);
        slide(alfa, 100, std::get<0>(GetParam()), 2s);
        for (std::uint32_t index = 0; index < blueprint.settings.topology.ledgers; ++index)
            world().cut({Role::ledger, index}, gateway_node(1));
        cluster().record(Fault::cut, gateway_node(1));
    }

    void with_workers(Fault fault) {
        for (std::uint32_t index = 0; index < blueprint.settings.topology.risk_workers; ++index)
            cluster().apply(fault, {Role::risk, index});
    }
    void slide(InstrumentId name, double from, double to, Duration time) {
        const auto steps = time / 2ms;
        for (int step = 1; step <= steps; ++step, world().run_for(2ms))
            cluster().market().set(name, price_near(from + (to - from) * step / steps));
    }
    // It spends what a quote has just freed, so it needs no grant.
    void requote() {
        ASSERT_FALSE(quotes_.empty());
        cluster().gateway(2).cancel(quotes_.back());
        quotes_.pop_back();
        world().run_for(2ms);
        ask(2, order(holder, 1));
    }

    AccountId holder = add_account(blueprint.firm, 100'000, {{alfa, 0, 10'000}});

private:
    std::vector<Token> quotes_;
};

INSTANTIATE_TEST_SUITE_P(Each, WaitingRun,
                         testing::Combine(testing::Values(101, 102, 104),
                                          testing::Values(65, 64, 63, 62, 61)));

TEST_P(WaitingRun, GivesNoRoom) {
    const double price = std::get<1>(GetParam());
    slide(delta, 75, price, 100ms);
    with_workers(Fault::resume);
    world().run_for(200ms);
    for (int step = 0; step < 100; ++step) {
        cluster().market().set(delta, price_near(price - 0.05 * step));
        requote();
    }
    cluster().apply(Fault::heal, gateway_node(1));
    slide(delta, price - 5, 75, 200ms);
    EXPECT_TRUE(insist(2, order(holder, 1), 3s));
    EXPECT_GT(detail(holder).row.limit, money_above(105'000)) << "the run never completed";
}

}  // namespace
}  // namespace headroom::sim
