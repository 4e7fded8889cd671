// Who one side of a TLS connection is, and whom it trusts. Only TLS 1.3 is spoken. See stream.h.
#pragma once

#include <openssl/types.h>

#include <array>
#include <map>
#include <memory>
#include <span>

#include "base/result.h"
#include "base/wire.h"

namespace headroom::runtime {

// Two sides that share one need no certificate. Each connection still gets fresh keys of its own.
using TlsKey = std::array<std::uint8_t, 32>;
TlsKey make_tls_key(Bytes secret, Bytes purpose);

// PEM text, not the names of files.
struct TlsCertificate {
    std::string chain;  // Its own certificate first.
    std::string key;
};

// Cheap to copy, and for any thread.
class TlsContext {
public:
    // Trusts the certificates in `authorities`, which is PEM text, or the system's if it is empty.
    // `own` is for a server that asks for one.
    static Result<TlsContext> client(const std::string& authorities,
                                     const TlsCertificate& own = {});
    // A client that holds one of `keys` is served by that, and any other by the certificate.
    static Result<TlsContext> server(const TlsCertificate& own, std::span<const TlsKey> keys = {});
    static TlsContext keyed_client(const TlsKey& key);
    static TlsContext keyed_server(const TlsKey& key);

    [[nodiscard]] bool is_keyed_client() const { return !is_server_ && !keys_->empty(); }
    // The caller frees it, before this context. A client that trusts certificates takes only one
    // that names `host`. Null if OpenSSL fails. Hold an open ExitGate around each use.
    [[nodiscard]] SSL* open(const std::string& host) const;

    // By their public names, which tell nothing of them.
    using Keys = std::map<std::string, TlsKey, std::less<>>;

private:
    TlsContext(std::shared_ptr<SSL_CTX> library, bool is_server, std::span<const TlsKey> keys);

    std::shared_ptr<SSL_CTX> library_;
    std::shared_ptr<Keys> keys_;
    bool is_server_;
};

// The soonest Unix time at which a chain that this process shows as its own runs out, or zero.
std::int64_t own_certificate_end_s();

// The reason for this thread's first OpenSSL error. It clears them all.
std::string take_tls_error();

}  // namespace headroom::runtime
