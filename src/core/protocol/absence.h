// What a gateway has at exchanges that it can't reach.
//
// Only an exchange can say what a dead gateway left there. While it is away, all of that gateway's
// budget would stay held. So a gateway lists its open orders there for each shard's leader, and
// sends no more there until the leader has noted that the list is void. If it dies, the list stands
// in for the exchange's. A leader keeps lists only in memory, and its successor is told again.
#pragma once

#include <vector>

#include "protocol/node.h"

namespace headroom {

struct LeftOrder {
    Price price;
    AccountId account{};
    InstrumentId instrument{};
    std::int32_t quantity = 0;
    Side side = Side::buy;
    std::uint8_t exchange = 0;
    std::uint8_t is_short = 0;
    std::uint8_t is_leg = 0;
};

struct AbsenceReport {
    static constexpr MessageType type = 130;
    static constexpr std::size_t orders_max = 1 << 17;  // They must fit in a journal's entry.
    std::uint32_t shard = 0;
    Incarnation incarnation{};
    std::uint64_t epoch = 0;
    std::uint64_t number = 0;  // It replaces any with a lower one.
    // The fills that it has heard of are in so many reports of this session, and in any later one.
    std::uint64_t session = 0;
    std::uint64_t reports = 0;
    std::uint32_t exchanges = 0;  // One bit for each.
    std::vector<LeftOrder> orders;
};
struct AbsenceNoted {
    static constexpr MessageType type = 131;
    std::uint32_t shard = 0;
    Incarnation incarnation{};
    std::uint64_t epoch = 0;
    std::uint64_t number = 0;
};

}  // namespace headroom
