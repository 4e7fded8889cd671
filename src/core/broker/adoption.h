// Puts together, from the venue's reports, the orders that went ahead of the books just before both
// their adapter and their gateway were lost. Nothing knows their charges or their clients' ids.
#pragma once

#include "broker/handover.h"
#include "broker/security_index.h"

namespace headroom::broker {

// By ascending serial. One is left out if no report names a known account and instrument.
std::vector<OrderRequest> orders_told_in(std::span<const Handover::Parked> parked,
                                         std::uint32_t login, const Reference& reference,
                                         SecurityIndex& securities);

}  // namespace headroom::broker
