// Keepers that refuse to count, as saved entries may be lost, and the operator's consent to that.
#pragma once

#include "config/cluster_file.h"
#include "journal/keeper_view.h"
#include "runtime/client.h"

namespace headroom::cluster {

// Of those that answer at once.
std::map<NodeId, journal::KeeperView> ask_keepers(runtime::Client& client,
                                                  const config::ClusterFile& file);
// Fails with the first refusing keeper's own words.
Result<> check_no_loss(runtime::Client& client, const config::ClusterFile& file);

// Has the keepers go on with what they have left, and the archivers go back to that. False if none
// had refused.
Result<bool> accept_loss(const config::ClusterFile& file);
// Has a keeper that waits for silent peers count without them. False if it waited for none.
Result<bool> vouch_for(runtime::Client& client, NodeId keeper);

}  // namespace headroom::cluster
