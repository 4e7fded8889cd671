// The approvals, fills, busts and cancels that no gateway's journal has, as their orders' gateway
// had ended.
//
// A gateway hears nothing once an exchange has closed its login. It may have ended well before
// that, and its journal is sealed by then. So a closing is the time to compare the two journals,
// and whatever follows it is late.
#pragma once

#include "operate/archive_folder.h"
#include "operate/session.h"
#include "records/codec.h"
#include "records/shard_records.h"

namespace headroom::operate {

struct LateReports {
    Stretch entries;  // Its last is zero if none could be read.
    // The last of them with a drop copy's events or a command. Its time tells it from any other
    // history's, and no report follows it.
    Witness last_timed;
    bool follows_loss = false;  // Those before them that were wanted are gone.
    bool is_cut_short = false;  // More entries follow them.
    // The first of them that closes a life whose last seconds are in packs that are away. The rest
    // of this result is then of no use.
    std::optional<journal::Index> undecidable;
    std::vector<records::Record> reports;    // With the times at which they were booked.
    std::vector<records::VenueNamed> names;  // No gateway hears of these.
};

// Those that are known to be late by the first unbroken run of entries in `wanted`, and not before.
Result<LateReports> find_late_reports(Session& session, const ArchiveFolder& folder,
                                      std::uint32_t shard, Stretch wanted);

}  // namespace headroom::operate
