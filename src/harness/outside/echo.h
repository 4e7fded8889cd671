// The floor of a way in: the same orders on the same kind of socket, sent straight back. As a
// relay, the floor of the way to a venue, it first passes them on over a second connection.
#pragma once

#include "outside/caller.h"
#include "outside/door.h"

namespace headroom::outside {

enum class Floor : std::uint8_t { echo, relay };

// For one caller.
class Echo {
public:
    Echo(std::optional<runtime::TlsContext> tls, Floor floor)
        : door_(std::move(tls)), floor_(floor) {}

    [[nodiscard]] runtime::Address address() const { return door_.address(); }
    [[nodiscard]] int descriptor() const { return socket_ ? socket_->descriptor() : -1; }
    // It never waits.
    void turn();

private:
    Door door_;
    Floor floor_;
    std::optional<client::Socket> socket_;
    std::optional<client::Socket> onward_;
    Buffer output_;
    Buffer onward_output_;
};

// An order counts as approved once all of its bytes are back, or have been passed on.
std::unique_ptr<Caller> make_echo_caller(Call call, Protocol protocol, Floor floor);

}  // namespace headroom::outside
