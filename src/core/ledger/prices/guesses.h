// Where holdings may be that have long stopped ticking, while their market has gone far.
//
// A guess takes room away. It never blocks an order, makes a deficit or cancels.
#pragma once

#include <boost/container/static_vector.hpp>
#include <map>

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

    // Call it after follow(). It gives those that a successor would have wrong.
    [[nodiscard]] records::AnchorsNoted take_anchors(Instant now, const Reference& reference,
                                                     std::span<const Price> ticks,
                                                     const NotedFigures& noted);

    // In place of follow(), for a night's closes.
    void recall(const Reference& reference, const model::Underlyings& underlyings,
                std::span<const Price> ticks, const NotedFigures& noted);

    // Where its market has taken it from its last price. If that price is in doubt and ended an
    // estimate, then also where the market has taken that. Most have neither.
    using Estimates = boost::container::static_vector<float, 2>;
    [[nodiscard]] Estimates of(Slot slot) const {
        return slot < by_slot_.size() ? by_slot_[slot].estimates : Estimates{};
    }
    [[nodiscard]] bool has_any() const { return count_ != 0; }
    // It grows whenever one changes.
    [[nodiscard]] std::uint64_t version() const { return version_; }

private:
    // A gateway guesses sooner and finer, but only for the order in hand. This stops whole
    // accounts.
    static constexpr Duration quiet_after = 2s;
    static constexpr float scan_ranges_ignored = 0.25;
    static constexpr float part_unnoted = 0.2;  // Of what is ignored.
    // With more names than these, the anchors are looked at less often.
    static constexpr std::size_t names_per_look = 20'000;
    static constexpr std::size_t anchors_per_record = 2048;

    struct Name {
        InstrumentId id{};
        float ignored = 0;
        float price = 0;  // At the last sweep, and how far its market has gone since that.
        float move = 0;
        Estimates estimates;
        Price stated;
        bool is_restated = false;  // Its estimates may be in other shares, and outlast nothing.
    };

    void inherit(const Reference& reference, const model::Underlyings& underlyings,
                 std::span<const Price> ticks, const NotedFigures& noted,
                 records::GuessesNoted& record);
    void estimate(Slot slot);
    void note(Slot slot, Price tick, const NotedFigures& noted,
              records::GuessesNoted& record) const;
    void take_in(const Reference& reference, const model::Underlyings& underlyings);

    model::QuietNames names_{quiet_after};
    Extent extent_;
    std::uint32_t edition_ = 0;
    std::vector<Name> by_slot_;
    std::map<Slot, float> outlasting_;  // Where each was taken to be, before its `move`.
    Instant anchors_due_ = Instant::max();
    std::size_t next_anchor_ = 0;
    std::size_t count_ = 0;
    std::uint64_t version_ = 0;
};

}  // namespace headroom::ledger
