// Which cluster stored data belongs to.
//
// A cluster's id comes from its first secret, so its machines agree on it without a word. It
// outlasts a change of secret: founding.toml pins it, and a later secret's file repeats it. Nodes
// with a disk compare it when they connect, which catches a whole data folder from elsewhere.
#pragma once

#include "config/cluster_file.h"

namespace headroom::config {

// Public, and never zero. What an earlier release stored has no id.
using ClusterId = std::uint64_t;

std::string cluster_text(ClusterId cluster);
// Zero unless the text begins with what cluster_text() gives.
ClusterId parse_cluster(std::string_view text);

Result<bool> is_claimed(const Path& folder);
// Writes the id into a node's folder, which it makes if need be. Fails if another's is there.
Result<> claim_folder(const Path& folder, ClusterId cluster);
// The same, but a folder that has segments and no id gets none: its keeper must compare them first.
Result<> claim_keepers_folder(const Path& folder, ClusterId cluster);

// Writes the id into the ring folder, and first sets aside the rings of any other cluster, whose
// unsaved approvals would otherwise be salvaged into this one's records.
Result<> claim_rings(const ClusterFile& file, ClusterId cluster);
// For a cluster that is known to be new. Fails if a gateway is running on one of the rings.
Result<> set_rings_aside(const ClusterFile& file);

}  // namespace headroom::config
