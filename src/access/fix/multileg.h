// Reads a NewOrderMultileg, and shows a spread's tickets as its client knows them.
#pragma once

#include "base/result.h"
#include "fix/ticket.h"

namespace headroom::fix {

struct Multileg {
    struct Leg {
        Incoming order;  // As a NewOrderSingle would have it, but with the net price.
        SpreadPart part;
    };
    std::vector<Leg> legs;
    bool is_reversed = false;  // The client sells the spread that its legs describe.
};
// An error names the tag.
Result<Multileg> read_multileg(const Incoming& message);
// What its head has, as far as that can be read.
SpreadPart head_part_of(const Incoming& message);

// For the reports of a whole spread, and for those of one leg's trades.
Ticket as_spread(const StoredTicket& head, std::optional<Quantity> traded = {});
Ticket as_leg_of_spread(const StoredTicket& leg);

}  // namespace headroom::fix
