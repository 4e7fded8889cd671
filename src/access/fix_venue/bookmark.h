// What the link keeps in the adapter's books.
#pragma once

#include "fix_venue/founding.h"
#include "fix_venue/gap_inquiry.h"
#include "fix_venue/session.h"

namespace headroom::fix_venue {

struct Bookmark {
    // Also one of an earlier release. Empty if it is another kind of adapter's.
    static std::optional<Bookmark> parse(const std::string& text);
    [[nodiscard]] std::string text() const;
    // Does nothing once the drop copy's time has a beginning.
    void begin(std::int32_t business_date, std::int64_t wall_s, const Hours& hours,
               std::int64_t as_of_s = 0);

    Place orders;
    Place drop_copy;
    GapNotes gaps;
    InquiryNotes inquiry;
    Founding founding;
    bool may_lack_orders = false;  // See LaterOrders.
};

}  // namespace headroom::fix_venue
