// Looks at the TCP windows of this process's own connections.
#pragma once

#include <gtest/gtest.h>
#include <linux/tcp.h>

#include "runtime/rig.h"

namespace headroom::runtime {

// A sender holds back a segment that is larger than the window, until a timer of 200 ms fires.
// Call it after chatter(), whose sender it knows by how much that has sent.
inline void expect_windows_of_a_segment() {
    int senders = 0;
    for (const int descriptor : own_descriptors()) {
        tcp_info info{};
        socklen_t size = sizeof info;
        if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) continue;
        if (size <= offsetof(tcp_info, tcpi_snd_wnd)) GTEST_SKIP() << "the kernel hides windows";
        if (info.tcpi_bytes_sent < 100'000) continue;
        ++senders;
        EXPECT_GE(info.tcpi_snd_wnd, info.tcpi_snd_mss);
    }
    EXPECT_GE(senders, 1);
}

}  // namespace headroom::runtime
