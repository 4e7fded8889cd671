#include "broker/leg_fills.h"

namespace headroom::broker {
namespace {

// Each fill may wait twice, since both sessions bring it.
bool make_whole_spreads(const SpreadTickets& spread, const std::vector<OvertakingFill>& waiting,
                        Bookings& bookings) {
    ByLeg<Quantity> added;
    ByLeg<Quantity> all;
    for (const Ticket* leg : spread.legs()) {
        std::set<std::uint64_t> keys{0};
        Quantity lots = 0;
        for (const auto& [arrival, ticket, since] : waiting) {
            if (ticket == leg->number && arrival.event.news == adapter::News::fill &&
                keys.insert(bookings.key_if_new(arrival, *leg)).second) {
                lots += std::clamp<Quantity>(arrival.event.quantity, 0, order_quantity_max);
            }
        }
        added.push_back(lots);
        all.push_back(leg->booked() + lots);
    }
    return spread.is_balanced(added) || spread.is_balanced(all);
}

}  // namespace

std::vector<OvertakingFill> take_leg_fills(Instant now, Duration wait_min,
                                           std::vector<OvertakingFill>& waiting,
                                           PlacedOrders& orders, Bookings& bookings) {
    for (const OvertakingFill& fill : waiting) {
        const Ticket* leg = orders.ticket(fill.ticket);
        if (leg == nullptr || leg->legs.empty()) continue;
        const SpreadTickets spread = orders.spread_of(*leg);
        // A time from before the last boot may be any.
        const Duration waited = fill.since <= now ? now - fill.since : Duration::max();
        // The others may be among what the venue has yet to send again.
        const bool may_wait =
            (waited < OvertakingFill::wait_max || !orders.is_up()) && !spread.legs().empty();
        if (waited < wait_min || (may_wait && !make_whole_spreads(spread, waiting, bookings)))
            continue;
        const auto ready =
            std::stable_partition(waiting.begin(), waiting.end(), [&](const OvertakingFill& each) {
                return std::ranges::count(leg->legs, each.ticket) == 0;
            });
        std::vector<OvertakingFill> taken(ready, waiting.end());
        waiting.erase(ready, waiting.end());
        std::ranges::stable_sort(taken, {}, &OvertakingFill::ticket);
        return taken;
    }
    return {};
}

}  // namespace headroom::broker
