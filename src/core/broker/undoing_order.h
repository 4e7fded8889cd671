// Each session tells of a trade's busts and corrections in their order, but a reset of the order
// session skips some. So one that comes on the drop copy may be older than the one that stands, for
// as long as the drop copy has yet to bring that one. Once it has, all before it are overruled.
// A gap of the drop copy skips some too: see `only_copied`.
#pragma once

#include <map>

#include "broker/trades.h"

namespace headroom::broker {

class UndoingOrder {
public:
    // For a venue whose drop copy never has them.
    static constexpr std::size_t fills_max = 100'000;

    struct Standing {
        std::uint64_t key = 0;  // Of the undoing that only the order session has told.
        std::uint32_t time_s = 0;
        std::vector<Trade> unplaced;  // Those that the drop copy has told since.
    };
    using Saved = std::vector<std::pair<std::uint64_t, Standing>>;

    // For an undoing that the drop copy tells, and that is not booked. If so, it is kept.
    bool may_be_older(const Trade& fill, const Trade& undoing);
    // Gives those that the drop copy told before it, which are now overruled.
    std::vector<Trade> on_booked(const Trade& fill, const Trade& undoing, bool is_from_copy);
    // The drop copy has told an undoing that is booked. Gives those that are now overruled.
    std::vector<Trade> on_copied(const Trade& fill, const Trade& undoing);

    [[nodiscard]] Saved save() const { return {by_fill_.begin(), by_fill_.end()}; }
    void restore(const Saved& saved);
    [[nodiscard]] const std::map<std::uint64_t, Standing>& all() const { return by_fill_; }
    Touched& touched() { return touched_; }

private:
    std::map<std::uint64_t, Standing> by_fill_;  // By the fill's first key.
    Touched touched_;
};

}  // namespace headroom::broker
