// The gateway's FIX 4.4 acceptor. It holds each client's session for its own CompID, and takes over
// one for another gateway's when its client logs on and its holder has gone.
#pragma once

#include <future>
#include <span>

#include "fix/engine.h"
#include "fix/keepers.h"
#include "frontend/service.h"
#include "frontend/switchboard.h"

namespace headroom::fix {

// A shadow cluster has others, so that no client can log on to the wrong kind.
std::string comp_id_of(std::uint32_t gateway, bool is_shadow);

struct ServiceOptions {
    static constexpr std::size_t usual_resendable_max = 20'000;

    std::uint32_t gateway = 0;
    // Of the gateway's ring. Processes that have the same can't run at once.
    std::uint64_t ring_identity = 0;
    std::filesystem::path notebook;    // Beside that ring.
    std::filesystem::path old_folder;  // Where earlier releases kept the sessions.
    bool has_lost_no_file = false;     // That folder is as old as the cluster.
    Duration lease_term = Settings{}.lease_term;
    WallClock wall_us;
    std::function<void(Severity, const std::string&)> log;
    std::launch reading = std::launch::async;  // Of a session's journal, which may take seconds.
    std::size_t ended_orders_max = 2'100'000;  // That a session can describe.
    std::size_t resendable_max =
        usual_resendable_max;         // Of its latest messages, whatever they are.
    std::size_t questions_max = 512;  // To the records at a time, about its open orders.
};

class Service : public frontend::Service {
public:
    // For a gateway that stops, once its connections have closed. Repeat it until it is true.
    virtual bool wind_up() = 0;
};

// The first three must outlive it, and it must outlive its connections.
std::unique_ptr<Service> make_service(frontend::Switchboard& switchboard,
                                      std::span<frontend::Permit> permits, Keepers& keepers,
                                      ServiceOptions options);

}  // namespace headroom::fix
