#include "simulation/traders.h"

#include "model/run.h"
#include "model/underlyings.h"
#include "protocol/exchange.h"
#include "venue/script.h"

namespace headroom::sim {

Traders::Traders(Cluster& cluster, std::uint32_t spared_accounts)
    : cluster_(cluster),
      random_(cluster.world().random().split()),
      spared_accounts_(spared_accounts),
      hot_account_(unspared_account()) {}

void Traders::trade(Duration length, Duration mean_gap) {
    // Bursts put several orders between two turns of a gateway's agent.
    const Duration gap = random_.between(1us, random_.chance(0.5) ? 100us : 4 * mean_gap);
    if (gap > length) return;
    cluster_.world().after(gap, [this, left = length - gap, mean_gap] {
        act();
        trade(left, mean_gap);
    });
}

void Traders::act() {
    Terminal& terminal = random_terminal();
    const double choice = random_.fraction();
    if (choice < 0.6 || terminal.tickets().empty()) return send_new(terminal);
    if (choice < 0.68) return send_closing(terminal);
    if (choice < 0.685) {
        const AccountId account = random_account();
        return terminal.cancel_all(account,
                                   random_.chance(0.5) ? random_instrument() : any_instrument);
    }

    const std::size_t count = terminal.tickets().size();
    const std::size_t reach = std::min<std::size_t>(count, random_.chance(0.8) ? 10 : 200);
    const Ticket& earlier = terminal.tickets()[count - 1 - random_.below(reach)];
    if (!earlier.answer) return;
    if (choice < 0.74) {
        terminal.retry(earlier);
    } else if (earlier.approved() && choice < 0.88) {
        send_amend(terminal, earlier);
    } else if (earlier.approved()) {
        terminal.cancel(earlier.answer->token);
    }
}

Terminal& Traders::random_terminal() {
    return cluster_.gateway(random_.below(cluster_.settings().topology.gateways));
}

InstrumentId Traders::random_instrument() {
    return InstrumentId{random_.below(cluster_.firm().instruments().size())};
}

Side Traders::random_side() { return random_.chance(0.5) ? Side::buy : Side::sell; }

AccountId Traders::unspared_account() {
    const std::size_t count = cluster_.firm().accounts().size() - spared_accounts_;
    return AccountId{spared_accounts_ + random_.below(count)};
}

AccountId Traders::random_account() {
    if (random_.chance(0.4)) return hot_account_;
    return AccountId{random_.below(cluster_.firm().accounts().size())};
}

Order Traders::plain_order(AccountId account, InstrumentId instrument, Side side,
                           Quantity quantity) const {
    const Contract contract =
        model::at_tick(cluster_.firm().contract(instrument), cluster_.market().price(instrument));
    const double value = model::value_of(contract, cluster_.market().price(contract.underlying));
    return {.account = account,
            .instrument = instrument,
            .side = side,
            .quantity = quantity,
            .price = price_near(std::max(value, 0.01))};
}

std::uint64_t Traders::random_fate(Quantity quantity) {
    using venue::Fate;
    constexpr std::array fates{Fate::rest, Fate::fill,          Fate::fill,          Fate::fill,
                               Fate::fill, Fate::fill_in_parts, Fate::fill_in_parts, Fate::reject};
    const Fate fate = random_.pick(fates);
    const auto life_us = static_cast<std::uint32_t>(random_.spread(100us, 3s) / 1us);
    const Quantity filled = random_.chance(0.6) ? 0 : 1 + random_.below(2 * quantity);
    return venue::pack({fate, life_us, static_cast<std::uint32_t>(std::min(filled, quantity))});
}

Order Traders::random_order(AccountId account, InstrumentId instrument, Side side) {
    const Quantity quantity = 1 + random_.below(random_.chance(0.9) ? 15 : 150);
    Order order = plain_order(account, instrument, side, quantity);
    order.price = price_near(to_double(order.price) * random_.between(0.992, 1.008));
    if (random_.chance(0.15)) order.price = market_price;
    order.venue_data = random_fate(quantity);
    return order;
}

// Stops lie on both sides of the market, and near enough for it to reach many of them.
Handling Traders::random_handling(const Order& order) {
    Handling handling{.time_in_force = static_cast<TimeInForce>(random_.below(5)),
                      .post_only = random_.chance(0.2),
                      .cancel_on_disconnect = random_.chance(0.3)};
    if (random_.chance(0.3)) handling.display_quantity = static_cast<int>(1 + random_.below(5));
    if (random_.chance(0.4)) {
        const Price now = plain_order(order.account, order.instrument, order.side, 1).price;
        handling.stop_price = price_near(to_double(now) * random_.between(0.98, 1.02));
    }
    return handling;
}

void Traders::send_new(Terminal& terminal) {
    const AccountId account = random_account();
    const InstrumentId instrument = random_instrument();
    Order order = random_order(account, instrument, random_side());
    if (random_.chance(0.25)) {
        do {
            order.handling = random_handling(order);
        } while (!can_be_worked(order));
    }
    if (cluster_.firm().contract(instrument).tick != TickSize::none && random_.chance(0.1))
        terminal.miss_a_tick();
    terminal.send(order, random_.chance(0.1) ? 30ms : 0ms);
}

void Traders::rest_ladder(Terminal& terminal) {
    const AccountId account = unspared_account();
    const InstrumentId instrument = random_instrument();
    const double scan_range = cluster_.firm().contract(instrument).scan_range;
    const Side side = random_side();
    // Halving sizes fill whatever room there is. The rungs come first, while they fit.
    for (Quantity quantity : {1, 1, 1, 2, 2, 4096, 2048, 1024, 512, 256, 128, 64, 32, 16, 8}) {
        Order order = plain_order(account, instrument, side, quantity);
        const double through =
            quantity > 2 ? -0.1 * random_.fraction() : random_.between(-2.0, 1.2);
        const double factor = std::exp(sign_of(side) * through * scan_range);
        order.price = price_near(to_double(order.price) * factor);
        terminal.send(order, 100ms);
    }
}

void Traders::send_closing(Terminal& terminal) {
    const AccountId account = random_account();
    const std::vector<Position>& positions = cluster_.firm().account(account).positions;
    if (positions.empty()) return;
    const Position& position = random_.pick(positions);
    Order order =
        random_order(account, position.instrument, position.quantity > 0 ? Side::sell : Side::buy);
    order.closes = true;
    terminal.send(order, 50ms);
}

// The token may well be out of date, or have an amend pending.
void Traders::send_amend(Terminal& terminal, const Ticket& original) {
    Order amend =
        random_order(original.order.account, original.order.instrument, original.order.side);
    amend.replaces = {original.answer.value_or(Answer{}).token, original.order.quantity};
    if (random_.chance(0.9)) amend.handling = original.order.handling;
    terminal.send(amend);
}

void Traders::command(Duration lasting) {
    constexpr std::array kinds{CommandKind::kill,      CommandKind::kill,
                               CommandKind::transfer,  CommandKind::transfer,
                               CommandKind::cap_limit, CommandKind::restrict,
                               CommandKind::close_day, CommandKind::set_controls};
    Command command{.kind = random_.pick(kinds), .target = raw(unspared_account())};
    Command undo = command;
    switch (command.kind) {
        case CommandKind::kill:
            command.scope = static_cast<Scope>(random_.below(4));
            command.flag = random_.below(2);
            command.desk = cluster_.firm().account(AccountId{command.target}).desk;
            if (command.scope == Scope::gateway)
                command.target %= cluster_.settings().topology.gateways;
            undo = command;
            undo.kind = CommandKind::revive;
            break;
        case CommandKind::transfer:
            command.amount = money_below(random_.between(-2000.0, 2000.0));
            cluster_.tool().command(command);
            return;
        case CommandKind::cap_limit:
            command.amount = money_below(random_.between(0.0, 2000.0));
            undo.amount = money_max;
            break;
        case CommandKind::restrict:
            undo.target = command.target = random_.below(cluster_.firm().instruments().size());
            command.flag = 1;
            break;
        case CommandKind::set_controls:
            command.controls = {.quantity_max = 10, .price_collar = 0.005, .orders_per_s_max = 20};
            break;
        default:
            undo.kind = CommandKind::open_day;
    }
    undo_later(cluster_.tool().command(command), undo, lasting);
}

void Traders::undo_later(std::uint64_t command, const Command& undo, Duration delay) {
    ++undos_due_;
    cluster_.world().after(delay, [=, this] {
        --undos_due_;
        if (!cluster_.tool().finished(command)) return undo_later(command, undo, 50ms);
        cluster_.tool().command(undo);
    });
}

}  // namespace headroom::sim
