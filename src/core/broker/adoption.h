// Puts together, from the venue's reports, the orders that went ahead of the books just before both
// their adapter and their gateway were lost. Nothing knows their charges.
#pragma once

#include "broker/handover.h"
#include "broker/security_index.h"

namespace headroom::broker {

struct Adopted {
    OrderRequest order;
    std::uint64_t number = 0;  // In its name.
};

// By ascending serial. One is left out if no report names a known account and instrument.
std::vector<Adopted> orders_told_in(const Handover& handover, std::uint32_t login,
                                    const Reference& reference, SecurityIndex& securities);

}  // namespace headroom::broker
