// What a feed needs of the contracts to measure moves. Only ledgers have every change to those at
// once, so they teach it, by way of a relay.
#pragma once

#include "model/underlyings.h"
#include "prices/digest.h"
#include "protocol/node.h"

namespace headroom::prices {

inline Stamp stamp_of(const Reference& reference) {
    return {reference.edition(), reference.extent().listings()};
}

struct Scales {
    static constexpr MessageType type = 303;

    struct Underlying {
        Contract contract;
        model::StretchScale scale;
        InstrumentId id{};
    };
    struct Option {
        InstrumentId id{};
        float volatility = 0;
    };

    Stamp stamp;
    std::vector<Underlying> underlyings;
    std::vector<Option> options;

    [[nodiscard]] std::size_t size() const { return underlyings.size() + options.size(); }
};

// The underlyings must have all of the reference.
inline Scales scales_of(const Reference& reference, const model::Underlyings& underlyings) {
    Scales scales{stamp_of(reference), {}, {}};
    for (std::uint32_t index = 0; index < underlyings.instruments(); ++index) {
        const InstrumentId id = reference.id_at(index);
        const Contract& contract = reference.contract(id);
        if (contract.is_option()) {
            scales.options.push_back({id, static_cast<float>(contract.volatility)});
        } else {
            scales.underlyings.push_back(
                {contract, underlyings.scale(underlyings.slot_of(id)), id});
        }
    }
    return scales;
}

}  // namespace headroom::prices
