// Buying power takes a look at all that an account holds, so a leader takes few of those in a turn.
#include "protocol/terms_book.h"
#include "scenario.h"

namespace headroom::sim {
namespace {

class Basket : public Scenario {
protected:
    Basket() {
        blueprint.settings.topology.shards = 1;
        blueprint.settings.ring_records = 1 << 14;  // So that all of a basket can wait.
        while (stocks.size() < 2000) {
            const Instrument stock{fmt::format("S{}", stocks.size()), "metals",
                                   blueprint.firm.contract(alfa)};
            stocks.push_back(blueprint.firm.add(stock).value_or(alfa));
        }
    }
    void start_with_cash_accounts() {
        start();
        TermsRow all;
        all.values[Term::margin] = term::cash;
        command(command_for(all));
        world().on_send = [this](NodeId /*from*/, NodeId /*to*/, Frame frame) {
            if (frame.type != BudgetUpdate::type) return true;
            const auto update = wire::decode<BudgetUpdate>(frame.body).value_or(BudgetUpdate{});
            const std::size_t count = std::ranges::count_if(
                update.closings, [](const auto& each) { return each.key.right != Right::cash; });
            if (count != 0) grants.push_back(count);
            return true;
        };
    }
    void TearDown() override {
        world().on_send = nullptr;
        Scenario::TearDown();
    }
    std::map<Reason, int> send_at_once(const std::vector<Order>& orders) {
        std::vector<const Ticket*> tickets;
        tickets.reserve(orders.size());
        for (const Order& each : orders) tickets.push_back(&cluster().gateway(0).send(each, 400ms));
        world().run_for(500ms);
        std::map<Reason, int> answers;
        for (const Ticket* each : tickets)
            ++answers[each->answer ? each->answer->reason : Reason::gateway_down];
        return answers;
    }

    std::vector<InstrumentId> stocks;
    std::vector<std::size_t> grants;  // How many of lots each update had.
};

TEST_F(Basket, OfACashAccountIsJudgedInOneLookAndGetsExactlyWhatItCanPayFor) {
    const AccountId client = add_account(blueprint.firm, 25'050);
    start_with_cash_accounts();
    std::vector<Order> orders;
    for (const InstrumentId id : std::span(stocks).first(300))
        orders.push_back(order(client, 1, id));
    EXPECT_EQ(send_at_once(orders),
              (std::map<Reason, int>{{Reason::none, 250}, {Reason::buying_power, 50}}));
    EXPECT_EQ(grants.at(0), 300U);
}

TEST_F(Basket, OrdersOfManyWideAccountsAreJudgedOverSeveralTurns) {
    std::vector<Position> positions;
    for (const InstrumentId id : stocks) positions.push_back({.instrument = id, .quantity = 1});
    std::vector<AccountId> clients(20);
    for (AccountId& each : clients) each = add_account(blueprint.firm, 1e6, positions);
    start_with_cash_accounts();
    std::vector<Order> orders;
    orders.reserve(clients.size());
    for (const AccountId each : clients) orders.push_back(order(each, 1));
    EXPECT_EQ(send_at_once(orders), (std::map<Reason, int>{{Reason::none, 20}}));
    EXPECT_LE(std::ranges::max(grants), 13U);
}

}  // namespace
}  // namespace headroom::sim
