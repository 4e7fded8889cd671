// An answer can be in its gateway's journal, in those of later lives that found it in the ring, and
// in an exchange's list. The archive's folder gets one row for it.
#pragma once

#include "operate/archive_folder.h"
#include "operate/session.h"
#include "operate/table.h"
#include "records/codec.h"

namespace headroom::operate {

using Serials = std::map<Incarnation, std::set<std::uint64_t>>;

// Takes out those that have a row with this event in a shard's file, or in another life's.
Result<> strike_filed_strays(const ArchiveFolder& folder, const Header& header,
                             std::string_view event, Serials& serials);

// Leaves out the answers of other lives than the writer that have a row, or will get one from their
// own journals.
Result<> drop_repeats(Session& session, const ArchiveFolder& folder, const Header& header,
                      Incarnation writer, std::vector<records::Record>& all);

// Adds an end for each order that the writer found in its ring, and that no exchange ever got. It
// waits a few seconds for the lists of a life that has only just ended.
Result<> end_unsent_strays(Session& session, Incarnation writer, std::vector<records::Record>& all);

}  // namespace headroom::operate
