#include "runtime/socket.h"

#include <arpa/inet.h>
#include <netdb.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

namespace headroom::runtime {
namespace {

constexpr int socket_flags = SOCK_NONBLOCK | SOCK_CLOEXEC;

void set_option(int socket, int level, int name, int value) {
    setsockopt(socket, level, name, &value, sizeof value);
}

// The timeouts only clear away sockets whose peer is gone for good. Replacing a stalled
// connection does not wait for them.
void tune(int socket) {
    set_option(socket, IPPROTO_TCP, TCP_NODELAY, 1);
    set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 10'000);
    set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 5);
    set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
}

}  // namespace

Result<sockaddr_in> resolve(const Address& address) {
    const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
    addrinfo* found = nullptr;
    if (const int error = getaddrinfo(address.host.c_str(), nullptr, &hints, &found)) {
        return failure("can't resolve {}: {}", address.host, gai_strerror(error));
    }
    sockaddr_in resolved{};
    std::memcpy(&resolved, found->ai_addr, sizeof resolved);
    freeaddrinfo(found);
    resolved.sin_port = htons(address.port);
    return resolved;
}

std::string numeric_host(const Address& address) {
    const auto resolved = resolve(address);
    if (!resolved) return address.host;
    std::array<char, INET_ADDRSTRLEN> text{};
    return inet_ntop(AF_INET, &resolved->sin_addr, text.data(), text.size());
}

Result<Descriptor> listen_on(const Address& address) {
    const auto resolved = resolve(address);
    if (!resolved) return tl::unexpected(resolved.error());
    Descriptor listener(socket(AF_INET, SOCK_STREAM | socket_flags, 0));
    if (listener) set_option(listener.get(), SOL_SOCKET, SO_REUSEADDR, 1);
    if (!listener ||
        bind(listener.get(), reinterpret_cast<const sockaddr*>(&*resolved), sizeof *resolved) ||
        listen(listener.get(), SOMAXCONN)) {
        return failure("can't listen on {}: {}", address.text(), last_error());
    }
    return listener;
}

Descriptor accept_from(int listener) {
    Descriptor accepted(accept4(listener, nullptr, nullptr, socket_flags));
    if (accepted) tune(accepted.get());
    return accepted;
}

Descriptor begin_dial(const sockaddr_in& address) {
    Descriptor dialled(socket(AF_INET, SOCK_STREAM | socket_flags, 0));
    if (!dialled) return dialled;
    tune(dialled.get());
    const auto* target = reinterpret_cast<const sockaddr*>(&address);
    if (connect(dialled.get(), target, sizeof address) != 0 && errno != EINPROGRESS) return {};
    return dialled;
}

bool is_stalled(int socket) {
    tcp_info info{};
    socklen_t size = sizeof info;
    return getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size) == 0 &&
           info.tcpi_retransmits > 0;
}

}  // namespace headroom::runtime
