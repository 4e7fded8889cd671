// Whose an exchange's or a gateway's folder is, if an earlier release wrote no cluster's id there.
#pragma once

#include <set>

#include "config/cluster_file.h"

namespace headroom::directory {

// As config::claim_folder(). If the folder names no cluster, `read` gives the incarnations that its
// files name. The keepers must then have a journal of one of those, and it waits for them.
Result<> claim_old_folder(const config::ClusterFile& file, const config::Path& folder,
                          const std::function<Result<std::set<Incarnation>>(Host&)>& read);

}  // namespace headroom::directory
