// The gateway's end of the binary protocol (client/protocol.h).
#pragma once

#include <span>

#include "frontend/conversation.h"

namespace headroom::frontend {

// The switchboard and the permits must outlive it, and it must outlive its sessions.
std::unique_ptr<Service> make_binary_service(Switchboard& switchboard, std::span<Permit> permits,
                                             std::size_t reports_kept = Conversation::reports_max);

}  // namespace headroom::frontend
