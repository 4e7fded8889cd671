// Spreads: pairs of stocks, options against each other and against shares, to open and to close.
#include "protocol/spread.h"
#include "simulation/traders.h"
#include "venue/script.h"

namespace headroom::sim {

void Traders::trade_spreads(Duration length, Duration mean_gap) {
    for (Duration delay{}; (delay += random_.between(1us, 2 * mean_gap)) < length;)
        cluster_.world().after(delay, [this] { send_spread(random_account()); });
}

// On one exchange, and mostly such that they offset each other. There may be fewer than two.
std::vector<Order> Traders::random_legs(AccountId account) {
    const Reference& firm = cluster_.firm();
    const auto exchange_for = [&](InstrumentId id) {
        return exchange_of(cluster_.settings().topology, id, firm.contract(id));
    };
    std::vector<InstrumentId> chosen;
    double largest = 0;
    for (int tries = 0, wanted = 2 + static_cast<int>(random_.below(3));
         tries < 20 && std::ssize(chosen) < wanted; ++tries) {
        const InstrumentId id = random_instrument();
        if (firm.contract(id).kind == InstrumentKind::future ||
            std::ranges::count(chosen, id) != 0 ||
            (!chosen.empty() && exchange_for(id) != exchange_for(chosen.front()))) {
            continue;
        }
        chosen.push_back(id);
        largest = std::max(largest, firm.contract(id).multiplier);
    }
    const Quantity spreads = 1 + random_.below(random_.chance(0.8) ? 8 : 40);
    std::vector<Order> legs;
    bool gains_on_rise = random_.chance(0.5);
    for (const InstrumentId id : chosen) {
        const Contract contract = firm.contract(id);
        const auto lots = static_cast<Quantity>(largest / contract.multiplier);
        const bool buys = gains_on_rise != (contract.kind == InstrumentKind::put);
        const Quantity ratio = legs.empty() ? 1 : 1 + random_.below(3);
        legs.push_back(
            plain_order(account, id, buys ? Side::buy : Side::sell, spreads * ratio * lots));
        const auto is_closed = [&](const Position& held) {
            return held.instrument == id && (held.quantity < 0) == buys;
        };
        legs.back().closes =
            std::ranges::any_of(firm.account(account).positions, is_closed) && random_.chance(0.3);
        if (random_.chance(0.9)) gains_on_rise = !gains_on_rise;
    }
    return legs;
}

void Traders::send_spread(AccountId account) {
    std::vector<Order> legs = random_legs(account);
    ByLeg<SpreadShape::Leg> terms;
    std::vector<double> values;
    for (const Order& leg : legs) {
        const Contract contract = cluster_.firm().contract(leg.instrument);
        terms.push_back({leg.side, leg.quantity, contract.multiplier, !contract.is_option()});
        values.push_back(to_double(leg.price));
    }
    const auto shape = SpreadShape::of({terms.data(), terms.size()});
    if (!shape) return;
    const Price net = price_near(shape->value_of(values) +
                                 shape->gross_of(values) * random_.between(-0.008, 0.004));
    const Handling handling{.time_in_force = static_cast<TimeInForce>(random_.below(4)),
                            .cancel_on_disconnect = random_.chance(0.2)};
    const bool is_plain = random_.chance(0.7);
    venue::Script script = venue::unpack(random_fate(shape->spreads()));
    const std::uint32_t filled = script.fill_quantity;
    for (Order& leg : legs) {
        if (!is_plain) leg.handling = handling;
        script.fill_quantity = filled * static_cast<std::uint32_t>(leg.quantity / shape->spreads());
        leg.venue_data = venue::pack(script);
    }
    // The exchange may reject any one leg.
    if (random_.chance(0.03))
        legs[random_.below(legs.size())].venue_data = venue::pack({venue::Fate::reject});
    Terminal& terminal = random_terminal();
    if (random_.chance(0.97)) return void(terminal.send_spread(legs, net));
    legs.front().handling = as_leg(legs.front().handling, 0, legs.size());
    terminal.send(legs.front());
}

}  // namespace headroom::sim
