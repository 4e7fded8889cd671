// Whole files and private folders.
#pragma once

#include <filesystem>

#include "base/result.h"
#include "disk/folders.h"

namespace headroom::config {

using disk::create_folder;
using disk::sync_path;

enum class Readers : std::uint8_t { owner, everyone };

// Whether anything has this name. An error is no answer, so that nothing is replaced on a guess.
Result<bool> is_present(const std::filesystem::path& path);
Result<std::string> read_file(const std::filesystem::path& path, std::size_t bytes_max = SIZE_MAX);
// A reader, or a restart after a power cut, sees the old contents or the new.
Result<> replace_file(const std::filesystem::path& path, std::string_view contents,
                      Readers readers);
// The same, but a file that is there already stays as it is, which is no error.
Result<> create_file(const std::filesystem::path& path, std::string_view contents, Readers readers);
// Refuses a folder that another user made, as anyone can under /dev/shm or /tmp.
Result<> create_private_folder(const std::filesystem::path& folder);

}  // namespace headroom::config
