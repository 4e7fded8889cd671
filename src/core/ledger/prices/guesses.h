// Where holdings may be that have long stopped ticking, while their market has gone far.
//
// A guess takes room away. It never blocks an order, makes a deficit or cancels.
#pragma once

#include <set>

#include "ledger/books/noted_figures.h"
#include "ledger/prices/doubts.h"
#include "model/quiet_names.h"

namespace headroom::ledger {

class Guesses {
public:
    using Slot = model::Underlyings::Slot;

    // It starts from the noted guesses, and gives those that are now too far from them. `ticks` are
    // by index.
    [[nodiscard]] records::GuessesNoted follow(Instant now, const Reference& reference,
                                               const model::Underlyings& underlyings,
                                               std::span<const Price> ticks,
                                               const NotedFigures& noted, const Doubts& doubts);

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
    static constexpr float part_unnoted = 0.2;  // Of what is ignored.

    void set(Slot slot, float move);
    void take_in(const Reference& reference, const model::Underlyings& underlyings);

    model::QuietNames names_{quiet_after};
    Extent extent_;
    std::uint32_t edition_ = 0;
    std::vector<float> moves_;  // These four are by slot.
    std::vector<float> estimates_;
    std::vector<InstrumentId> ids_;
    std::vector<float> ignored_;
    std::set<Slot> outlasting_;  // Their estimates stand, as the ticks since are in doubt.
    std::size_t count_ = 0;
    std::uint64_t version_ = 0;
};

}  // namespace headroom::ledger
