#include "directory/exit_gate.h"

#include <openssl/ssl.h>
#include <unistd.h>

#include <atomic>
#include <chrono>
#include <cstdlib>
#include <mutex>
#include <thread>

namespace headroom::directory {
namespace {

std::atomic<int> passing{0};
std::atomic<pid_t> counted_in{0};  // A forked child has none of the threads that are counted.
std::atomic<bool> is_shut{false};

void shut() {
    is_shut = true;
    while (passing != 0 && counted_in == getpid())
        std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

}  // namespace

// Exit handlers run in reverse, so this one must be registered after what it is to protect.
ExitGate::ExitGate() {
    ++passing;
    is_open_ = !is_shut;
    if (!is_open_) {
        --passing;
        return;
    }
    static std::once_flag once;
    std::call_once(once, [] {
        OPENSSL_init_ssl(OPENSSL_INIT_NO_ATEXIT, nullptr);
        counted_in = getpid();
        std::atexit(shut);
    });
}

ExitGate::~ExitGate() {
    if (is_open_) --passing;
}

void ExitGate::cover_new_globals() {
    static std::once_flag once;
    std::call_once(once, [] { std::atexit(shut); });
}

}  // namespace headroom::directory
