// Compares charges with what the model needs, and values each order as if it stood alone.
#pragma once

#include "audit/evidence.h"

namespace headroom::audit {

// One for each thread.
class Charges {
public:
    explicit Charges(const Evidence& evidence)
        : evidence_(evidence), hints_(evidence.tape.size()) {}

    // A market order that was denied gets the tape's price, with the collar.
    Lot lot_of(std::int64_t time_ns, const history::OrderRecord& order);
    // How much the swap adds to its order's worst loss.
    double worth_of(std::int64_t time_ns, const Swap& swap);

    // Finds undercharge, and adds to charge_ratio. `ordinal` counts the account's approvals.
    void check(std::int64_t time_ns, const history::OrderRecord& order, std::uint32_t ordinal,
               Findings& findings);

private:
    Quote quote_at(std::int64_t time_ns, InstrumentId instrument);

    const Evidence& evidence_;
    std::vector<std::size_t> hints_;
};

}  // namespace headroom::audit
