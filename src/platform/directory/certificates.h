// The TLS files that guard etcd's client and peer ports.
//
// They are derived from the cluster's secret. A machine without that has them in its keys' files.
#pragma once

#include "config/node_keys.h"

namespace headroom::directory {

struct TlsFiles {
    config::Path authority;
    config::Path certificate;  // For members and clients alike, but for gateways.
    config::Path key;
    bool is_gateways = false;  // etcd itself refuses it. See hatch.h.
};

// Fills in the part that is for etcd, by the holder of `keys.key`.
void add_tls(const config::ClusterFile& file, const runtime::Secret& secret, config::KeyFile& keys);
// Writes those that are missing or out of date into the secrets folder.
Result<TlsFiles> prepare_tls(const config::ClusterFile& file);
// Likewise for a member. Its login outlasts the revocation of the key that it came with.
Result<TlsFiles> prepare_members_tls(config::ClusterFile file);
// Likewise the authority of the gateways' logins.
Result<config::Path> prepare_gateways_authority(const TlsFiles& members);

}  // namespace headroom::directory
