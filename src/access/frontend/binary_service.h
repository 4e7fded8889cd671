// The gateway's end of the binary protocol (client/protocol.h).
#pragma once

#include <span>

#include "frontend/router.h"
#include "frontend/service.h"

namespace headroom::frontend {

// The router and the permits must outlive it, and it must outlive its sessions.
std::unique_ptr<Service> make_binary_service(Router& router, std::span<Permit> permits);

}  // namespace headroom::frontend
