// The files of web/, which the build puts inside the program.
#pragma once

#include <map>
#include <string_view>

namespace headroom::console {

extern const std::map<std::string_view, std::string_view> assets;  // By file name.

}  // namespace headroom::console
