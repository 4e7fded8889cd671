// The adapter to a FIX 4.4 venue: one session for orders, and one for the drop copy.
#pragma once

#include "fix_venue/venue_file.h"
#include "headroom/adapter.h"

namespace headroom::fix_venue {

// Until the adapter is stopped.
void run_link(adapter::Adapter& adapter, const VenueFile& file);

}  // namespace headroom::fix_venue
