// The gateway's FIX 4.4 acceptor. Each client of the clients file has one session.
#pragma once

#include <filesystem>
#include <span>

#include "base/result.h"
#include "fix/engine.h"
#include "frontend/service.h"
#include "frontend/switchboard.h"

namespace headroom::fix {

// Each gateway has a CompID of its own, because only it knows which of its orders it has seen.
std::string comp_id_of(std::uint32_t gateway);

using Stores = std::vector<std::unique_ptr<Store>>;

struct StorePlaces {
    std::filesystem::path folder;
    std::filesystem::path witness_folder;  // In memory, and in no backup of the other.
    bool witnesses_whole = false;          // That folder is as old as the cluster.
    DiskJobRunner runner = {};
};

// One for each client, in order. After a busy day it takes seconds, and any thread may call it.
Result<Stores> open_stores(std::span<const frontend::Credentials> clients,
                           const StorePlaces& places, Moment moment);

// The switchboard and the permits must outlive it, and it must outlive its connections.
std::unique_ptr<frontend::Service> make_service(frontend::Switchboard& switchboard,
                                                std::span<frontend::Permit> permits, Stores stores,
                                                std::uint32_t gateway, WallClock wall_us);

}  // namespace headroom::fix
