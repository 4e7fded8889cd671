#include "audit/charges.h"

#include "model/charge.h"
#include "model/run.h"

namespace headroom::audit {
namespace {

using history::OrderRecord;

// An option takes a run of the model to check, so only each account's first few, and then one in so
// many, are.
constexpr std::uint32_t option_sample = 32;
constexpr double rounding = 1e-5;

// The worst loss of one lot, traded at the order's price by an account that holds nothing else.
double need_of(const OrderRecord& order, const Contract& contract, Price underlying_price) {
    const Quantity lot = signed_quantity(order.side(), 1);
    const double cash = -static_cast<double>(lot) * contract.multiplier * to_double(order.price);
    return -to_double(model::limit_from_tables(
        {money_above(cash), {{order.instrument, 0, lot, underlying_price, contract}}}));
}

}  // namespace

Price Charges::price_at(std::int64_t time_ns, const Contract& contract) {
    return evidence_.tape[raw(contract.underlying)].at(time_ns, hints_[raw(contract.underlying)]);
}

Money Charges::quote(std::int64_t time_ns, const OrderRecord& order) {
    const Contract& contract = evidence_.reference.contract(order.instrument);
    const model::Quote quote = model::quote_for(contract, price_at(time_ns, contract));
    const model::SideQuote side = order.side() == Side::buy ? quote.buy : quote.sell;
    Price price = order.price;
    if (price == market_price) {
        const double collar = std::abs(side.mark) * evidence_.settings.market_collar;
        price = price_near(side.mark + (order.side() == Side::buy ? collar : -collar));
    }
    const Money unit = model::unit_charge(side, contract.multiplier, order.side(), price);
    return times(unit, order.quantity).value_or(money_max);
}

void Charges::check(std::int64_t time_ns, const OrderRecord& order, std::uint32_t ordinal,
                    Findings& findings) {
    const Contract& contract = evidence_.reference.contract(order.instrument);
    if (contract.is_option() && ordinal >= option_sample && ordinal % option_sample != 0) return;
    const Price price = price_at(time_ns, contract);
    const double charged = to_double(order.unit_charge);
    if (!contract.is_option()) {
        const double product =
            contract.multiplier * std::abs(to_double(price)) * contract.scan_range;
        if (!order.has(OrderRecord::amend)) {
            findings.linear_charge += charged * order.quantity;
            findings.linear_product += product * order.quantity;
        }
        // Margin is at most the product, so nearly every order passes without the model.
        const double through = static_cast<double>(signed_quantity(order.side(), 1)) *
                               (to_double(order.price) - to_double(price));
        if (charged >= product + through * contract.multiplier) return;
    }
    const auto covers = [&](Price underlying_price) {
        return charged + rounding >= need_of(order, contract, underlying_price) * (1 - rounding);
    };
    if (!evidence_.tape_is_whole || covers(price)) return;

    // A gateway may act on old prices, since its budget's cover allows for that.
    const Duration age = evidence_.settings.price_age_max + evidence_.settings.lease_term;
    const std::int64_t doubt_ns = evidence_.clocks.tape_doubt_ns;
    const auto [lowest, highest] = evidence_.tape[raw(contract.underlying)].range(
        time_ns - age.count() - doubt_ns, time_ns + doubt_ns);
    if (covers(lowest) || covers(highest)) return;
    findings.add(
        Violation::undercharge, time_ns, "{}: {} was charged {:.6f} a lot, but needs {:.6f}",
        evidence_.name_of(order.account), evidence_.setup.instruments[raw(order.instrument)].symbol,
        charged, need_of(order, contract, price));
}

}  // namespace headroom::audit
