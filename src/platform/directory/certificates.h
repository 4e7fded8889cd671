// The TLS files that guard etcd's client and peer ports.
//
// They are derived from the cluster's secret, so every host makes the same authority by itself and
// the secret stays the only file to hand out.
#pragma once

#include "config/cluster_file.h"

namespace headroom::directory {

struct TlsFiles {
    config::Path authority;
    config::Path certificate;  // For members and clients alike.
    config::Path key;
};

// Writes those that are missing or out of date into the secrets folder.
Result<TlsFiles> prepare_tls(const config::ClusterFile& file);

}  // namespace headroom::directory
