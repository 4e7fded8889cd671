#pragma once

#include <filesystem>

#include "base/descriptor.h"
#include "base/result.h"

namespace headroom {

// Names the path and errno.
inline tl::unexpected<std::string> system_failure(const std::filesystem::path& path) {
    const std::string cause = last_error();
    return failure("{}: {}", path.string(), cause);
}

}  // namespace headroom
