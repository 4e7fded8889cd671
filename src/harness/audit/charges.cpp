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

Lot Charges::lot_of(std::int64_t time_ns, const OrderRecord& order) {
    Lot lot{order.instrument, signed_quantity(order.side(), order.quantity), order.price};
    if (lot.price != market_price) return lot;
    const Contract& contract = evidence_.reference.contract(order.instrument);
    const double value = model::value_of(contract, price_at(time_ns, contract));
    lot.price =
        price_near(value + sign_of(lot) * std::abs(value) * evidence_.settings.market_collar);
    return lot;
}

double Charges::worth_of(std::int64_t time_ns, const Swap& swap) {
    const Contract& contract = evidence_.reference.contract(swap.after.instrument);
    const Price price = price_at(time_ns, contract);
    return std::max(
        0.0, worst_loss(swap.after, contract, price) - worst_loss(swap.before, contract, price));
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
    }
    // This is at least what it needs, and far quicker to work out.
    const Lot one{order.instrument, signed_quantity(order.side(), 1), order.price};
    if (charged >= worst_loss(one, contract, price)) return;
    const auto covers = [&](Price underlying_price) {
        return charged + rounding >= need_of(order, contract, underlying_price) * (1 - rounding);
    };
    if (!evidence_.tape_is_whole || covers(price)) return;

    // A gateway may act on old prices.
    const Duration age = evidence_.settings.price_age_max + evidence_.settings.lease_term;
    const std::int64_t doubt_ns = evidence_.clocks.tape_doubt_ns;
    std::size_t hint = hints_[raw(contract.underlying)];
    const auto [lowest, highest] = evidence_.tape[raw(contract.underlying)].range(
        time_ns - age.count() - doubt_ns, time_ns + doubt_ns, hint);
    if (covers(lowest) || covers(highest)) return;
    findings.add(
        Violation::undercharge, time_ns, "{}: {} was charged {:.6f} a lot, but needs {:.6f}",
        evidence_.name_of(order.account), evidence_.setup.instruments[raw(order.instrument)].symbol,
        charged, need_of(order, contract, price));
}

}  // namespace headroom::audit
