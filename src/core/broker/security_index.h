// Finds the instrument that a venue names, without a pass over all of them for each trade.
#pragma once

#include "broker/securities.h"

namespace headroom::broker {

class SecurityIndex {
public:
    explicit SecurityIndex(const Reference& reference) : reference_(reference) {}

    // With no symbol, it finds nothing unless exactly one instrument that still trades has the
    // terms.
    std::optional<InstrumentId> find(const adapter::Security& terms);
    // The same, but quicker if it is the expected one.
    std::optional<InstrumentId> find(const adapter::Security& terms, InstrumentId expected);
    // After any change of the reference data.
    void clear();

private:
    const Reference& reference_;
    // The terms of a strike's instruments are only written out once a trade has that strike.
    std::optional<boost::unordered_flat_map<std::int64_t, std::vector<InstrumentId>>> by_strike_;
    boost::unordered_flat_map<std::string, std::optional<InstrumentId>> by_terms_;
};

}  // namespace headroom::broker
