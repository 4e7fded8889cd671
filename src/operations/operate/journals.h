// Reads journals from start to end, for tools that may block. None of it touches a ledger.
#pragma once

#include "journal/reader.h"
#include "operate/session.h"
#include "records/codec.h"
#include "records/shard_records.h"

namespace headroom::operate {

// Those of incarnations only.
Result<std::vector<journal::JournalInfo>> list_gateway_journals(Session& session);
// Those of FIX sessions.
Result<std::vector<journal::JournalInfo>> list_session_journals(Session& session);

// Visits at least every entry that was saved before the call, unless it has enough sooner. Fails if
// the keepers or the archivers fall silent. A sieve lets it leave out what has none of its marks.
Result<> read_from(Session& session, journal::JournalId journal, journal::Index first,
                   const std::function<Result<>(const journal::Entry&)>& visit,
                   const std::function<bool()>& has_enough = {}, journal::Sieve sieve = {});
// From its start, where what no keeper or archiver has is not counted among the session's losses.
Result<> read_what_is_left(Session& session, journal::JournalId journal,
                           const std::function<Result<>(const journal::Entry&)>& visit,
                           journal::Sieve sieve = {});
std::uint32_t digest_of(const journal::Entry& entry);
// False if it has none or another at that index. One that is out of reach is taken to be the same.
Result<bool> has_entry(Session& session, journal::JournalId journal, journal::Index index,
                       std::uint32_t digest);
// As read_from(), but it stops reading to call `flush` whenever `is_full`, and at the end. So that
// one may read other journals.
Result<> read_in_batches(Session& session, journal::JournalId journal, journal::Index first,
                         const std::function<Result<>(const journal::Entry&)>& visit,
                         const std::function<bool()>& is_full,
                         const std::function<Result<>()>& flush);
Result<> read_entries(Session& session, journal::JournalId journal,
                      const std::function<Result<>(Bytes)>& visit, journal::Sieve sieve = {});
// Gives each record with its entry's header, and returns the last header.
using RecordVisitor = std::function<void(const records::Record&, const records::EntryHeader&)>;
Result<records::EntryHeader> read_gateway_records(Session& session, Incarnation incarnation,
                                                  const RecordVisitor& visit,
                                                  journal::Sieve sieve = {});

// Call it between reading records and naming them: they may be of an account that is newer than
// the session's list.
Result<> learn_new_names(Session& session);

// For good, up to and including `last`.
Result<> drop_entries(Session& session, Incarnation incarnation, journal::Index last);

// Visits the records of one type in a shard's journal entry.
template <class Wanted, class Visitor>
Result<> for_each(Bytes entry, Visitor&& visit) {
    return records::for_each_record(entry, [&]<class Record>(const Record& record) {
        if constexpr (std::is_same_v<Record, Wanted>) visit(record);
    });
}

}  // namespace headroom::operate
