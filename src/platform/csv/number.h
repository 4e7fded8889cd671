// Numbers as people write them. 1,234 and 1.234 each mean two things, depending on the country, so
// they are read only when the rest of the file shows which mark is the decimal one.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/result.h"

namespace headroom::csv {

enum class DecimalMark : std::uint8_t {
    unknown,
    point,
    comma,
    likely_point,  // Enough to read 1.234, but not 1,234.
};

// The mark that this text proves, such as the comma of 0,5. Unknown if it proves none.
DecimalMark mark_shown_by(std::string_view text);

// Rewrites a number in the form -1234.5e6, or says why it can't.
Result<std::string> plain_number(std::string_view text, DecimalMark mark);

struct Scaled {
    std::int64_t value = 0;  // Rounded to the nearest.
    bool exact = true;
};
// A plain number times 10^decimals, computed without floating point.
Result<Scaled> scale(std::string_view plain, int decimals);

// Writes millionths as a plain number, with no trailing zeros.
void append_micros(std::string& text, std::int64_t micros);

}  // namespace headroom::csv
