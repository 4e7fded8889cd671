// Some tables of a folder are optional, so a file with the wrong name would pass for an empty one.
#pragma once

#include <filesystem>

#include "base/result.h"

namespace headroom::csv {

// Each fails if the folder holds a file that seems meant to be read and would not be.
Result<> check_reference_folder(const std::filesystem::path& folder);
// `also_read` is a file that was named apart, and may lie in the folder.
Result<> check_workload_folder(const std::filesystem::path& folder,
                               const std::filesystem::path& also_read);

}  // namespace headroom::csv
