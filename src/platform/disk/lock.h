#pragma once

#include <sys/file.h>

#include <chrono>
#include <thread>

namespace headroom::disk {

// The kernel frees a dead process's files, with their locks and ports, in its own time. That can be
// after the process has been reported as ended, so its successor tries for two seconds.
template <class Attempt>
auto outwait_predecessor(Attempt&& attempt) {
    for (int tries = 0; tries < 200; ++tries) {
        if (auto outcome = attempt()) return outcome;
        std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    return attempt();
}

// False if a living process holds the lock.
inline bool lock_as_successor(int descriptor) {
    return outwait_predecessor([=] { return flock(descriptor, LOCK_EX | LOCK_NB) == 0; });
}

}  // namespace headroom::disk
