// Instruments as a venue knows them.
#pragma once

#include "headroom/adapter.h"
#include "protocol/reference.h"

namespace headroom::broker {

adapter::Security security_of(const Reference& reference, InstrumentId id);
// An option's expiry, or a future's without any day.
std::string_view series_of(const adapter::Security& terms);
// Weekly futures may share their root and month with a monthly one. Fails if `terms` have a day
// that may be another contract's than that of `id`.
Result<> check_last_day(const Reference& reference, InstrumentId id,
                        const adapter::Security& terms);

}  // namespace headroom::broker
