#pragma once

#include <string>
#include <string_view>
#include <utility>

namespace headroom {

// Without the spaces, tabs and no-break spaces at either end.
inline std::string trimmed(std::string_view text) {
    for (std::size_t before = 0; std::exchange(before, text.size()) != text.size();) {
        for (const std::string_view space : {" ", "\t", "\u00A0"}) {
            if (text.starts_with(space)) text.remove_prefix(space.size());
            if (text.ends_with(space)) text.remove_suffix(space.size());
        }
    }
    return std::string(text);
}

}  // namespace headroom
