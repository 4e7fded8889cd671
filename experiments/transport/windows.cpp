// How long a burst takes on a TCP connection that has carried only light traffic, with the kernel's
// defaults and with each remedy in journal/transport.md.
#include <netinet/tcp.h>

#include "runtime/clock.h"
#include "runtime/rig.h"

namespace headroom::runtime {
namespace {

using support::must;

void set_option(int socket, int level, int name, int value) {
    setsockopt(socket, level, name, &value, sizeof value);
}

struct Remedy {
    const char* name;
    void (*on_listener)(int socket) = [](int) {};
    void (*on_receiver)(int socket) = [](int) {};
};

void measure(const Remedy& remedy) {
    const Port port;
    const Descriptor listener = must(listen_on(port.address()));
    remedy.on_listener(listener.get());
    const Descriptor sender = begin_dial(must(resolve(port.address())));
    Descriptor receiver;
    support::eventually([&] { return bool(receiver = accept_from(listener.get())); });
    remedy.on_receiver(receiver.get());
    Buffer buffer(70'000);
    const auto carry = [&](std::size_t bytes) {
        for (std::size_t sent = 0, read = 0; read < bytes;) {
            sent += std::max<ssize_t>(0, send(sender.get(), buffer.data(), bytes - sent, 0));
            read += std::max<ssize_t>(0, recv(receiver.get(), buffer.data(), bytes - read, 0));
        }
    };
    chatter(carry);
    const Instant start = now();
    carry(buffer.size());
    fmt::print("{}: a burst of 70 KB took {} us\n", remedy.name, (now() - start) / 1us);
}

void run() {
    measure({"the defaults"});
    measure({"segments of 16 KiB",
             [](int socket) { set_option(socket, IPPROTO_TCP, TCP_MAXSEG, 16 << 10); }});
    measure({"SO_RCVBUF at the usual limit",
             [](int socket) { set_option(socket, SOL_SOCKET, SO_RCVBUF, 212'992); }});
    measure({.name = "a low-water mark, set and removed", .on_receiver = widen_window});
}

}  // namespace
}  // namespace headroom::runtime

int main() { headroom::runtime::run(); }
