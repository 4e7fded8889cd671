// Signs that a row or a field is not where the header says.
#pragma once

#include "csv/header.h"
#include "csv/splitter.h"

namespace headroom::csv {

// Whatever its letter case. The number of words if it is none of them.
std::size_t place_among(std::span<const std::string_view> words, std::string_view text);

// For a row above the header, which may as well be a title.
bool looks_like_data(const Splitter& splitter, const Splitter::Row& row, const Header& header,
                     std::span<const Column> columns);

// Whether the comma between two fields may be a thousands mark or a decimal one.
bool may_be_one_number(std::string_view first, std::string_view second);
// Whether they are as 150,000 would leave them.
bool may_be_thousands(std::string_view first, std::string_view second);

}  // namespace headroom::csv
