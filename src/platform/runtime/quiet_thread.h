#pragma once

#include <csignal>
#include <thread>

namespace headroom::runtime {

// The thread is born with every signal blocked: it must take none that is meant for the program
// around it, and TLS can raise SIGPIPE.
template <class Body>
std::jthread start_quiet_thread(Body body) {
    sigset_t all, before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    std::jthread thread(std::move(body));
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
    return thread;
}

}  // namespace headroom::runtime
