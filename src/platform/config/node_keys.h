// Where a process gets its key from. See docs/keys.md.
//
// A node takes its own file in DATA/secrets/keys, and then never reads the cluster's secret. With
// no such file it makes its key from the secret. A command does so too if the secret is there, and
// otherwise takes the file here that allows most.
#pragma once

#include "config/identity.h"
#include "runtime/node_key.h"
#include "runtime/tls.h"

namespace headroom::config {

// All that its holder would otherwise need the secret for.
struct KeyFile {
    ClusterId cluster = 0;
    runtime::NodeKey key;
    std::string etcd_authority;
    runtime::TlsCertificate etcd;
    runtime::TlsCertificate server;  // For a gateway or the console, beyond loopback.
    // Those at its issue, so that a machine with nothing but this file refuses them from the start.
    std::vector<runtime::Revocation> revoked;
};

// A node's name, "operator:N" or "viewer".
std::string holder_name(NodeId holder);
std::optional<NodeId> parse_holder(std::string_view name);

Path keys_folder(const ClusterFile& file);
Path revoked_folder(const ClusterFile& file);
Path key_path(const Path& folder, NodeId holder);
// Those who have a file in the keys folder.
Result<std::vector<NodeId>> holders_here(const ClusterFile& file);
Result<KeyFile> read_key_file(const Path& folder, NodeId holder);
Result<> write_key_file(const Path& folder, const KeyFile& contents);

// Empty if the process uses the secret.
Result<std::optional<KeyFile>> own_key_file(const ClusterFile& file);
// For a loop of this process that goes by that name. It saves the revocations that its file has.
Result<runtime::NodeKey> key_for(const ClusterFile& file, NodeId self);
// It only makes the error prompt and plain: the ledgers would refuse the command too.
Result<> check_may_command(const ClusterFile& file);
// Adds that to the cause of a failure, as a node is silent to what a key does not allow.
std::string with_lack_of_rights(const ClusterFile& file, const std::string& cause);

}  // namespace headroom::config
