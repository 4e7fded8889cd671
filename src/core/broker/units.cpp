#include "broker/units.h"

#include "base/parse.h"
#include "broker/securities.h"
#include "model/pricing.h"

namespace headroom::broker {
namespace {

// Units differ by ten times or more, which still shows after the market has halved or doubled.
constexpr double scale_max = 5;
// Of the underlying's scan range. Near zero, a derivative's ticks are many times its price.
constexpr double small_part = 0.02;
// In scan ranges. An option with no order is judged by its values after so large a move.
constexpr double move_max = 2;

bool is_priced_trade(const adapter::Event& event) {
    return event.news == adapter::News::fill || event.news == adapter::News::correction;
}

bool is_near(double price, double known, double slack) {
    const auto [less, more] = std::minmax({std::abs(price), std::abs(known)});
    return more < scale_max * less || std::abs(price - known) <= slack;
}

bool is_within_moves(const Contract& option, double price, double slack) {
    const double ratio = 1 + move_max * option.scan_range;
    double low = HUGE_VAL;
    double high = 0;
    for (const int volatility_level : {-1, 1}) {
        const model::Pricer pricer(option, option.opening_price, {0, volatility_level});
        for (const double moved : {1 / ratio, ratio}) {
            low = std::min(low, pricer.at(moved).value);
            high = std::max(high, pricer.at(moved).value);
        }
    }
    return low - slack <= price && price <= high + slack;
}

Result<> check_price_scale(const Contract& contract, double price, const Ticket* order) {
    const double opening = to_double(contract.opening_price);
    const double slack = contract.kind == InstrumentKind::stock
                             ? 0
                             : small_part * model::scan_size(contract, opening);
    const double value =
        contract.is_option() ? model::Pricer(contract, contract.opening_price).at().value : opening;
    if (opening != 0 && is_near(price, value, slack)) return {};
    if (order == nullptr) {
        if (opening == 0 || (contract.is_option() && is_within_moves(contract, price, slack))) {
            return {};
        }
        return failure("its price may be in another unit than the opening's, {:g}", value);
    }
    const double limit = to_double(order->terms.request.price);
    if (is_near(price, limit, slack) ||
        (order->is_amending() && is_near(price, to_double(order->amend.request.price), slack))) {
        return {};
    }
    return failure("its price may be in another unit than its order's, {}", limit);
}

// The books count in millionths. Less than half a cent is lost in the rounding of a statement too.
Result<> check_rounding(const Contract& contract, const adapter::Event& trade) {
    constexpr double error_max = 0.005;
    const auto stated = trade.cause.empty() ? std::nullopt : parse_number<double>(trade.cause);
    if (!stated) return {};
    const double error = std::abs(*stated - to_double(trade.price)) * contract.multiplier *
                         static_cast<double>(trade.quantity);
    if (error < error_max) return {};
    return failure(
        "its price, {}, has more than 6 decimals, and rounding would cost {:.2f}; a finer `tick` "
        "would allow up to 9",
        trade.cause, error);
}

}  // namespace

adapter::Event with_rounded_price(adapter::Event event) {
    if (is_priced_trade(event)) event.cause = fmt::format("{:.9g}", to_double(event.price));
    event.price = in_millionths(event.price);
    return event;
}

bool is_rounded(const adapter::Event& event) {
    return is_priced_trade(event) && !event.cause.empty();
}

Result<> check_stated_contract(const Reference& reference, InstrumentId id,
                               const adapter::Event& trade) {
    if (!reference.is_listed(id)) return {};
    const Contract& contract = reference.contract(id);
    const std::string& symbol = reference.instrument(id).symbol;
    if (trade.multiplier != 0 && std::abs(trade.multiplier / contract.multiplier - 1) > 1e-6) {
        return failure("its lots are of {} units, and those of {:?} of {}", trade.multiplier,
                       symbol, contract.multiplier);
    }
    if (auto exact = check_rounding(contract, trade); !exact) return exact;
    const std::string_view stated = month_in(trade.security);
    if (stated.empty()) return {};
    const adapter::Security listed = security_of(reference, id);
    if (listed.kind != trade.security.kind || month_in(listed).empty() ||
        month_in(listed) == stated) {
        return {};
    }
    return failure("it names the month {}, and that of {:?} is {}", stated, symbol,
                   month_in(listed));
}

Result<> check_scale(const Reference& reference, InstrumentId id, const adapter::Event& trade,
                     const Ticket* order) {
    if (!trade.is_verbatim || trade.quantity == 0 || !reference.is_listed(id)) return {};
    Contract contract = reference.contract(id);
    if (order != nullptr && contract.multiplier > 1 &&
        trade.quantity > std::max(order->terms.request.quantity, order->amend.request.quantity) &&
        std::fmod(static_cast<double>(trade.quantity), contract.multiplier) == 0) {
        return failure("its quantity is beyond its order's, and may count units and not lots");
    }
    // Such a price is right or wrong in any unit.
    if (trade.price == Price{} ||
        (trade.price < Price{} && contract.kind != InstrumentKind::future)) {
        return {};
    }
    contract.opening_price = reference.contract(contract.underlying).opening_price;
    return check_price_scale(contract, to_double(trade.price), order);
}

}  // namespace headroom::broker
