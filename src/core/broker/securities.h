// Instruments as a venue knows them.
#pragma once

#include "headroom/adapter.h"
#include "protocol/reference.h"

namespace headroom::broker {

adapter::Security security_of(const Reference& reference, InstrumentId id);
// With no symbol, it finds nothing unless exactly one instrument that still trades has these terms.
std::optional<InstrumentId> find_security(const Reference& reference,
                                          const adapter::Security& terms);

}  // namespace headroom::broker
