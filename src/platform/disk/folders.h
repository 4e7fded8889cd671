#pragma once

#include <filesystem>

#include "base/result.h"

namespace headroom::disk {

// Makes a file's contents, or a folder's list of names, survive a power cut.
Result<> sync_path(const std::filesystem::path& path);
// With its parents. A new folder survives a power cut only once its parent is synced.
Result<> create_folder(const std::filesystem::path& folder);
// The folder, and each file in it.
Result<> sync_folder(const std::filesystem::path& folder);

}  // namespace headroom::disk
