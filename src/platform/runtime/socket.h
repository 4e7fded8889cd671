// Non-blocking stream sockets: TCP over IPv4 and, between nodes on one machine, Unix sockets, which
// can pass them memory to share.
#pragma once

#include <netinet/in.h>

#include "base/descriptor.h"
#include "base/result.h"
#include "base/units.h"
#include "base/wire.h"
#include "runtime/host_names.h"

namespace headroom::runtime {

Result<Descriptor> listen_on(const Address& address);
// Listens on the Unix socket that stands for the address on this machine.
Result<Descriptor> listen_nearby(const Address& address);
Result<Descriptor> bind_datagrams(const Address& address);
sockaddr_in bound_address(int socket);
// These give an empty descriptor on failure, with the cause in errno.
Descriptor accept_from(int listener);
Descriptor begin_dial(const sockaddr_in& address);
Descriptor dial_nearby(const sockaddr_in& address);

// Calls the address, and waits up to half a second for it to accept.
bool is_listening(const Address& address);

bool is_nearby(int socket);
// Returns how many bytes were sent. If none were, neither was the descriptor.
std::size_t send_with_descriptor(int socket, Bytes bytes, const Descriptor& attached);
// A Unix socket for datagrams with descriptors: one that gets those for the address on this
// machine, or one that only sends. Empty on failure.
Descriptor open_offers(const std::optional<sockaddr_in>& address = {});
void send_offer(int socket, const sockaddr_in& address, Bytes bytes, const Descriptor& attached);
// Memory to attach. It has no name, can't shrink, and is freed with its last user.
Descriptor make_shared_memory(const char* label, std::size_t size);
// Like recv(). `attached` is left alone if none came, or if this process can open no more.
ssize_t receive_with_descriptor(int socket, std::span<std::uint8_t> space, Descriptor& attached);

// Small messages can narrow the window of a default buffer to less than one segment of a large
// MTU. The sender then waits 200 ms for each segment, though nothing is lost and the reader is
// idle. This prevents it, and lets the peer fill megabytes of our memory, so not for strangers.
void widen_window(int socket);

struct RoundTrips {
    Duration least{};  // Of the last few minutes.
    Duration usual{};  // Of the last few packets. Never less.
};
// As TCP has timed them. Zero for any other socket.
RoundTrips round_trips_of(int socket);

// The peer's machine has stopped acknowledging. A peer that is only slow to read is not stalled.
bool is_stalled(int socket);

}  // namespace headroom::runtime
