// Contracts that a night has settled. The books end a new position in one at that night's price.
#pragma once

#include "operate/session.h"

namespace headroom::operate {

[[nodiscard]] inline bool is_settled(const Contract& contract) {
    return contract.retired != 0 && !awaits_settlement(contract);
}

// Its underlying's price then. Empty if the books can no longer settle it, as after a split.
Result<std::optional<Price>> final_price_of(Session& session, InstrumentId id, Duration timeout);

// The options that have expired tonight on stocks with superseded prices, one for each stock.
std::vector<InstrumentId> expired_before_dividends(const Reference& reference);

// What one lot comes to, with the shares that it delivers at `price`.
double settled_value(const Reference& reference, InstrumentId id, Price final_price, Price price);

}  // namespace headroom::operate
