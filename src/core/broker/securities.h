// Instruments as a venue knows them.
#pragma once

#include "headroom/adapter.h"
#include "protocol/reference.h"

namespace headroom::broker {

adapter::Security security_of(const Reference& reference, InstrumentId id);
// An option's expiry, or a future's without any day.
std::string_view series_of(const adapter::Security& terms);
// The month that they name a future or an option for. Empty if they name none, or only a day.
std::string_view month_in(const adapter::Security& terms);
// Weekly futures may share their root and month with a monthly one. Fails if `terms` have a day
// that may be another contract's than that of `id`. Books of version 5 let an added day pass if
// `id` has none.
Result<> check_last_day(const Reference& reference, InstrumentId id, const adapter::Security& terms,
                        bool follows_v5);

}  // namespace headroom::broker
