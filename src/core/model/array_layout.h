// How an Outcome keeps a model's arrays in its `slack`. Each group is:
//
//   GroupHead | its holdings' ids | what they lose | LotHead, losses, its underlying's | ...
//
// An id takes two numbers. What the holdings lose has one more scenario, in which nothing moves,
// and has their charges for each lot. An underlying's losses are there only with an offset below 1.
#pragma once

#include <algorithm>
#include <cstring>
#include <functional>
#include <span>
#include <vector>

#include "base/units.h"

namespace headroom::model {

struct KeptId {
    float index = 0;
    float generation = 0;

    [[nodiscard]] static KeptId of(InstrumentId id) {
        return {static_cast<float>(index_of(id)), static_cast<float>(generation_of(id))};
    }
    [[nodiscard]] static std::uint32_t whole(float number) {
        return static_cast<std::uint32_t>(number >= 0 && number < 0x1p24F ? number : 0);
    }
    [[nodiscard]] InstrumentId id() const { return instrument_id(whole(index), whole(generation)); }
};

struct LotHead {
    KeptId id;
    float underlying = 0;  // Its index.
    float quantity = 0;
    float price = 0;  // These two are the figures that the model was given.
    float volatility = 0;
    float delta = 0;
    float underlyings_delta = 0;  // Of all that is held in it.
    float charge = 0;
    float long_minimum = 0;
    float short_minimum = 0;
};

template <class Head>
inline constexpr std::size_t numbers_in = sizeof(Head) / sizeof(float);

struct GroupHead {
    float holdings = 0;
    float lots = 0;
    float scenarios = 0;
    float rank = 0;
    float offset = 0;
    float spread_charge = 0;
    float long_deltas = 0;  // These three are the holdings'.
    float short_deltas = 0;
    float minimum = 0;

    [[nodiscard]] std::size_t count() const { return KeptId::whole(scenarios); }
    [[nodiscard]] std::size_t losses_at() const {
        return numbers_in<GroupHead> + numbers_in<KeptId> * KeptId::whole(holdings);
    }
    [[nodiscard]] std::size_t lots_at() const { return losses_at() + count() + 1; }
    [[nodiscard]] std::size_t lot_size() const {
        return numbers_in<LotHead> + (offset < 1 ? 2 : 1) * count();
    }
    [[nodiscard]] std::size_t size() const { return lots_at() + KeptId::whole(lots) * lot_size(); }
};

template <class Head>
Head head_at(std::span<const float> numbers, std::size_t at) {
    Head head;
    std::memcpy(static_cast<void*>(&head), &numbers[at], sizeof head);
    return head;
}

template <class Head>
void append_head(const Head& head, std::vector<float>& numbers) {
    numbers.resize(numbers.size() + numbers_in<Head>);
    std::memcpy(&numbers[numbers.size() - numbers_in<Head>], &head, sizeof head);
}

// `terms` has a group's need in each scenario, then with no move, and then its minimum.
inline double margin_among(std::vector<double> terms, std::size_t rank) {
    const auto floors = terms.end() - 2;
    const auto ranked = terms.begin() + static_cast<std::ptrdiff_t>(rank) - 1;
    std::nth_element(terms.begin(), ranked, floors, std::greater());
    return std::max({*ranked, floors[0], floors[1]});
}

inline double after_offset(double loss, double offset) { return loss > 0 ? loss : offset * loss; }

inline double minimum_for(double lots, const auto& lot) {
    return lots > 0 ? lots * lot.long_minimum : -lots * lot.short_minimum;
}

}  // namespace headroom::model
