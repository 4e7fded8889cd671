// A seeded list of instruments with all that is awkward in it, and prices far from their openings.
#pragma once

#include "model/market.h"

namespace headroom::model {

// The underlyings come first. Every other one is a future.
class Listing : public Market {
public:
    Listing(std::uint64_t seed, std::uint32_t underlyings, std::uint32_t options)
        : Market(seed, underlyings, true) {
        for (std::uint32_t id = 0; id < underlyings + options; ++id) {
            Contract made = contract(id >= underlyings);
            if (id < underlyings) {
                made.kind = id % 2 == 0 ? InstrumentKind::stock : InstrumentKind::future;
                made.opening_price = prices[id];
            }
            const Instrument listed{std::to_string(id), std::to_string(id % 3), made};
            (void)reference.add(listed).value();
        }
    }

    InstrumentId any() {
        return static_cast<InstrumentId>(between(0, reference.extent().instruments));
    }
    Side side() { return chance(0.5) ? Side::buy : Side::sell; }

    // A tick, a fall, a takeover, a bad print, zero, below zero, or about a future's floor.
    Price jump(InstrumentId underlying, Price from) {
        const double opening = to_double(reference.contract(underlying).opening_price);
        const double kind = between(0, 1);
        if (kind < 0.3) return moved(from, between(-0.006, 0.006));
        if (kind < 0.6) return moved(from, between(-0.3, 0.3));
        if (kind < 0.7) return price_near(opening * std::exp(between(-5, 5)));
        if (kind < 0.8) return price_near(opening * up_to(0.5) * between(0.97, 1.03));
        if (kind < 0.83) return {};
        return price_near(opening * between(-1, 1));
    }

    Reference reference;
};

}  // namespace headroom::model
