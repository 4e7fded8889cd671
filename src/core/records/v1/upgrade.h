// Turns version 1's values into today's. Whoever changes one of today's structs changes its
// function here, and nothing in layout.h.
#pragma once

#include "records/shard_records.h"
#include "records/v1/layout.h"

namespace headroom::records::v1 {

inline headroom::Money upgrade(Money old) { return {old.micros}; }
inline headroom::Price upgrade(Price old) { return {old.micros}; }
headroom::Position upgrade(const Position& old);
headroom::ClosingKey upgrade(const ClosingKey& old);
RunPrice upgrade(const Sensitivity& old);
model::Outcome upgrade(const Outcome& old);
headroom::Command upgrade(const Command& old);

template <class Old>
auto upgrade(const std::vector<Old>& old) {
    std::vector<decltype(upgrade(old.front()))> list;
    list.reserve(old.size());
    for (const Old& each : old) list.push_back(upgrade(each));
    return list;
}

// Adds an entry's records, in today's format.
Result<> upgrade_entry(Bytes old, Buffer& records);

}  // namespace headroom::records::v1
