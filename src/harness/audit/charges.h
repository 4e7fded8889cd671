// Compares charges with what the model needs, and prices the orders that no gateway priced.
#pragma once

#include "audit/evidence.h"

namespace headroom::audit {

// One for each thread.
class Charges {
public:
    explicit Charges(const Evidence& evidence)
        : evidence_(evidence), hints_(evidence.tape.size()) {}

    // What a gateway would have charged.
    Money quote(std::int64_t time_ns, const history::OrderRecord& order);

    // Finds undercharge, and adds to charge_ratio. `ordinal` counts the account's approvals.
    void check(std::int64_t time_ns, const history::OrderRecord& order, std::uint32_t ordinal,
               Findings& findings);

private:
    Price price_at(std::int64_t time_ns, const Contract& contract);

    const Evidence& evidence_;
    std::vector<std::size_t> hints_;
};

}  // namespace headroom::audit
