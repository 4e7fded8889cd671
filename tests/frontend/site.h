// A gateway that serves the binary protocol on loopback, in front of a scripted cluster.
#pragma once

#include "frontend/binary_service.h"
#include "frontend/scripted_backend.h"
#include "frontend/server.h"

namespace headroom::frontend {

struct Site {
    explicit Site(std::uint64_t incarnation) : backend(incarnation) {
        for (const Credentials& client : test_clients) permits.emplace_back(client, backend);
        service = make_binary_service(switchboard, permits);
        listen();
    }
    void keep_few_reports() {
        server.reset();
        service.reset();
        service = make_binary_service(switchboard, permits, 4);
        listen();
    }
    // Breaks every connection, as a network would. The gateway behind them lives on.
    void listen() {
        server.emplace(switchboard);
        address.port = server->listen(address, *service).value();
    }

    ScriptedBackend backend;
    Switchboard switchboard{backend, test_clients.size()};
    std::vector<Permit> permits;
    std::unique_ptr<Service> service;
    std::optional<Server> server;
    runtime::Address address;
};

}  // namespace headroom::frontend
