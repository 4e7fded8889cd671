// The notes that an adapter leaves in its folder when it can't use its books. Each holds the cause.
#pragma once

#include "config/cluster_file.h"

namespace headroom::config {

// An earlier release found its file of books new or out of date. That file is never migrated.
inline Path refusal_file(const ClusterFile& file, NodeId adapter) {
    return file.disk_folder(adapter) / "refused";
}
// The last start could not open them. It goes with the first that can.
inline Path unopened_file(const ClusterFile& file, NodeId adapter) {
    return file.disk_folder(adapter) / "unopened";
}

}  // namespace headroom::config
