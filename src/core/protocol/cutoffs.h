// The moments at which the books were restated, as shard 0 knows them. A venue may report a trade
// from before one of them late. A statement may have that trade already, it may be in the shares
// from before a split, or it may be an earlier account's whose name has been given again.
#pragma once

#include <string>
#include <utility>
#include <vector>

#include "protocol/revision.h"

namespace headroom {

struct Cutoff {
    std::uint32_t edition = 0;  // That it came with.
    // No trade of this business date or a later one is from before it.
    Date first_later_date = Date::unknown;
    std::int64_t time_s = 0;  // Since 1970. Zero if there has been none.

    friend bool operator==(const Cutoff&, const Cutoff&) = default;
};

struct Cutoffs {
    Cutoff load;
    // These two are ascending, and have only what is later than that load.
    std::vector<std::pair<InstrumentId, Cutoff>> splits;  // By underlying.
    std::vector<std::pair<std::string, Cutoff>> former_accounts;
    std::vector<InstrumentId> split_tonight;  // Ascending.

    // `after` is the reference data that the revision has made. `is_dated` says that its date is
    // that of a day which has yet to be opened.
    void on_revision(const Revision& revision, const Reference& after, bool is_load, bool is_dated,
                     std::int64_t wall_ns);
    // A stock trades in its former shares until then, whenever in the night it was split.
    void on_day_opened(Date date, std::int64_t wall_ns);

    // Null if there is none.
    [[nodiscard]] const Cutoff* split_of(InstrumentId underlying) const;
    [[nodiscard]] const Cutoff* departure_of(const std::string& account) const;

    friend bool operator==(const Cutoffs&, const Cutoffs&) = default;
};

}  // namespace headroom
