// The prices at which a leader values accounts, and a cheap measure of how far they have moved.
#pragma once

#include "model/cell_values.h"
#include "model/underlyings.h"
#include "protocol/feed_place.h"

namespace headroom::ledger {

class Marks {
public:
    using Slot = model::Underlyings::Slot;

    explicit Marks(const model::Model& model) : model(model), underlyings_(model) {}

    void extend(const Reference& reference, std::span<const Price> market);
    void move(std::span<const Price> market, std::span<const InstrumentId> changed,
              FeedPlace place);

    [[nodiscard]] const model::Underlyings& underlyings() const { return underlyings_; }
    [[nodiscard]] Price price(Slot slot) const { return prices_[slot]; }
    [[nodiscard]] FeedPlace place() const { return place_; }

    // The sum of each move's largest stretch. No price has stretched further between two readings.
    [[nodiscard]] double odometer() const { return odometer_; }

    const model::Model& model;
    model::CellValues values;

private:
    model::Underlyings underlyings_;
    std::vector<Price> prices_;  // By slot.
    FeedPlace place_;
    double odometer_ = 0;
};

}  // namespace headroom::ledger
