// The gateway's end of the binary protocol (client/protocol.h).
#pragma once

#include <span>

#include "frontend/service.h"
#include "frontend/switchboard.h"

namespace headroom::frontend {

// The switchboard and the permits must outlive it, and it must outlive its sessions.
std::unique_ptr<Service> make_binary_service(Switchboard& switchboard, std::span<Permit> permits);

}  // namespace headroom::frontend
