#include "scenario.h"

#include <cstdlib>

#include "venue/script.h"

namespace headroom::sim {

Scenario::Scenario() {
    Reference& firm = blueprint.firm = make_instruments();
    add_account(firm, 1e9);
    add_account(firm, 1e9);
    add_account(firm, 1300);
    add_account(firm, 0, {{alfa, 0, 100}});
    add_account(firm, 3000, {{alfa, 0, 1000}});
    add_account(firm, 3000, {{delta, 0, 1000}});
    add_account(firm, 100'000, {{alfa, 0, 1000}});
    blueprint.settings.tick = Settings{}.tick;
    if (std::getenv("HEADROOM_NARRATE") != nullptr) blueprint.log = stdout;
}

void Scenario::start() {
    traders_.emplace(cluster_.emplace(1, blueprint), 2);
    const Result<> ready = cluster_->wait_until_ready();
    if (!ready) throw std::runtime_error(ready.error());
    world().run_for(300ms);
}

void Scenario::TearDown() {
    if (!cluster_ || HasFatalFailure()) return;
    const auto findings = cluster_->finish();
    ASSERT_TRUE(findings) << findings.error();
    EXPECT_TRUE(findings->clean()) << testing::PrintToString(findings->examples);
}

Order Scenario::order(AccountId account, Quantity quantity, InstrumentId instrument) {
    return traders_->plain_order(account, instrument, Side::buy, quantity);
}

Order Scenario::sale(AccountId account, Quantity quantity, InstrumentId instrument) {
    return traders_->plain_order(account, instrument, Side::sell, quantity);
}

Order Scenario::closing(AccountId account, Quantity quantity, InstrumentId instrument) {
    Order order = sale(account, quantity, instrument);
    order.closes = true;
    return order;
}

Order Scenario::filling(Order order) {
    order.venue_data = venue::fill_after(1000, order.quantity);
    return order;
}

const Ticket& Scenario::ask(std::uint32_t gateway, const Order& order, Duration patience) {
    const Ticket& ticket = cluster_->gateway(gateway).send(order, patience);
    if (!world().run_until([&] { return ticket.answer.has_value(); }, patience + 1s)) {
        throw std::runtime_error("an order got no answer");
    }
    return ticket;
}

Reason Scenario::reason(std::uint32_t gateway, const Order& order, Duration patience) {
    return ask(gateway, order, patience).answer.value_or(Answer{}).reason;
}

const Ticket* Scenario::insist(std::uint32_t gateway, const Order& order, Duration timeout) {
    for (const Duration deadline = world().now() + timeout; world().now() <= deadline;) {
        const Ticket& ticket = ask(gateway, order);
        if (ticket.approved()) return &ticket;
        world().run_for(10ms);
    }
    return nullptr;
}

Quantity Scenario::approved_of_rivals(const Order& order, Duration patience) {
    std::vector<const Ticket*> rivals(blueprint.settings.topology.gateways);
    for (std::uint32_t gateway = 0; gateway < rivals.size(); ++gateway) {
        rivals[gateway] = &cluster().gateway(gateway).send(order, patience);
    }
    world().run_for(patience + 100ms);
    return std::ranges::count_if(rivals, &Ticket::approved) * order.quantity;
}

std::size_t Scenario::denials_during(Duration time) {
    std::size_t denials = 0;
    for (const Duration end = world().now() + time; world().now() < end; world().run_for(10ms)) {
        for (std::uint32_t gateway = 0; gateway < blueprint.settings.topology.gateways; ++gateway) {
            for (const AccountId account : {roomy, roomy_too}) {
                Order small = order(account, 2);
                small.venue_data = venue::fill_after(20'000, 1);
                denials += ask(gateway, small).approved() ? 0 : 1;
            }
        }
    }
    return denials;
}

void Scenario::command(const Command& command) {
    const std::uint64_t id = cluster_->tool().command(command);
    ASSERT_TRUE(world().run_until([&] { return cluster_->tool().finished(id); }, 3s));
}

AccountDetail Scenario::detail(AccountId account) {
    const auto details = cluster_->tool().accounts(raw(account) + 1);
    if (!details) throw std::runtime_error("a shard does not answer");
    return details->back();
}

Quantity Scenario::position(AccountId account, InstrumentId instrument) {
    const std::vector<Position> held = detail(account).positions;
    const auto found = std::ranges::find(held, instrument, &Position::instrument);
    return found == held.end() ? 0 : found->quantity;
}

std::uint64_t Scenario::open_orders() {
    std::uint64_t open = 0;
    for (std::uint32_t index = 0; index < blueprint.settings.topology.exchanges; ++index) {
        const auto view = cluster_->tool().exchange(index);
        if (!view) throw std::runtime_error("an exchange does not answer");
        open += view->open_orders;
    }
    return open;
}

std::vector<Traced> Scenario::traced(TraceKind kind, Duration since) {
    std::vector<Traced> found = cluster_->traces();
    std::erase_if(found,
                  [&](const Traced& each) { return each.trace.kind != kind || each.time < since; });
    return found;
}

}  // namespace headroom::sim
