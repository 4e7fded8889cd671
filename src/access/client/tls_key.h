// Beyond loopback, a client's name and secret are also its key for TLS, so it needs no certificate.
#pragma once

#include "runtime/tls.h"

namespace headroom::client {

// The login's proof is an HMAC under the bare secret, of a nonce that the other side chooses. This
// one is under something else, so that side can't ask for it.
inline runtime::TlsKey tls_key(std::string_view name, std::string_view secret) {
    const std::string both = fmt::format("{}:{}:{}", name.size(), name, secret);
    return runtime::make_tls_key(Buffer(both.begin(), both.end()), {});
}

}  // namespace headroom::client
