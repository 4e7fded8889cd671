// Gateways stand for machines of their own, so a run must not gain from their sharing memory.
#pragma once

#include <filesystem>
#include <span>

#include "base/result.h"

namespace headroom::bench {

// Fails if two of the processes can write to the same memory. A pipe between two of them is a link,
// and the files under `stage` are the bench's own.
Result<> check_apart(std::span<const int> processes, const std::filesystem::path& stage);

}  // namespace headroom::bench
