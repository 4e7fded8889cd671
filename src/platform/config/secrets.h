// Secrets are files of hexadecimal text that only their owner may read.
#pragma once

#include "config/cluster_file.h"

namespace headroom::config {

// Writes a new random secret with mode 0600, unless the file exists.
Result<> create_secret(const Path& path);
// Refuses a file that other users can read.
Result<runtime::Secret> read_secret(const Path& path);
// A key for one purpose, such as "etcd authority", that reveals nothing of the secret.
runtime::Secret derive_key(const runtime::Secret& secret, std::string_view purpose);
std::string hex_of(Bytes bytes);

}  // namespace headroom::config
