// A drop copy's fill may name its order only by an OrderID whose answer has yet to come, and is
// then booked as an outside trade. The order session's copy gives it to its order, but a reset may
// lose that along with the answer. So it is kept, to stand in for that copy once an answer names
// the order.
#pragma once

#include <map>

#include "broker/bookings.h"

namespace headroom::broker {

// A fill with no order's name, which may be of an order that the venue has yet to answer.
struct EarlyFill {
    Arrival arrival;
    std::uint64_t last_ticket = 0;  // When it came.
};

// The last fill of an order that has an unanswered amend, if it doesn't show which terms it was
// made under. Given to the order, it would end it, and so reject an amend that the venue may have
// taken. So it waits a moment for the answer, and its order's later trades wait behind it.
struct OvertakingFill {
    static constexpr Duration wait_max = 500ms;

    Arrival arrival;
    std::uint64_t ticket = 0;
    Instant since;
};

class UnclaimedFills {
public:
    static constexpr std::size_t fills_max = 4096;

    void add(EarlyFill fill) {
        const std::uint64_t key = fills_.empty() ? 0 : fills_.rbegin()->first + 1;
        fills_.emplace(key, std::move(fill));
        touched_.note(key);
        if (fills_.size() > fills_max) touched_.note(fills_.extract(fills_.begin()).key());
    }
    // Oldest first. Venues use an OrderID again, but not within a day or for an earlier order.
    std::vector<Arrival> take(std::uint64_t ticket, std::span<const OrderIds::Print> venue_ids,
                              Date date) {
        const auto is_wanted = [&](const EarlyFill& fill) {
            return ticket <= fill.last_ticket &&
                   std::ranges::count(venue_ids, OrderIds::print_of(fill.arrival.event.venue_id)) !=
                       0 &&
                   fill.arrival.business_date == date;
        };
        std::vector<Arrival> taken;
        std::erase_if(fills_, [&](const auto& each) {
            if (!is_wanted(each.second)) return false;
            taken.push_back(each.second.arrival);
            touched_.note(each.first);
            return true;
        });
        return taken;
    }

    // The oldest that passes the test.
    std::optional<Arrival> take_first(const auto& is_wanted) {
        const auto found =
            std::ranges::find_if(fills_, [&](const auto& each) { return is_wanted(each.second); });
        if (found == fills_.end()) return std::nullopt;
        touched_.note(found->first);
        return std::move(fills_.extract(found).mapped().arrival);
    }

    [[nodiscard]] std::vector<EarlyFill> save() const {
        std::vector<EarlyFill> saved;
        for (const auto& [key, fill] : fills_) saved.push_back(fill);
        return saved;
    }
    void restore(const std::vector<EarlyFill>& saved) {
        for (const EarlyFill& fill : saved) add(fill);
    }
    [[nodiscard]] const std::map<std::uint64_t, EarlyFill>& all() const { return fills_; }
    Touched& touched() { return touched_; }

private:
    std::map<std::uint64_t, EarlyFill> fills_;  // A restore gives them other keys.
    Touched touched_;
};

}  // namespace headroom::broker
