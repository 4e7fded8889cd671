#include "operate/ex_dividend.h"

namespace headroom::operate {
namespace {

// Of the difference between the two values, a figure may be off by this part.
constexpr double misfit_max = 0.2;

}  // namespace

double Expiring::gain_at(Price close) const {
    return lot_value(option, close) - lot_value(option, option.opening_price);
}

double Expiring::mistaken_for_cash(Price close) const {
    return mark || !is_stated ? 0 : static_cast<double>(lots) * gain_at(close);
}

double Expiring::dividend_on_delivery(const Contract& stock, Price close) const {
    const Contract terms = in_delivered_units(option);
    const int way = terms.kind == InstrumentKind::call ? 1 : -1;
    if (terms.pays_cash || stock.pays_cash || way * (to_double(close) - terms.strike) < 0.01 - 1e-9)
        return 0;
    return static_cast<double>(way * lots) * terms.multiplier *
           (to_double(close) - to_double(stock.opening_price));
}

bool are_valued_at(Price close, std::span<const Expiring> options,
                   std::map<AccountId, Witness> witnesses) {
    std::ptrdiff_t votes = 0;
    const auto vote = [&](double found, double at_close) {
        if (std::abs(at_close) < 0.01) return;
        votes += std::abs(found - at_close) <= misfit_max * std::abs(at_close) ? 1 : -1;
    };
    for (const Expiring& each : options) {
        if (const auto found = witnesses.find(each.account); found != witnesses.end())
            found->second.due += each.mistaken_for_cash(close);
        if (!each.mark) continue;
        vote(each.option.multiplier * to_double(*each.mark) -
                 lot_value(each.option, each.option.opening_price),
             each.gain_at(close));
    }
    for (const auto& [account, each] : witnesses) vote(each.unexplained, each.due);
    return votes > 0;
}

}  // namespace headroom::operate
