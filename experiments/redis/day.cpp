#include "day.h"

#include "base/parallel.h"
#include "model/run.h"
#include "venue/script.h"
#include "workload/generator.h"
#include "workload/rough_charge.h"

namespace headroom::redis {
namespace {

Money opening_limit(const Reference& reference, const Account& account) {
    return model::limit_from_tables(model::opening_portfolio(reference, account));
}

Trade trade_of(const Contract& contract, workload::RoughSide quote,
               const workload::ScheduledOrder& order) {
    const Price price = order.price == market_price ? price_near(quote.mark) : order.price;
    const Money unit = workload::rough_charge(quote, contract.multiplier, order.side, price);
    const venue::Script script = venue::unpack(order.venue_data);
    const Quantity unfilled =
        std::max<Quantity>(0, Quantity{order.quantity} - script.fill_quantity);
    return {.due_ns = order.time_us * 1000,
            .charge = {unit.micros * order.quantity},
            .freed = {unit.micros * unfilled},
            .life_us = script.life_us,
            .account = raw(order.account)};
}

}  // namespace

Day generate(const workload::Recipe& recipe) {
    const workload::Generator generator(recipe);
    const Reference& reference = generator.reference();
    std::vector<workload::RoughQuote> quotes;
    for (std::uint32_t id = 0; id < reference.instruments().size(); ++id) {
        const Contract& contract = reference.contract(InstrumentId{id});
        quotes.push_back(workload::rough_quote(contract, contract.opening_price));
    }

    Day day;
    day.limits.resize(reference.accounts().size());
    on_all_cores(day.limits.size(), [&](std::size_t account) {
        day.limits[account] = opening_limit(reference, reference.accounts()[account]);
    });
    day.trades.resize(recipe.gateways);
    on_all_cores(recipe.gateways, [&](std::size_t gateway) {
        generator.orders(gateway, [&](std::uint32_t, const workload::ScheduledOrder& order) {
            const workload::RoughSide quote = quotes[raw(order.instrument)].of(order.side);
            day.trades[gateway].push_back(
                trade_of(reference.contract(order.instrument), quote, order));
        });
    });
    return day;
}

}  // namespace headroom::redis
