// Tells a node's folder that has been put back from a backup. No copy keeps a file's inode and time
// of birth, so a file that holds its own shows whether it is one.
#pragma once

#include <cstdint>
#include <filesystem>

namespace headroom::fix_venue {

// The time, since 1970, of the last call that found the folder to be a new copy. It is zero if none
// has. An adapter needs no disk, so a folder that can't be read or written counts as no copy.
std::int64_t when_restored(const std::filesystem::path& folder, std::int64_t now_s);

}  // namespace headroom::fix_venue
