// What one instrument's value depends on, at every instant.
#pragma once

#include "audit/findings.h"
#include "audit/lots.h"
#include "audit/tape.h"
#include "model/run.h"

namespace headroom::audit {

// All the quotes of a while.
struct Box {
    std::pair<Price, Price> prices;
    std::pair<Price, Price> volatilities;

    friend bool operator==(const Box&, const Box&) = default;
};

// A `hint` is for the prices, as in a Track.
struct Chart {
    const Track* prices = nullptr;
    const Track* volatilities = nullptr;  // Only for an option that has had a tick.
    double price_threshold = 0;
    double volatility_threshold = 0;

    [[nodiscard]] Quote at(std::int64_t time_ns, std::size_t& hint) const {
        std::size_t own = 0;
        return {prices->at(time_ns, hint), volatilities ? volatilities->at(time_ns, own) : Price{}};
    }
    [[nodiscard]] Box range(std::int64_t from_ns, std::int64_t to_ns, std::size_t& hint) const {
        Box box{prices->range(from_ns, to_ns, hint)};
        if (std::size_t own = 0; volatilities)
            box.volatilities = volatilities->range(from_ns, to_ns, own);
        return box;
    }
    [[nodiscard]] Chart steady() const {
        return {&prices->steady(), volatilities ? &volatilities->steady() : nullptr,
                price_threshold, volatility_threshold};
    }
    [[nodiscard]] bool has_stray(std::int64_t from_ns, std::int64_t to_ns, std::size_t hint) const {
        return prices->has_stray(from_ns, to_ns, hint) ||
               (volatilities && volatilities->has_stray(from_ns, to_ns, 0));
    }
    [[nodiscard]] std::int64_t next_tick_ns(std::int64_t after_ns, std::size_t hint) const {
        return std::min(prices->next_tick_ns(after_ns, hint),
                        volatilities ? volatilities->next_tick_ns(after_ns, 0) : never);
    }

    // What a run valued the holding at.
    [[nodiscard]] Quote quote_of(const model::Holding& holding) const {
        return {holding.underlying_price,
                volatilities ? price_near(holding.contract.volatility) : Price{}};
    }
    [[nodiscard]] bool is_past(Quote base, Quote quote) const {
        return has_moved(base.price, quote.price, price_threshold) ||
               has_moved(base.volatility, quote.volatility, volatility_threshold);
    }
    // True if every quote of the box is.
    [[nodiscard]] bool is_past(Quote base, const Box& box) const {
        return is_past(base, Quote{std::clamp(base.price, box.prices.first, box.prices.second),
                                   std::clamp(base.volatility, box.volatilities.first,
                                              box.volatilities.second)});
    }
    // The first instant of the interval at which it is, or `never`.
    [[nodiscard]] std::int64_t first_past(Quote base, std::int64_t from_ns,
                                          std::int64_t to_ns) const {
        const std::int64_t by_price =
            prices->first_past(base.price, price_threshold, from_ns, to_ns);
        if (!volatilities) return by_price;
        return std::min(by_price, volatilities->first_past(base.volatility, volatility_threshold,
                                                           from_ns, to_ns));
    }
};

}  // namespace headroom::audit
