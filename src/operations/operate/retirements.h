// What ended when an exchange was retired. No drop copy says so, as that exchange was gone.
#pragma once

#include <set>

#include "journal/journal.h"
#include "operate/session.h"
#include "records/codec.h"

namespace headroom::operate {

struct Retirement {
    std::uint32_t exchange = 0;
    journal::Index entry = 0;
    std::int64_t wall_ns = 0;
};
// The first of each exchange, up to that entry of the shard's journal.
Result<std::vector<Retirement>> find_retirements(Session& session, std::uint32_t shard,
                                                 journal::Index last);

struct Estate {
    std::vector<records::Record> cancels;  // Of the orders that it had listed for ended gateways.
    std::set<Incarnation> unlisted;        // The ended gateways whose lists the ledger then closes.
};
// It reads all of the shard's journal up to the retirement.
Result<Estate> find_estate(Session& session, std::uint32_t shard, const Retirement& retirement);

}  // namespace headroom::operate
