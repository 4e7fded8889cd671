// As much of FIX 4.4's grammar as it takes to tell whether a request is well formed. Whether an
// order's fields are supported is another matter: see order_fields.h.
#pragma once

#include "fix_codec/codec.h"

namespace headroom::fix {

// SessionRejectReason.
enum class Defect : int {
    invalid_tag = 0,
    missing_tag = 1,
    tag_of_another_type = 2,
    no_value = 4,
    wrong_value = 5,
    wrong_format = 6,
    comp_id = 9,
    sending_time = 10,
    invalid_type = 11,
    repeated_tag = 13,
    misplaced_tag = 14,
    group_count = 16,
    other = 99,
};

struct Flaw {
    Defect defect = Defect::other;
    std::optional<int> tag;
    std::string detail;  // If empty, FIX's own words for the defect will do.

    [[nodiscard]] std::string text() const;
};

// The first thing that is wrong with the message.
std::optional<Flaw> find_flaw(const Incoming& message);

bool is_decimal(std::string_view text);
bool is_header_tag(int tag);
bool is_trailer_tag(int tag);
bool is_session_type(std::string_view type);
bool is_side(std::string_view value);
// The data field whose length this tag gives, if it is such a tag.
std::optional<int> data_tag_after(int tag);

}  // namespace headroom::fix
