// The name under which a command from this terminal is saved.
#pragma once

#include "config/cluster_file.h"

namespace headroom::cli {

// `who` is what --who gave, if anything.
std::string signature(const config::ClusterFile& file, const std::string& who);

}  // namespace headroom::cli
