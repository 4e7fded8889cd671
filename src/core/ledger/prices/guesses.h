// Where holdings may be that have long stopped ticking, while their market has gone far.
//
// A guess takes room away. It never blocks an order, makes a deficit or cancels.
#pragma once

#include "model/quiet_names.h"

namespace headroom::ledger {

class Guesses {
public:
    using Slot = model::Underlyings::Slot;

    void follow(Instant now, const Reference& reference, const model::Underlyings& underlyings);

    // As a part of the last price. Most are zero.
    [[nodiscard]] float move_of(Slot slot) const { return slot < moves_.size() ? moves_[slot] : 0; }
    [[nodiscard]] bool has_any() const { return count_ != 0; }
    // It grows whenever one changes.
    [[nodiscard]] std::uint64_t version() const { return version_; }

private:
    // A gateway guesses sooner and finer, but only for the order in hand. This stops whole
    // accounts.
    static constexpr Duration quiet_after = 2s;
    static constexpr float scan_ranges_ignored = 0.25;

    void set(Slot slot, float move);

    model::QuietNames names_{quiet_after};
    Extent extent_;
    std::vector<float> moves_;  // These two are by slot.
    std::vector<float> ignored_;
    std::size_t count_ = 0;
    std::uint64_t version_ = 0;
};

}  // namespace headroom::ledger
