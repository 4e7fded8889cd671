// A position of a schedule, as each protocol sends it.
#pragma once

#include "client/protocol.h"
#include "fix_codec/writer.h"
#include "outside/caller.h"

namespace headroom::outside {

// Its sequence is the position plus one.
client::Submit binary_order(const Call& call, std::uint32_t position);
// Its ClOrdID is CLIENT-SEQUENCE. Returns the MsgType. See Trip for `replaces`.
char write_fix_order(const Call& call, std::uint32_t position, std::uint32_t replaces,
                     fix::Stamp& stamp, fix::Body& body);

struct OrderName {
    std::uint32_t client = 0;
    std::uint32_t sequence = 0;  // Zero unless the ClOrdID is such a one.
};
OrderName name_in(std::string_view cl_ord_id);

}  // namespace headroom::outside
