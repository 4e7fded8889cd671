// Turns the records of versions 2 to 5 into today's, and picks the way for any older entry.
#include "records/v1/upgrade.h"

#include "protocol/stored_layout.h"
#include "records/v2/layout.h"

namespace headroom::records {
namespace {

template <class Record>
const Record& upgrade(const Record& unchanged) {
    return unchanged;
}

Revision upgrade(const v2::Revision& old) {
    return {.extent = old.extent,
            .edition = old.edition,
            .starts_day = old.starts_day,
            .days = old.days,
            .date = old.date,
            .instruments = old.instruments,
            .contracts = old.contracts,
            .accounts = old.accounts,
            .splits = old.splits,
            .adjustments = old.adjustments,
            .settlements = old.settlements,
            .awaited = old.awaited,
            .closed = old.closed,
            .reopened = old.reopened,
            .departures = old.departures,
            .era = headroom::Revision::Era::v2};
}

Command upgrade(const v2::Command& old) {
    Command command{.id = old.id,
                    .kind = old.kind,
                    .scope = old.scope,
                    .flag = old.flag,
                    .target = old.target,
                    .desk = old.desk,
                    .amount = old.amount,
                    .controls = old.controls,
                    .accounts = old.accounts,
                    .instruments = old.instruments,
                    .who = old.who,
                    .why = old.why,
                    .wall_ns = old.wall_ns,
                    .saved_from = old.saved_from,
                    .number = old.number,
                    .imported = old.imported};
    for (const v2::Revision& each : old.revision) command.revision.push_back(upgrade(each));
    return command;
}

}  // namespace

Result<Buffer> upgrade_records(std::uint8_t format, Bytes old) {
    if (format < v1::format || format >= shard_format) {
        return failure("a shard's journal entry has format {}, which this release can't read",
                       format);
    }
    Buffer records;
    const auto put = [&](const auto& record) { put_record(records, upgrade(record)); };
    const StoredLayout layout{Release::up_to_0_5};
    // From version 3 on, an earlier one lacks only some kinds of record.
    const Result<> read = format == v1::format   ? v1::upgrade_entry(old, records)
                          : format == v2::format ? take_records<v2::ShardRecord>(old, put, layout)
                                                 : take_records<ShardRecord>(old, put, layout);
    return read.map([&] { return std::move(records); });
}

}  // namespace headroom::records
