// Non-blocking TCP sockets over IPv4.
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
// Both give an empty descriptor on failure, with the cause in errno.
Descriptor accept_from(int listener);
Descriptor begin_dial(const sockaddr_in& address);

// The peer's machine has stopped acknowledging. A peer that is only slow to read is not stalled.
bool is_stalled(int socket);

}  // namespace headroom::runtime
