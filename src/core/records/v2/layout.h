// The records of version 2 that differ from those of version 5.
#pragma once

#include <boost/mp11/algorithm.hpp>

#include "records/shard_records.h"

namespace headroom::records::v2 {

inline constexpr std::uint8_t format = 2;

struct Revision {
    Extent extent;
    std::uint32_t edition = 0;
    std::uint8_t starts_day = 0;
    std::uint32_t days = 0;
    Date date = Date::unknown;
    std::vector<Instrument> instruments;
    std::vector<Revised> contracts;
    std::vector<Account> accounts;
    std::vector<Split> splits;
    std::vector<Adjustment> adjustments;
    std::vector<UnderlyingPrice> settlements;
    std::vector<AwaitedPrice> awaited;
    std::vector<AccountId> closed;
    std::vector<AccountId> reopened;
    std::vector<Departed> departures;
};

struct Command {
    std::uint64_t id = 0;
    CommandKind kind = CommandKind::kill;
    Scope scope = Scope::account;
    std::uint8_t flag = 0;
    std::uint32_t target = 0;
    std::string desk;
    Money amount;
    Controls controls;
    std::vector<Account> accounts;
    std::vector<Instrument> instruments;
    std::string who;
    std::string why;
    std::int64_t wall_ns = 0;
    std::uint64_t saved_from = 0;
    std::uint64_t number = 0;
    std::uint64_t imported = 0;
    std::vector<Revision> revision;
};

using ShardRecord = boost::mp11::mp_replace<records::ShardRecord, headroom::Command, Command>;

}  // namespace headroom::records::v2
