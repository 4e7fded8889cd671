// What a shard's journal holds. An entry is a version byte and then records, each a tag (its place
// in ShardRecord, so only ever add to the end) and its fields.
#pragma once

#include <utility>
#include <variant>

#include "base/result.h"
#include "model/run.h"
#include "protocol/budget.h"
#include "protocol/exchange.h"
#include "protocol/operator.h"

namespace headroom::records {

inline constexpr std::uint8_t shard_format = 1;

// A shard keeps each incarnation that it leases to in a numbered seat, until it has reclaimed it.
using Seat = std::uint32_t;

struct AccountOpened {
    AccountId account{};
    Money cash;
    std::vector<Position> positions;
};
struct Joined {
    Incarnation incarnation{};
};
struct Granted {
    AccountId account{};
    Seat seat = 0;
    Money amount;
};
struct Returned {
    AccountId account{};
    Seat seat = 0;
    Money amount;
};
struct ClosingMoved {
    ClosingKey key;
    Incarnation incarnation{};
    Quantity granted = 0;
    Quantity returned = 0;
};
// The next events of an exchange's drop copy. On a fill with no token that the shard knows, the
// leader has cleared the incarnation and set the unit charge. The same fill may come again.
struct Dropped {
    std::uint32_t exchange = 0;
    std::vector<DropEvent> events;
};
// Takes the account's snapshot, and makes the results of its earlier ones stale.
struct RunStarted {
    AccountId account{};
};
// Sets the limit and absorbs the fills that the run saw, in one step.
struct RunCompleted {
    AccountId account{};
    std::uint64_t run = 0;
    Duration cpu{};
    std::int64_t snapshot_wall_ns = 0;
    Money limit;
    model::Outcome outcome;
};
// A transfer or a cap has taken effect.
struct LimitChanged {
    AccountId account{};
    std::uint32_t padding = 0;
    Money limit;
};
// The shard will never renew the incarnation again.
struct GivenUp {
    Incarnation incarnation{};
};
struct Sealed {
    Incarnation incarnation{};
    std::uint64_t saved_serial = 0;
};

using ShardRecord = std::variant<AccountOpened, Joined, Granted, Returned, ClosingMoved, Dropped,
                                 RunStarted, RunCompleted, LimitChanged, GivenUp, Sealed, Command>;

template <class Record, std::size_t Tag = 0>
constexpr std::uint8_t tag_of() {
    if constexpr (std::is_same_v<Record, std::variant_alternative_t<Tag, ShardRecord>>) {
        return Tag;
    } else {
        return tag_of<Record, Tag + 1>();
    }
}

// Adds a record to an entry that begins with shard_format.
template <class Record>
void put_record(Buffer& entry, const Record& record) {
    entry.push_back(tag_of<Record>());
    wire::put(entry, record);
}

// Calls visit(const R&) for each record of the entry, in order.
template <class Visitor>
Result<> for_each_record(Bytes entry, Visitor&& visit) {
    std::uint8_t byte = 0;
    if (!wire::take(entry, byte) || byte != shard_format) {
        return failure("a shard's journal entry has format {}, which this release can't read",
                       byte);
    }
    const auto take_if_tagged = [&]<class Record>(Record*) {
        if (byte != tag_of<Record>()) return false;
        Record record{};
        if (!wire::take(entry, record)) return false;
        visit(std::as_const(record));
        return true;
    };
    const auto take_any = [&]<class... Records>(std::variant<Records...>*) {
        return (take_if_tagged(static_cast<Records*>(nullptr)) || ...);
    };
    while (wire::take(entry, byte)) {
        if (!take_any(static_cast<ShardRecord*>(nullptr))) {
            return failure("a shard's journal entry has a damaged record with tag {}", byte);
        }
    }
    return {};
}

}  // namespace headroom::records
