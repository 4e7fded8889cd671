// The gateway's FIX 4.4 acceptor. Each client of the clients file has one session.
#pragma once

#include <filesystem>
#include <span>

#include "base/result.h"
#include "frontend/router.h"
#include "frontend/service.h"

namespace headroom::fix {

// Each gateway has a CompID of its own, because only it knows which of its orders it has seen.
std::string comp_id_of(std::uint32_t gateway);

// Keeps the sessions in `folder`. The router and the permits must outlive it, and it must outlive
// its connections.
Result<std::unique_ptr<frontend::Service>> make_service(frontend::Router& router,
                                                        std::span<frontend::Permit> permits,
                                                        std::uint32_t gateway,
                                                        const std::filesystem::path& folder);

}  // namespace headroom::fix
