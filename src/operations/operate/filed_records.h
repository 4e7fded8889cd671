// What an archive's folder has of a gateway's journal, for when the cluster has deleted that part.
#pragma once

#include "operate/archive_folder.h"
#include "protocol/reference.h"
#include "records/codec.h"

namespace headroom::operate {

// The life's own approvals, voidings and reports, in order, from the files that are still there.
// They have their tokens, accounts, quantities, prices and what they replace.
Result<> read_filed_records(const ArchiveFolder& folder, Incarnation life,
                            const Reference& reference, bool is_shadow,
                            const std::function<void(const records::Record&)>& visit);

}  // namespace headroom::operate
