// Instruments as a venue knows them.
#pragma once

#include "headroom/adapter.h"
#include "protocol/reference.h"

namespace headroom::broker {

adapter::Security security_of(const Reference& reference, InstrumentId id);

}  // namespace headroom::broker
