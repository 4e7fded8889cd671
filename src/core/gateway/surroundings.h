#pragma once

#include <deque>

#include "gateway/denials.h"
#include "gateway/following.h"
#include "gateway/market.h"

namespace headroom::gateway {

// What the process lends to each of its incarnations.
struct Surroundings {
    Host& host;
    const Settings& settings;
    Board& board;
    Ring ring;
    Market& market;
    bool own_exchange_connection = false;
    bool deliver_reports = false;
    bool sends_at_once = false;
    std::deque<Report> undelivered;  // Waiting for room in the check thread's queue.
    GatewayView counts;
    std::uint64_t first_unseen = 0;  // No incarnation has read the ring from here on.
    Denials denials{board, host.wall_ns()};
    Instant lease_asked_at;                    // Of the latest lease that any incarnation has had.
    std::uint64_t own_connection_seen_as = 0;  // See ExchangeWatch.
    Following following{own_exchange_connection};
    // For any thread: the exchanges have confirmed all that the ring asked of them up to here.
    std::atomic<std::uint64_t> routed_serial{0};
    // The same for a caller of send_through(), but that no exchange is waited for long.
    std::atomic<std::uint64_t> passed_serial{0};
};

}  // namespace headroom::gateway
