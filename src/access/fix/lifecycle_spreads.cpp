// What a client hears of a whole spread's trades, which follows from those of its legs.
#include "fix/lifecycle.h"
#include "fix/multileg.h"

namespace headroom::fix {
namespace {

constexpr std::size_t whole_trades_max = 256;  // They are written with each save.

}  // namespace

std::vector<Ticket*> Lifecycle::legs_of(Ticket& head) {
    std::vector<Ticket*> legs;
    for (std::uint64_t leg = 1; leg <= head.handlings.front().legs_before; ++leg)
        legs.push_back(store_.can_find(head.number + leg) ? store_.find(head.number + leg)
                                                          : nullptr);
    legs.push_back(&head);
    return legs;
}

// A leg that is ahead of the others counts at its average price so far. No leg's bust or correction
// says which of the whole's trades it changes. So all of those are busted, and what stands is told
// anew.
void Lifecycle::announce_spreads(const Ticket& leg, ExecType type) {
    Ticket* head = store_.can_find(leg.head()) ? store_.find(leg.head()) : nullptr;
    if (head == nullptr) return;
    Quantity spreads = order_quantity_max;
    double net = 0;
    for (const Ticket* each : legs_of(*head)) {
        if (each == nullptr) return;
        const SpreadPart& part = each->spread.front();
        const Quantity lots = each->filled - each->undone;
        spreads = std::min(spreads, lots / part.ratio);
        if (lots > 0)
            net += static_cast<double>(part.weight) * (each->value - each->undone_value) /
                   static_cast<double>(lots);
    }
    SpreadPart& part = head->spread.front();
    const double value = net * static_cast<double>(spreads);
    const bool has_changed = spreads < part.told || type == ExecType::trade_correct;
    while (has_changed && !part.trades.empty()) {
        const Execution busted = part.trades.back();
        part.trades.pop_back();
        part.told -= busted.quantity;
        part.told_value =
            part.told == 0
                ? 0
                : part.told_value - to_double(busted.price) * static_cast<double>(busted.quantity);
        announce_whole(*head, ExecType::trade_cancel, {.trade = busted});
    }
    if (spreads <= part.told) return;
    const Quantity added = spreads - std::exchange(part.told, spreads);
    const Price price =
        price_near((value - std::exchange(part.told_value, value)) / static_cast<double>(added),
                   /*may_be_fine=*/true);
    part.trades.push_back({store_.next_exec_id(), added, price});
    // The two oldest then go by one ExecID.
    if (part.trades.size() > whole_trades_max) {
        part.trades[1].quantity += part.trades[0].quantity;
        part.trades.erase(part.trades.begin());
    }
    announce_whole(*head, ExecType::trade,
                   {.exec_id = part.trades.back().exec_id,
                    .trade = Execution{.quantity = added, .price = price}});
}

void Lifecycle::announce_whole(Ticket& head, ExecType type, const Particulars& particulars) {
    // What has traded in every leg is open no more, whichever leg is busted first.
    Quantity traded = order_quantity_max;
    for (const Ticket* each : legs_of(head))
        traded = std::min(traded, each->filled / each->spread.front().ratio);
    Ticket shown = as_spread(head, traded);
    const Letter report = report_of(shown, type, particulars);
    store_.save(head);
    tell(head, report, News::change);
}

// After a restart each leg is followed by itself, and the spread's end must come after all trades.
bool Lifecycle::awaits_other_legs(Ticket& ticket) {
    if (ticket.spread.empty() || ticket.head() != ticket.number) return false;
    return std::ranges::any_of(legs_of(ticket), [&](const Ticket* leg) {
        return leg != nullptr && leg != &ticket && !leg->ended();
    });
}

}  // namespace headroom::fix
