// For programs, never for the library: SIGTERM and SIGINT as a descriptor that a loop can watch.
#pragma once

#include <sys/signalfd.h>

#include <csignal>

#include "base/descriptor.h"

namespace headroom::runtime {

// Call it before starting any thread, since threads inherit which signals are blocked.
inline Descriptor catch_stop_signals() {
    sigset_t signals;
    sigemptyset(&signals);
    sigaddset(&signals, SIGTERM);
    sigaddset(&signals, SIGINT);
    pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    return Descriptor(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC));
}

}  // namespace headroom::runtime
