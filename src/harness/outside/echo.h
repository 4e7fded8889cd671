// The floor of a way in: the same orders on the same kind of socket, sent straight back.
#pragma once

#include "outside/caller.h"
#include "outside/door.h"

namespace headroom::outside {

// For one connection.
class Echo {
public:
    explicit Echo(std::optional<runtime::TlsContext> tls) : door_(std::move(tls)) {}

    [[nodiscard]] runtime::Address address() const { return door_.address(); }
    [[nodiscard]] int descriptor() const { return socket_ ? socket_->descriptor() : -1; }
    // It never waits.
    void turn();

private:
    Door door_;
    std::optional<client::Socket> socket_;
    Buffer output_;
};

// An order counts as approved once all of its bytes are back.
std::unique_ptr<Caller> make_echo_caller(Call call, Protocol protocol);

}  // namespace headroom::outside
