// Reads journals from start to end, for tools that may block. None of it touches a ledger.
#pragma once

#include "journal/reader.h"
#include "operate/session.h"
#include "records/codec.h"
#include "records/shard_records.h"

namespace headroom::operate {

// Those of incarnations only.
Result<std::vector<journal::JournalInfo>> list_gateway_journals(Session& session);

// Visits at least every entry that was saved before the call. Fails if the keepers fall silent.
Result<> read_from(Session& session, journal::JournalId journal, journal::Index first,
                   const std::function<Result<>(const journal::Entry&)>& visit);
Result<> read_entries(Session& session, journal::JournalId journal,
                      const std::function<Result<>(Bytes)>& visit);
Result<> read_gateway_records(Session& session, Incarnation incarnation,
                              const std::function<void(const records::Record&)>& visit);

// For good, up to and including `last`.
Result<> drop_entries(Session& session, Incarnation incarnation, journal::Index last);

// Visits the records of one type in a shard's journal entry.
template <class Wanted, class Visitor>
Result<> for_each(Bytes entry, Visitor&& visit) {
    return records::for_each_record(entry, [&]<class Record>(const Record& record) {
        if constexpr (std::is_same_v<Record, Wanted>) visit(record);
    });
}

// All that an exchange knows of an order whose approval was never saved.
records::Record approval_of(const DropEvent& unsaved);
OrderId order_id_of(const records::Record& record);

}  // namespace headroom::operate
