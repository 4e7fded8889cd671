// Compares charges with what the model needs, and values each order as if it stood alone.
#pragma once

#include "audit/evidence.h"

namespace headroom::audit {

// One for each thread.
class Charges {
public:
    explicit Charges(const Evidence& evidence)
        : evidence_(evidence), hints_(evidence.tape.size()) {}

    // A market order that no gateway priced gets the collar that one would have given it.
    Lot lot_of(std::int64_t time_ns, const history::OrderRecord& order);
    // How much the swap adds to its order's worst loss.
    double worth_of(std::int64_t time_ns, const Swap& swap);

    // Finds undercharge, and adds to charge_ratio. `ordinal` counts the account's approvals.
    void check(std::int64_t time_ns, const history::OrderRecord& order, std::uint32_t ordinal,
               Findings& findings);

private:
    Price price_at(std::int64_t time_ns, const Contract& contract);

    const Evidence& evidence_;
    std::vector<std::size_t> hints_;
};

}  // namespace headroom::audit
