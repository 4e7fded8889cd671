// The adapter's requests as FIX messages. It keeps no state.
#pragma once

#include "fix_codec/writer.h"
#include "headroom/adapter.h"

namespace headroom::fix_venue {

// Its MsgType. For a NewOrderMultileg, put_request() gives that of a NewOrderSingle.
std::string_view type_of(const adapter::Request& request);
// Gives its MsgType. `time` is a UTCTimestamp.
char put_request(fix::Body& body, const adapter::Request& request, Price price_step,
                 std::string_view time);
fix::Outgoing message_for(const adapter::Request& request, Price price_step, std::int64_t wall_us);
// For all open orders.
fix::Outgoing mass_status_request(std::int64_t id);

}  // namespace headroom::fix_venue
