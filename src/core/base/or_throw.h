#pragma once

#include <stdexcept>

#include "base/result.h"

namespace headroom {

// For the public classes, whose callers have no Result.
template <class T>
T or_throw(Result<T> result) {
    if (!result) throw std::runtime_error(result.error());
    if constexpr (!std::is_void_v<T>) return std::move(*result);
}

}  // namespace headroom
