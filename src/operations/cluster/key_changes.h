// Issuing and revoking keys, and changing the secret, while the cluster trades. See docs/keys.md.
#pragma once

#include "config/cluster_file.h"

namespace headroom::cluster {

// Who has saved a revocation. The others learn of it from the first peer that they call.
struct Spread {
    std::vector<NodeId> saved_by;
    std::vector<NodeId> unheard;
};

// Those whose keys that machine needs.
Result<std::vector<NodeId>> holders_on(const config::ClusterFile& file, const std::string& host);
// Writes each holder's first key that is not revoked. Running nodes are asked for revocations.
Result<> issue_keys(const config::ClusterFile& file, const std::vector<NodeId>& holders,
                    const config::Path& folder);
// Revokes every key that the holder has been issued so far.
Result<Spread> revoke(const config::ClusterFile& file, NodeId holder);

// Writes a new secret beside the present one, and renews this machine's keys. Nodes with either
// accept each other.
Result<> begin_secret_change(const config::ClusterFile& file);
// Revokes every key from the former secret, and forgets it. Fails unless every node and etcd member
// shows that it has the new one, or is silent and among `off`, the nodes or roles that the operator
// knows to be stopped.
Result<Spread> finish_secret_change(const config::ClusterFile& file,
                                    const std::vector<std::string>& off);

}  // namespace headroom::cluster
