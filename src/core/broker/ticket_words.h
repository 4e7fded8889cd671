// What a venue and an operator are told of a ticket.
#pragma once

#include "broker/tickets.h"
#include "headroom/adapter.h"
#include "protocol/reference.h"

namespace headroom::broker {

// `version` is that of the request's own name.
adapter::Request request_for(const Reference& reference, adapter::Ask ask, const Ticket& ticket,
                             const Terms& terms, std::uint64_t version);
// The ClOrdID of an order or amend that the firm has sent itself. Only FIX and C++ can give one as
// text.
std::string firms_name_of(const adapter::Request& request);
// For one that waits for the venue.
std::string line_about(const Reference& reference, const Ticket& ticket);

}  // namespace headroom::broker
