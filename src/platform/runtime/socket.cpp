#include "runtime/socket.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <linux/tcp.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <array>

namespace headroom::runtime {
namespace {

constexpr int socket_flags = SOCK_NONBLOCK | SOCK_CLOEXEC;

void set_option(int socket, int level, int name, int value) {
    setsockopt(socket, level, name, &value, sizeof value);
}

// All zeros unless it is a TCP socket.
tcp_info tcp_info_of(int socket) {
    tcp_info info{};
    socklen_t size = sizeof info;
    getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
    return info;
}

// The timeouts only clear away sockets whose peer is gone for good. Replacing a stalled
// connection does not wait for them.
void tune(int socket) {
    const int on = 1;
    if (setsockopt(socket, IPPROTO_TCP, TCP_NODELAY, &on, sizeof on) != 0) {
        // A Unix socket's buffer does not grow by itself.
        return set_option(socket, SOL_SOCKET, SO_SNDBUF, 4 << 20);
    }
    set_option(socket, IPPROTO_TCP, TCP_USER_TIMEOUT, 10'000);
    set_option(socket, SOL_SOCKET, SO_KEEPALIVE, 1);
    set_option(socket, IPPROTO_TCP, TCP_KEEPIDLE, 5);
    set_option(socket, IPPROTO_TCP, TCP_KEEPINTVL, 1);
}

// An abstract name, like a port, belongs to the network namespace and goes with its process.
// Change it with the layout of a SharedPipe: nodes that don't find each other here use TCP.
sockaddr_un nearby_name(const sockaddr_in& address, std::string_view purpose = "pipe") {
    sockaddr_un name{.sun_family = AF_UNIX};
    fmt::format_to(&name.sun_path[1], "headroom-{}-{:08x}-{}", purpose,
                   ntohl(address.sin_addr.s_addr), ntohs(address.sin_port));
    return name;
}

template <class Name>
Result<Descriptor> listen_as(int family, const Name& name, const Address& address) {
    Descriptor listener(socket(family, SOCK_STREAM | socket_flags, 0));
    if (listener) set_option(listener.get(), SOL_SOCKET, SO_REUSEADDR, 1);
    if (!listener || bind(listener.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) ||
        listen(listener.get(), SOMAXCONN)) {
        return failure("can't listen on {}: {}", address.text(), last_error());
    }
    return listener;
}

template <class Name>
Descriptor dial_as(int family, const Name& name) {
    Descriptor dialled(socket(family, SOCK_STREAM | socket_flags, 0));
    if (!dialled) return dialled;
    tune(dialled.get());
    const auto* target = reinterpret_cast<const sockaddr*>(&name);
    if (connect(dialled.get(), target, sizeof name) != 0 && errno != EINPROGRESS) return {};
    return dialled;
}

// A message with room for one descriptor.
struct Parcel {
    explicit Parcel(Bytes bytes) : content{const_cast<std::uint8_t*>(bytes.data()), bytes.size()} {}

    std::size_t send(int socket, const Descriptor& attached) {
        const int number = attached.get();
        cmsghdr& header = *CMSG_FIRSTHDR(&message);
        header.cmsg_len = CMSG_LEN(sizeof number);
        header.cmsg_level = SOL_SOCKET;
        header.cmsg_type = SCM_RIGHTS;
        std::memcpy(CMSG_DATA(&header), &number, sizeof number);
        return std::max<ssize_t>(sendmsg(socket, &message, MSG_NOSIGNAL), 0);
    }

    iovec content;
    alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
    msghdr message{.msg_iov = &content,
                   .msg_iovlen = 1,
                   .msg_control = control.data(),
                   .msg_controllen = control.size()};
};

}  // namespace

Result<Descriptor> listen_on(const Address& address) {
    return resolve(address).and_then(
        [&](const sockaddr_in& name) { return listen_as(AF_INET, name, address); });
}

Result<Descriptor> bind_datagrams(const Address& address) {
    return resolve(address).and_then([&](const sockaddr_in& name) -> Result<Descriptor> {
        Descriptor bound(socket(AF_INET, SOCK_DGRAM | socket_flags, 0));
        if (!bound || bind(bound.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name)) {
            return failure("can't receive datagrams on {}: {}", address.text(), last_error());
        }
        return bound;
    });
}

sockaddr_in bound_address(int socket) {
    sockaddr_in address{};
    socklen_t size = sizeof address;
    getsockname(socket, reinterpret_cast<sockaddr*>(&address), &size);
    return address;
}

Result<Descriptor> listen_nearby(const Address& address) {
    return resolve(address).and_then(
        [&](const sockaddr_in& name) { return listen_as(AF_UNIX, nearby_name(name), address); });
}

Descriptor accept_from(int listener) {
    Descriptor accepted(accept4(listener, nullptr, nullptr, socket_flags));
    if (accepted) tune(accepted.get());
    return accepted;
}

Descriptor begin_dial(const sockaddr_in& address) { return dial_as(AF_INET, address); }

Descriptor dial_nearby(const sockaddr_in& address) {
    return dial_as(AF_UNIX, nearby_name(address));
}

bool is_listening(const Address& address) {
    const auto target = resolve(address);
    const Descriptor call = target ? begin_dial(*target) : Descriptor{};
    pollfd answered{call.get(), POLLOUT, 0};
    return call && poll(&answered, 1, 500) > 0 && answered.revents == POLLOUT;
}

bool is_nearby(int socket) {
    int family = 0;
    socklen_t size = sizeof family;
    return getsockopt(socket, SOL_SOCKET, SO_DOMAIN, &family, &size) == 0 && family == AF_UNIX;
}

std::size_t send_with_descriptor(int socket, Bytes bytes, const Descriptor& attached) {
    return Parcel(bytes).send(socket, attached);
}

Descriptor open_offers(const std::optional<sockaddr_in>& address) {
    Descriptor opened(socket(AF_UNIX, SOCK_DGRAM | socket_flags, 0));
    if (!opened || !address) return opened;
    const sockaddr_un name = nearby_name(*address, "mail");
    if (bind(opened.get(), reinterpret_cast<const sockaddr*>(&name), sizeof name) != 0) return {};
    return opened;
}

void send_offer(int socket, const sockaddr_in& address, Bytes bytes, const Descriptor& attached) {
    sockaddr_un name = nearby_name(address, "mail");
    Parcel parcel(bytes);
    parcel.message.msg_name = &name;
    parcel.message.msg_namelen = sizeof name;
    parcel.send(socket, attached);
}

Descriptor make_shared_memory(const char* label, std::size_t size) {
    Descriptor memory(memfd_create(label, MFD_CLOEXEC | MFD_ALLOW_SEALING));
    const bool is_made = memory && ftruncate(memory.get(), static_cast<off_t>(size)) == 0 &&
                         fcntl(memory.get(), F_ADD_SEALS, F_SEAL_SHRINK) == 0;
    return is_made ? std::move(memory) : Descriptor{};
}

ssize_t receive_with_descriptor(int socket, std::span<std::uint8_t> space, Descriptor& attached) {
    Parcel parcel(space);
    const ssize_t count = recvmsg(socket, &parcel.message, MSG_CMSG_CLOEXEC);
    const cmsghdr* header = count > 0 ? CMSG_FIRSTHDR(&parcel.message) : nullptr;
    if (header == nullptr || header->cmsg_type != SCM_RIGHTS) return count;
    // The room is rounded up, so a second one may have fitted. Only the last stays open.
    for (std::size_t at = 0; CMSG_LEN(at) < header->cmsg_len; at += sizeof(int)) {
        int number = 0;
        std::memcpy(&number, CMSG_DATA(header) + at, sizeof number);
        attached = Descriptor(number);
    }
    return count;
}

// A low-water mark grows the buffer, which stays grown once the mark is gone. Unlike SO_RCVBUF, it
// is not capped by net.core.rmem_max, and leaves the kernel free to grow the buffer further.
void widen_window(int socket) {
    set_option(socket, SOL_SOCKET, SO_RCVLOWAT, 2 << 20);
    set_option(socket, SOL_SOCKET, SO_RCVLOWAT, 1);
}

RoundTrips round_trips_of(int socket) {
    const tcp_info info = tcp_info_of(socket);
    return {std::min(info.tcpi_min_rtt, info.tcpi_rtt) * 1us, info.tcpi_rtt * 1us};
}

bool is_stalled(int socket) { return tcp_info_of(socket).tcpi_retransmits > 0; }

}  // namespace headroom::runtime
