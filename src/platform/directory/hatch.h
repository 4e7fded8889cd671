// Stands between gateways and an etcd member, as etcd lets every login that it trusts do anything.
// A gateway has a login of its own, which may read, and write its own entry.
#pragma once

#include "directory/certificates.h"

namespace headroom::directory {

// It serves from threads of its own until it is destroyed. The process must ignore SIGPIPE.
class Hatch {
public:
    static Result<std::unique_ptr<Hatch>> open(const config::ClusterFile& file,
                                               std::uint32_t member, const TlsFiles& tls);
    virtual ~Hatch() = default;
};

}  // namespace headroom::directory
