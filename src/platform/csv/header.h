// Finds a table's header row, and with it the separator and the order of the columns.
#pragma once

#include <span>

#include "csv/reader.h"

namespace headroom::csv {

inline constexpr std::size_t absent = SIZE_MAX;

struct Header {
    char separator = ',';
    std::uint64_t line = 1;
    std::size_t end = 0;  // The offset of the line break after it.
    std::vector<std::string> names;
    std::vector<std::size_t> field_of;  // For each wanted column, or `absent`.
};

// `start` is the beginning of the file.
Result<Header> find_header(std::string_view start, std::span<const Column> columns);

}  // namespace headroom::csv
