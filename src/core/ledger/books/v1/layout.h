// Version 1 of a shard's checkpoint, as release 4b40c14 wrote it. Never change this file.
//
// It is the format byte, a Checkpoint, and then any number of CashBeyond.
#pragma once

#include <utility>

#include "records/v1/layout.h"

namespace headroom::ledger::v1 {

using records::v1::ClosingKey;
using records::v1::Command;
using records::v1::Money;
using records::v1::Outcome;
using records::v1::Position;

// In millionths of money, or in quantity.
struct Spent {
    std::int64_t resting = 0;
    std::int64_t fresh = 0;
    std::int64_t snapshot = 0;
};
struct Stake {
    std::uint64_t granted = 0;
    std::uint64_t returned = 0;
    Money held;
    Spent spent;
};
struct ClosingStake {
    ClosingKey key;
    std::uint64_t incarnation = 0;
    std::int64_t granted = 0;
    std::int64_t returned = 0;
    std::int64_t absorbed = 0;
    Spent spent;
};
struct Lot {
    std::uint32_t instrument = 0;
    std::uint8_t side = 0;
    std::uint8_t padding[3]{};
    std::int64_t quantity = 0;
    double cost = 0;
    double charged = 0;
};
struct AccountBook {
    Money limit;
    Money leased;
    Spent own;
    Money unabsorbed;
    Money unabsorbed_in_snapshot;
    std::vector<Stake> stakes;
    std::vector<ClosingStake> closings;
    std::uint8_t opened = 0;
    std::uint8_t halt = 0;
    Money cash;
    Money cap;
    Money transfers_since_snapshot;
    Money transfers_since_run;
    std::vector<Position> positions;
    std::vector<Lot> resting_lots;
    std::vector<Lot> fresh_lots;
    std::vector<Lot> snapshot_lots;
    std::uint64_t run_started = 0;
    std::uint64_t run_completed = 0;
    Money snapshot_cash;
    Money run_cash;
    std::int64_t run_wall_ns = 0;
    std::int64_t run_cpu_ns = 0;
    Outcome outcome;
};
struct Holder {
    std::uint64_t incarnation = 0;
    std::uint64_t saved_serial = 0;
    std::uint32_t logins_closed = 0;
    std::uint8_t stage = 0;
    std::uint8_t padding[3]{};
};
struct DropCursor {
    std::uint64_t position = 0;
    std::uint64_t fills_through = 0;
    std::vector<std::uint64_t> fills_ahead;
};

struct Checkpoint {
    std::vector<AccountBook> accounts;
    std::vector<Holder> holders;
    std::vector<std::uint64_t> reclaimed;
    std::vector<DropCursor> cursors;
    std::vector<Command> commands;
    std::uint64_t fills = 0;
    std::uint64_t runs = 0;
};
__extension__ using CashBeyond = std::pair<std::uint32_t, __int128>;

}  // namespace headroom::ledger::v1
