// Labels as they are sent and stored: the fields in their order, with a zero byte between them.
// Empty fields at the end are left out, so a new one may only be added there.
#pragma once

#include <array>
#include <string_view>

#include "headroom/labels.h"

namespace headroom {

std::string pack(const Labels& labels);
// Labels that have only this printable text, with no allocation. The result lies in `room`.
using PackedText = std::array<char, 2 + Labels::bytes_max>;
std::string_view pack_text(std::string_view text, PackedText& room);
Labels unpack_labels(std::string_view packed);
std::string_view trader_in(std::string_view packed);
std::string_view fields_text_in(std::string_view packed);  // See fields_in().

// Gives them this client, unless they name their own.
std::string with_client(std::string_view client, std::string_view packed);
bool concerns_venue(std::string_view packed);
// An amend or a cancel keeps each of its order's labels that it leaves out, but for its own name.
std::string after_amend(std::string_view order, std::string_view amend);

}  // namespace headroom
