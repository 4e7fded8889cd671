// Non-blocking stream sockets: TCP over IPv4 and, between nodes on one machine, Unix sockets, which
// can pass them memory to share.
#pragma once

#include <netinet/in.h>

#include "base/descriptor.h"
#include "base/result.h"
#include "runtime/address.h"

namespace headroom::runtime {

// It may block on DNS, so keep it off the loop's thread.
Result<sockaddr_in> resolve(const Address& address);

// Such as "10.0.0.5", or the host unchanged if it does not resolve.
std::string numeric_host(const Address& address);

Result<Descriptor> listen_on(const Address& address);
// Listens on the Unix socket that stands for the address on this machine.
Result<Descriptor> listen_nearby(const Address& address);
// These give an empty descriptor on failure, with the cause in errno.
Descriptor accept_from(int listener);
Descriptor begin_dial(const sockaddr_in& address);
Descriptor dial_nearby(const sockaddr_in& address);

bool is_nearby(int socket);
// One byte, with a descriptor attached.
bool send_descriptor(int socket, std::uint8_t byte, const Descriptor& attached);
// Like recv() of one byte. `attached` is left alone if none came with it.
ssize_t receive_descriptor(int socket, std::uint8_t& byte, Descriptor& attached);

// Small messages can narrow the window of a default buffer to less than one segment of a large
// MTU. The sender then waits 200 ms for each segment, though nothing is lost and the reader is
// idle. This prevents it, and lets the peer fill megabytes of our memory, so not for strangers.
void widen_window(int socket);

// The peer's machine has stopped acknowledging. A peer that is only slow to read is not stalled.
bool is_stalled(int socket);

}  // namespace headroom::runtime
