#include "model/quote_book.h"

#include <utility>

namespace headroom::model {
namespace {

// A price that leaves two bands in a row on the same side is running. Its next band is placed ahead
// of it by this part of its reach, and so lasts almost twice as long for the same width.
constexpr double lead = 0.8;

// Rounded toward zero, so that a band is never wider than its quote allows.
std::int64_t part_of(Price price, double fraction) {
    return static_cast<std::int64_t>(std::abs(static_cast<double>(price.micros)) * fraction);
}

// Prices come from outside, so this stops at the ends of their type.
Price shifted(Price price, std::int64_t micros) {
    Price sum;
    return __builtin_add_overflow(price.micros, micros, &sum.micros) ? price : sum;
}

}  // namespace

void QuoteBook::extend(const Reference& reference, std::span<const Price> prices,
                       std::vector<InstrumentId>& requoted) {
    by_underlying_.resize(reference.instruments().size());
    steady_.resize(reference.instruments().size());
    while (quoted_.size() < reference.instruments().size()) {
        const auto id = static_cast<InstrumentId>(quoted_.size());
        const Contract& contract = reference.contract(id);
        const auto underlying = raw(contract.underlying);
        quoted_.push_back({.multiplier = contract.multiplier});
        Derived& derived =
            by_underlying_[underlying].emplace_back(Derived{.id = id, .contract = contract});
        quote_at(derived, prices[underlying]);
        steady_[underlying].narrow_to(derived.band);
        requoted.push_back(id);
    }
}

void QuoteBook::requote(InstrumentId underlying, Price price, std::vector<InstrumentId>& requoted) {
    Range steady;
    for (Derived& derived : by_underlying_[raw(underlying)]) {
        if (!derived.band.holds(price)) {
            const int toward = price > derived.band.high ? 1 : -1;
            const bool running = std::exchange(derived.left_toward, toward) == toward;
            const double ahead = running ? lead * quote_band(derived.contract) : 0;
            quote_at(derived, shifted(price, toward * part_of(price, ahead)));
            requoted.push_back(derived.id);
        }
        steady.narrow_to(derived.band);
    }
    steady_[raw(underlying)] = steady;
}

void QuoteBook::quote_at(Derived& derived, Price price) {
    const std::int64_t reach = part_of(price, quote_band(derived.contract));
    derived.band = {shifted(price, -reach), shifted(price, reach)};
    quoted_[raw(derived.id)].at = price;
    quoted_[raw(derived.id)].quote = quote_for(derived.contract, price);
}

}  // namespace headroom::model
