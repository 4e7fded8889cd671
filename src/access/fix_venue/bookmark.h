// What the link keeps in the adapter's books.
#pragma once

#include "fix_venue/gap_inquiry.h"
#include "fix_venue/session.h"

namespace headroom::fix_venue {

struct Bookmark {
    // Also one of an earlier release. Empty if it is another kind of adapter's.
    static std::optional<Bookmark> parse(const std::string& text);
    [[nodiscard]] std::string text() const;

    Place orders;
    Place drop_copy;
    GapNotes gaps;
    InquiryNotes inquiry;
};

}  // namespace headroom::fix_venue
