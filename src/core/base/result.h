#pragma once

#include <fmt/core.h>

#include <string>
#include <tl/expected.hpp>

namespace headroom {

// A value, or a sentence for a person that names the cause.
template <class T = void>
using Result = tl::expected<T, std::string>;

template <class... Args>
tl::unexpected<std::string> failure(fmt::format_string<Args...> format, Args&&... args) {
    return tl::unexpected(fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace headroom
