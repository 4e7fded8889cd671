// Listens on a free port of loopback.
#pragma once

#include "base/or_throw.h"
#include "client/socket.h"
#include "runtime/socket.h"

namespace headroom::outside {

class Door {
public:
    explicit Door(std::optional<runtime::TlsContext> tls)
        : listener_(or_throw(runtime::listen_on({}))), tls_(std::move(tls)) {}

    [[nodiscard]] runtime::Address address() const {
        return {.port = ntohs(runtime::bound_address(listener_.get()).sin_port)};
    }
    // Empty if nobody has called.
    std::optional<client::Socket> take() {
        Descriptor accepted = runtime::accept_from(listener_.get());
        if (!accepted) return std::nullopt;
        client::Socket socket(std::move(accepted));
        if (tls_) socket.stream().start_tls(*tls_);
        return socket;
    }

private:
    Descriptor listener_;
    std::optional<runtime::TlsContext> tls_;
};

}  // namespace headroom::outside
