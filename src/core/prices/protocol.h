// What the feed, the relays and their subscribers say to each other.
//
// Both hops work alike. A follower pings a publisher, which subscribes it. The publisher sends
// numbered Moves to all its subscribers, and answers each ping with an Echo. An echo proves that
// prices are fresh only to a follower that holds every message before it. One that doesn't asks for
// a snapshot, so nothing is ever kept for resending.
#pragma once

#include <vector>

#include "protocol/feed_place.h"
#include "protocol/node.h"

namespace headroom::prices {

inline constexpr Duration ping_interval = 25ms;
inline constexpr std::uint32_t instruments_max = 1U << 24;

struct Tick {
    InstrumentId underlying{};
    std::uint32_t padding = 0;
    Price price;
};
static_assert(sizeof(Tick) == 16);

// A place in what one publisher has sent.
struct StreamPlace {
    std::uint64_t life = 0;  // Random, for each start of the publisher.
    std::uint64_t messages = 0;

    friend constexpr bool operator==(StreamPlace, StreamPlace) = default;
};

struct Ping {
    static constexpr MessageType type = 300;
    std::uint64_t follower = 0;  // Random, so that a restarted follower ignores older echoes.
    Instant sent;
    std::uint64_t wants_snapshot = 0;
};

struct Moves {
    static constexpr MessageType type = 301;
    StreamPlace stream;  // Counting this message.
    FeedPlace feed;
    std::vector<Tick> ticks;
};

struct Echo {
    static constexpr MessageType type = 302;
    Ping ping;
    Duration age{};  // When the ping came, what had been sent was at most this far behind the feed.
    StreamPlace stream;
    FeedPlace feed;
    std::vector<Tick> snapshot;  // Every price, if the ping wanted that.
};

}  // namespace headroom::prices
