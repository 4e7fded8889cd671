// What a client hears of a whole spread's trades, which follows from those of its legs.
#include "fix/lifecycle.h"
#include "fix/multileg.h"

namespace headroom::fix {

std::vector<Ticket*> Lifecycle::legs_of(Ticket& head) {
    std::vector<Ticket*> legs;
    for (std::uint64_t leg = 1; leg <= head.handlings.front().legs_before; ++leg)
        legs.push_back(store_.can_find(head.number + leg) ? store_.find(head.number + leg)
                                                          : nullptr);
    legs.push_back(&head);
    return legs;
}

// A leg that is ahead of the others counts at its average price so far.
void Lifecycle::announce_spreads(const Ticket& leg) {
    Ticket* head = store_.can_find(leg.head()) ? store_.find(leg.head()) : nullptr;
    if (head == nullptr) return;
    Quantity spreads = order_quantity_max;
    double net = 0;
    for (const Ticket* each : legs_of(*head)) {
        if (each == nullptr || each->filled == 0) return;
        const SpreadPart& part = each->spread.front();
        spreads = std::min(spreads, each->filled / part.ratio);
        net += static_cast<double>(part.weight) * each->value / static_cast<double>(each->filled);
    }
    SpreadPart& part = head->spread.front();
    if (spreads <= part.told) return;
    const Quantity added = spreads - std::exchange(part.told, spreads);
    const double before = std::exchange(part.told_value, net * static_cast<double>(spreads));
    const Price price = price_near((part.told_value - before) / static_cast<double>(added));
    Ticket shown = as_spread(*head);
    const Letter report =
        report_of(shown, ExecType::trade, {.trade = Execution{.quantity = added, .price = price}});
    store_.save(*head);
    tell(*head, report, News::change);
}

// After a restart each leg is followed by itself, and the spread's end must come after all trades.
bool Lifecycle::awaits_other_legs(Ticket& ticket) {
    if (ticket.spread.empty() || ticket.head() != ticket.number) return false;
    return std::ranges::any_of(legs_of(ticket), [&](const Ticket* leg) {
        return leg != nullptr && leg != &ticket && !leg->ended();
    });
}

}  // namespace headroom::fix
