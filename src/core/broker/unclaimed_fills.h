// A drop copy's fill may name its order only by an OrderID whose answer has yet to come, and is
// then booked as an outside trade. The order session's copy gives it to its order, but a reset may
// lose that along with the answer. So it is kept, to stand in for that copy once an answer names
// the order.
#pragma once

#include <deque>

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
        fills_.push_back(std::move(fill));
        if (fills_.size() > fills_max) fills_.pop_front();
    }
    // Oldest first. Venues use an OrderID again, but not within a day or for an earlier order.
    std::vector<Arrival> take(std::uint64_t ticket, std::span<const std::string> venue_ids,
                              Date date) {
        const auto is_wanted = [&](const EarlyFill& fill) {
            return ticket <= fill.last_ticket &&
                   std::ranges::count(venue_ids, fill.arrival.event.venue_id) != 0 &&
                   fill.arrival.business_date == date;
        };
        std::vector<Arrival> taken;
        for (const EarlyFill& fill : fills_) {
            if (is_wanted(fill)) taken.push_back(fill.arrival);
        }
        std::erase_if(fills_, is_wanted);
        return taken;
    }

    [[nodiscard]] std::vector<EarlyFill> save() const { return {fills_.begin(), fills_.end()}; }
    void restore(const std::vector<EarlyFill>& saved) { fills_.assign(saved.begin(), saved.end()); }

private:
    std::deque<EarlyFill> fills_;
};

}  // namespace headroom::broker
