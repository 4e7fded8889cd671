// Orders that belong together, and so need less margin than each would alone. None is marked as
// closing.
#include "simulation/traders.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

Side opposite(Side side) { return side == Side::buy ? Side::sell : Side::buy; }

double lot_risk(const Contract& contract) {
    return contract.multiplier * to_double(contract.opening_price) * contract.scan_range;
}

}  // namespace

void Traders::follow_strategies(Duration length, Duration mean_gap) {
    using enum Strategy;
    constexpr std::array strategies{quotes, hedges, round_trips, flips, baskets};
    std::vector<Strategy> by_account(cluster_.firm().accounts().size());
    for (Strategy& strategy : by_account) strategy = random_.pick(strategies);
    for (Duration delay{}; (delay += random_.between(1us, 2 * mean_gap)) < length;) {
        const AccountId account = random_account();
        cluster_.world().after(delay, [this, account, strategy = by_account[raw(account)]] {
            follow(strategy, account);
        });
    }
    ends_at_ = cluster_.world().now() + length;
}

void Traders::follow(Strategy strategy, AccountId account) {
    switch (strategy) {
        case Strategy::quotes:
            return send_quote(account);
        case Strategy::hedges:
            return send_hedge(account);
        case Strategy::round_trips:
            return send_and_reverse(account, 1);
        case Strategy::flips:
            return send_and_reverse(account, 2);
        case Strategy::baskets:
            return send_basket(account);
    }
}

// Both sides, not always through the same gateway.
void Traders::send_quote(AccountId account) {
    const InstrumentId instrument = random_instrument();
    const Quantity quantity = 1 + random_.below(30);
    Terminal& usual = random_terminal();
    for (const Side side : {Side::buy, Side::sell}) {
        Order order = plain_order(account, instrument, side, quantity);
        order.price = price_near(to_double(order.price) * (1 - 0.001 * sign_of(side)));
        order.venue_data = random_fate(quantity);
        (random_.chance(0.7) ? usual : random_terminal()).send(order);
    }
}

// Against an opening position, in any instrument: its own, an option on it or another name. It may
// well be too large.
void Traders::send_hedge(AccountId account) {
    const Reference& firm = cluster_.firm();
    const std::vector<Position>& positions = firm.account(account).positions;
    if (positions.empty()) return send_quote(account);
    const Position& position = random_.pick(positions);
    const InstrumentId instrument = random_.chance(0.4) ? position.instrument : random_instrument();
    const Contract& held = firm.contract(position.instrument);
    const Contract& hedge = firm.contract(instrument);
    const bool alike = (held.kind == InstrumentKind::put) == (hedge.kind == InstrumentKind::put);
    const double lots =
        static_cast<double>(std::abs(position.quantity)) * lot_risk(held) / lot_risk(hedge);
    const auto quantity = 1 + static_cast<Quantity>(lots * random_.between(0.05, 1.2));
    Order order = plain_order(account, instrument,
                              (position.quantity > 0) == alike ? Side::sell : Side::buy, quantity);
    order.venue_data = random_fate(quantity);
    random_terminal().send(order);
}

// Trades, and then trades `times` as much the other way: before or after the first fill, and before
// or after a run has absorbed that.
void Traders::send_and_reverse(AccountId account, Quantity times) {
    const InstrumentId instrument = random_instrument();
    const Side side = random_side();
    const Quantity quantity = 1 + random_.below(40);
    const auto send = [=, this](Side way, Quantity lots) {
        Order order = plain_order(account, instrument, way, lots);
        order.venue_data = venue::fill_after(random_.spread(100us, 20ms) / 1us, lots);
        random_terminal().send(order);
    };
    const Duration held = random_.spread(1ms, 1s);
    send(side, quantity);
    if (cluster_.world().now() + held >= ends_at_) return;
    cluster_.world().after(held, [=] { send(opposite(side), times * quantity); });
}

// Every underlying at once through one gateway, all one way or long and short in turn. They fill
// together, or not at all.
void Traders::send_basket(AccountId account) {
    Terminal& terminal = random_terminal();
    const bool long_and_short = random_.chance(0.4);
    const bool fills = random_.chance(0.4);
    const auto life_us = random_.spread(1ms, 1s) / 1us;
    Side side = random_side();
    for (const InstrumentId name : cluster_.market().underlyings()) {
        const Quantity quantity = 1 + random_.below(15);
        Order order = plain_order(account, name, side, quantity);
        order.venue_data = venue::fill_after(life_us, fills ? quantity : 0);
        terminal.send(order);
        if (long_and_short) side = opposite(side);
    }
}

}  // namespace headroom::sim
