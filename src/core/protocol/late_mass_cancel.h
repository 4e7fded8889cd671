// A mass cancel may be held up for any time, and must then spare the orders that have come since.
// Its gateway says how long it has waited each time that it sends it, so no clocks need agree.
#pragma once

#include "protocol/exchange.h"

namespace headroom {

// A short wait counts as none, as in earlier releases. That also allows for drift.
inline void set_delay(OrderRequest& mass_cancel, Duration waited) {
    const Duration delay = waited - waited / 100 - 100ms;
    mass_cancel.venue_data = std::max<std::int64_t>(0, delay / 1ms);
}

inline Duration delay_of(const OrderRequest& mass_cancel) {
    return std::min<std::uint64_t>(mass_cancel.venue_data, UINT32_MAX) * 1ms;
}

}  // namespace headroom
