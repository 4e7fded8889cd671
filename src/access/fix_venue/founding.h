// Where the founding positions end, and the drop copy takes over. They have all trades of the days
// before their business date, so the drop copy must bring that date's, and none before it may be
// booked. With no date, the day of the adapter's first start stands in for it. A date that is over
// by then is taken for that of a close, and its trades are held. Files that state a later
// time, as a snapshot does, have the trades up to then. Those that state none may have any trade
// from before they were written.
#pragma once

#include "fix_codec/codec.h"
#include "fix_venue/hours.h"
#include "headroom/adapter.h"

namespace headroom::fix_venue {

// Days are like 20270319, and times are since 1970. All is zero for books that a release began
// which kept none of this.
struct Founding {
    enum class Verdict : std::uint8_t {
        later,
        in_positions,
        unclear,
        before_writing,  // It is unclear only because the files state no time.
    };

    // A snapshot reads the books for a while, and those are a moment behind the venue.
    static constexpr std::int64_t as_of_margin_s = 60;

    static Founding at_first_start(std::int32_t business_date, std::int64_t wall_s,
                                   const cctz::time_zone& zone, std::int64_t as_of_s = 0);

    // For a trade, bust or correction in this message. See when_written() for `written_s`.
    [[nodiscard]] Verdict judge(const adapter::Event& trade, const fix::Incoming& message,
                                std::int64_t written_s = 0) const;

    std::int32_t business_date = 0;
    std::int32_t first_day = 0;
    std::int64_t first_start_s = 0;
    std::int64_t from_s =
        0;  // The start of the business date, or the first start if that is sooner.
    std::int64_t as_of_s = 0;  // Zero unless the files state a time after that.
};

}  // namespace headroom::fix_venue
