#include "audit/charges.h"

#include "model/run.h"

namespace headroom::audit {
namespace {

using history::OrderRecord;

// An option takes a run of the model to check, so only each account's first few, and then one in so
// many, are.
constexpr std::uint32_t option_sample = 32;
constexpr double rounding = 1e-5;

// The worst loss of one lot, traded at the order's price by an account that holds nothing else.
double need_of(const OrderRecord& order, const Contract& contract, Quote quote) {
    const Quantity lot = signed_quantity(order.side(), 1);
    const double cash = -static_cast<double>(lot) * contract.multiplier * to_double(order.price);
    return -to_double(model::limit_from_tables(
        {money_above(cash),
         {{order.instrument, 0, lot, quote.price, model::at_tick(contract, quote.volatility)}}}));
}

}  // namespace

Quote Charges::quote_at(std::int64_t time_ns, InstrumentId instrument) {
    const InstrumentId underlying = evidence_.reference.contract(instrument).underlying;
    return evidence_.chart_of(instrument).at(time_ns, hints_[index_of(underlying)]);
}

Lot Charges::lot_of(std::int64_t time_ns, const OrderRecord& order) {
    Lot lot{order.instrument, signed_quantity(order.side(), order.quantity), order.price};
    // A gateway whose price is wrong could otherwise make what it denies look too dear.
    const bool is_denied_at_market = order.has(OrderRecord::market) && order.reason != Reason::none;
    if (lot.price != market_price && !is_denied_at_market) return lot;
    const Contract& contract = evidence_.reference.contract(order.instrument);
    const double value = value_at(contract, quote_at(time_ns, order.instrument));
    lot.price =
        price_near(value + sign_of(lot) * std::abs(value) *
                               collar_of(contract.market_collar, evidence_.settings.market_collar));
    return lot;
}

double Charges::worth_of(std::int64_t time_ns, const Swap& swap) {
    const Contract& contract = evidence_.reference.contract(swap.after.instrument);
    const Quote quote = quote_at(time_ns, swap.after.instrument);
    return std::max(
        0.0, worst_loss(swap.after, contract, quote) - worst_loss(swap.before, contract, quote));
}

void Charges::check(std::int64_t time_ns, const OrderRecord& order, std::uint32_t ordinal,
                    Findings& findings) {
    const Contract& contract = evidence_.reference.contract(order.instrument);
    if (contract.is_option() && ordinal >= option_sample && ordinal % option_sample != 0) return;
    const Quote quote = quote_at(time_ns, order.instrument);
    const double charged = to_double(order.unit_charge);
    if (!contract.is_option()) {
        const double product =
            contract.multiplier * std::abs(to_double(quote.price)) * contract.scan_range;
        if (!order.has(OrderRecord::amend)) {
            findings.linear_charge += charged * order.quantity;
            findings.linear_product += product * order.quantity;
        }
    }
    // This is at least what it needs, and far quicker to work out.
    const Lot one{order.instrument, signed_quantity(order.side(), 1), order.price};
    if (charged >= worst_loss(one, contract, quote)) return;
    const auto covers = [&](Quote then) {
        return charged + rounding >= need_of(order, contract, then) * (1 - rounding);
    };
    if (!evidence_.tape_is_whole || covers(quote)) return;

    // While an account has room for what they may have done, a gateway may act on old prices.
    const std::int64_t age_ns = evidence_.settings.price_age_max.count() + blind_ns_max;
    const std::int64_t doubt_ns = evidence_.clocks.tape_doubt_ns;
    std::size_t hint = hints_[index_of(contract.underlying)];
    const auto [prices, volatilities] =
        evidence_.chart_of(order.instrument)
            .range(time_ns - age_ns - doubt_ns, time_ns + doubt_ns, hint);
    for (const Price volatility : {volatilities.first, volatilities.second}) {
        if (covers({prices.first, volatility}) || covers({prices.second, volatility})) return;
    }
    findings.add(Violation::undercharge, time_ns,
                 "{}: {} was charged {:.6f} a lot, but needs {:.6f}",
                 evidence_.name_of(order.account), evidence_.reference.symbol(order.instrument),
                 charged, need_of(order, contract, quote));
}

}  // namespace headroom::audit
