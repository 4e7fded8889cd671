#include "runtime/exit_gate.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <array>
#include <atomic>
#include <chrono>
#include <cstdlib>
#include <mutex>
#include <thread>

namespace headroom::runtime {
namespace {

using Library = ExitGate::Library;

struct Uses {
    std::atomic<int> passing{0};
    std::atomic<bool> is_shut{false};
};
constinit std::array<Uses, 2> all_uses;

Uses& uses_of(Library library) { return all_uses[static_cast<std::size_t>(library)]; }

template <Library Which>
void shut() {
    uses_of(Which).is_shut = true;
    while (uses_of(Which).passing > 0) std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

// Exit handlers run in reverse. This one is registered as the library is loaded: after any of
// OpenSSL's, and before the destructors of the program's globals.
[[gnu::constructor]] void guard_openssl() {
    OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr);
    std::atexit(shut<Library::openssl>);
    // A forked child has none of the threads that are counted.
    pthread_atfork(nullptr, nullptr, [] {
        for (Uses& uses : all_uses) uses.passing = 0;
    });
}

}  // namespace

ExitGate::ExitGate(Library library) : library_(library) {
    Uses& uses = uses_of(library);
    if (uses.is_shut) return;
    ++uses.passing;
    is_open_ = !uses.is_shut;
    if (!is_open_) --uses.passing;
    static std::once_flag once;
    if (is_open_ && library == Library::http) {
        std::call_once(once, [] { std::atexit(shut<Library::http>); });
    }
}

ExitGate::~ExitGate() {
    if (is_open_) --uses_of(library_).passing;
}

void ExitGate::cover_new_http_globals() {
    static std::once_flag once;
    std::call_once(once, [] { std::atexit(shut<Library::http>); });
}

}  // namespace headroom::runtime
