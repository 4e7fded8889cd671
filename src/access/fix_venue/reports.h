// The venue's FIX messages as the adapter's events. It keeps no state.
#pragma once

#include "fix_codec/codec.h"
#include "headroom/adapter.h"

namespace headroom::fix_venue {

// A request that a Reject or a BusinessMessageReject names by its number.
struct Sent {
    fix::Sequence sequence = 0;
    char type = 0;
    std::string id;
    std::string replaces;
};

// With its trade before its state. A message that is about no order or trade gives none.
std::vector<adapter::Event> events_in(const fix::Incoming& message, const Sent& refused = {});
// For the drop copy. An order's state is taken from one session only, so that an old one can't
// follow a newer, and here it is only a reason to ask.
std::vector<adapter::Event> events_in_copy(const fix::Incoming& message);
// For a shadow cluster's, which alone answers its requests. One that is pending is `listed`.
std::vector<adapter::Event> events_in_shadow_copy(const fix::Incoming& message);
// For each event of the message. A trade in units that no contract has becomes unreadable.
void read_units(const fix::Incoming& message, std::string_view currency, adapter::Event& trade);
// It is no_stop if the message shows none.
Price stop_price_in(const fix::Incoming& message);

}  // namespace headroom::fix_venue
