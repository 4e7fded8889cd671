// An address that is not loopback, in a network namespace from which no packet can leave.
#pragma once

#include <arpa/inet.h>
#include <net/if.h>
#include <sched.h>
#include <sys/ioctl.h>

#include <cstring>

#include "base/descriptor.h"

namespace headroom::support {

inline constexpr const char* far_host = "192.0.2.1";

// Moves this process there for good, so call it before any thread starts. False if that is refused.
inline bool enter_own_network() {
    if (unshare(CLONE_NEWNET) != 0 && unshare(CLONE_NEWUSER | CLONE_NEWNET) != 0) return false;
    const Descriptor control(socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0));
    ifreq up{.ifr_ifrn = {"lo"}};
    up.ifr_flags = IFF_UP;
    ifreq alias{.ifr_ifrn = {"lo:1"}};
    const sockaddr_in address{.sin_family = AF_INET, .sin_addr = {inet_addr(far_host)}};
    std::memcpy(&alias.ifr_addr, &address, sizeof address);
    return ioctl(control.get(), SIOCSIFFLAGS, &up) == 0 &&
           ioctl(control.get(), SIOCSIFADDR, &alias) == 0;
}

}  // namespace headroom::support
