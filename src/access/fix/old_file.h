// Reads the file in which earlier releases kept a session, in formats 1 to 4. A session that has no
// journal yet begins from it. The file is never changed.
//
//   | Header | size, checksum, record | size, checksum, record | ... |
//
// From format 3 on, an empty record ends each batch, which counts whole or not at all.
#pragma once

#include <filesystem>

#include "fix/entries.h"

namespace headroom::fix {

enum class OldFile : std::uint8_t { absent, sound, damaged };

// Visits each sound record. An error of the disk is a failure, and never the end.
Result<OldFile> read_old_file(const std::filesystem::path& path, const RecordVisitor& visit);

}  // namespace headroom::fix
