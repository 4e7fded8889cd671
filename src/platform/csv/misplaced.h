// Signs that a row or a field is not where the header says.
#pragma once

#include "csv/header.h"
#include "csv/splitter.h"

namespace headroom::csv {

// An account called 1001.01 says nothing of how numbers are written.
bool holds_names(const Column& column);

// For a row above the header, which may as well be a title.
bool looks_like_data(const Splitter& splitter, const Splitter::Row& row, const Header& header,
                     std::span<const Column> columns);

// Whether the comma between two fields may be a thousands mark or a decimal one.
bool may_be_one_number(std::string_view first, std::string_view second);

}  // namespace headroom::csv
