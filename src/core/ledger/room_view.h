// An account's room in each scenario, as its leader would grant it now. A what-if starts from this.
#pragma once

#include "ledger/books/account_book.h"
#include "protocol/open_lots.h"

namespace headroom::ledger {

struct RoomQuery {
    static constexpr MessageType type = 612;
    std::uint32_t shard = 0;
    AccountId account{};
    std::vector<Incarnation> listed;        // The asker has the open orders of these.
    std::vector<InstrumentId> instruments;  // Those of these orders, and of the one in question.
    std::vector<OpenLots> asked;            // That one, if there is one.
};

struct RoomView {
    static constexpr MessageType type = 613;
    using ByScenario = std::array<double, scenarios_max>;

    std::uint32_t shard = 0;
    AccountId account{};
    ByScenario room{};    // No gateway's open orders are in it.
    double depth = 0;     // Of the account's own deficit. An order that can't deepen that has room.
    double withheld = 0;  // What fills have gained. The next run makes it room.
    // The most that is taken by gateways which are not listed, and by fills on their way.
    ByScenario unlisted{};
    // Of the listed, those that still answer for their orders. The ledger has adopted the others'.
    std::vector<Incarnation> seated;
    Reason stop = Reason::none;  // Unless it is none, no order passes, whatever room it needs.
    // Gateways may charge for some of the instruments at other prices than the latest.
    std::uint8_t has_doubts = 0;
    Money cap = money_max;
    Backing backing;
    std::vector<Lot> adopted;
    std::vector<ClosingStake> closings;
    Quantity lots_by_power = order_quantity_max;  // Its buying power leaves no more of that order.
};

}  // namespace headroom::ledger
