// Completes a history with what the clients heard on their sockets, once all is at rest.
//
// Each check gets its client's times, and each order that reached no check gets a record. Where a
// client was told something else than happened, that is a violation, which the audit adds to its
// own.
#pragma once

#include "audit/findings.h"
#include "bench/stage.h"
#include "history/history.h"
#include "outside/caller.h"

namespace headroom::bench {

struct Heard {
    std::span<const outside::Trip> trips;  // None for a gateway that is linked into its player.
    std::optional<Quantity> lots_filled;   // If the client is owed every fill.
    bool may_move = false;                 // Its FIX session, to another gateway.
};

struct Hearing {
    struct Complaint {
        std::uint64_t count = 0;
        std::string example;
    };

    std::map<audit::Violation, Complaint> complaints;
    audit::Histogram to_venue_ns;  // From a client's send.
    std::uint64_t not_at_venue = 0;
    std::int64_t pause_ns_max = 0;  // In the orders that one exchange got from one client.

    void merge(const Hearing& other);
};

// `segments` are those of the folder, whose records of checks it changes in place.
Hearing hear(const Stage& stage, std::uint32_t gateway, const Heard& heard,
             const Path& history_folder, const history::Segments& segments);

// By the exchanges' word.
Quantity lots_traded(const history::Segments& segments);

}  // namespace headroom::bench
