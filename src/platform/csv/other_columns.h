// What to do about a column that nobody asked for.
//
// Skipping it is right for a trader's name and wrong for a side, a unit or a status, and there is
// no end to the names that those go by. So a column is skipped only if it is known to be harmless.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace headroom::csv {

enum class OtherColumn : std::uint8_t {
    remark,      // It describes the row, or its name starts with #.
    row_number,  // It has no name, as with a data frame's index. Harmless if it holds digits.
    date,        // Harmless if all rows agree. Otherwise several days' rows would be added up.
    currency,    // Harmless if all rows of all files agree.
    unknown,     // Harmless if it is empty.
};

// A column of prose, in which a bare number is a surprise.
bool is_free_text(std::string_view name);

OtherColumn classify(std::string_view name);

// "Scan Range", "scan-range" and "scanRange" all give "scan" and "range". Digits are left out.
std::vector<std::string> words_of(std::string_view name);

}  // namespace headroom::csv
