#include "runtime/exit_gate.h"

#include <gtest/gtest.h>
#include <openssl/crypto.h>
#include <unistd.h>

#include <atomic>
#include <thread>

#include "runtime/stream.h"

namespace headroom::runtime {
namespace {

std::atomic<bool> is_in_use{false};

// Its handler stands for a library's, and lingers so that a use which comes too late would show.
void exit_beside_a_user() {
    std::atexit([] {
        for (int turn = 0; turn < 100; ++turn) {
            if (is_in_use) _exit(1);
            std::this_thread::sleep_for(std::chrono::milliseconds(1));
        }
        _exit(0);
    });
    std::thread([] {
        while (true) {
            const ExitGate gate(ExitGate::Library::http);
            if (!gate.is_open()) continue;
            is_in_use = true;
            std::this_thread::sleep_for(std::chrono::milliseconds(20));
            is_in_use = false;
        }
    }).detach();
    while (!is_in_use) std::this_thread::yield();
    std::exit(2);
}

TEST(ExitGate, NoLibraryIsTornDownWhileAThreadUsesIt) {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    EXPECT_EXIT(exit_beside_a_user(), testing::ExitedWithCode(0), "");
}

std::atomic<bool> has_begun{false};
std::atomic<bool> was_turned_away{false};

// It runs after our exit handler, as OpenSSL's does in a program that started OpenSSL itself.
[[gnu::destructor]] void tear_down_openssl() {
    if (!has_begun) return;
    OPENSSL_cleanup();
    for (int turn = 0; turn < 10'000 && !was_turned_away; ++turn) usleep(1000);
    _exit(was_turned_away ? 0 : 1);
}

void exit_beside_handshakes() {
    std::thread([] {
        while (true) {
            Stream stream(-1);
            stream.start_tls(TlsContext::keyed_client({7}), "");
            was_turned_away = stream.problem() == ExitGate::why_shut;
            has_begun = true;
        }
    }).detach();
    while (!has_begun) std::this_thread::yield();
    std::exit(2);
}

TEST(ExitGate, NoHandshakeRunsIntoTheEndOfOpenSsl) {
    GTEST_FLAG_SET(death_test_style, "threadsafe");
    EXPECT_EXIT(exit_beside_handshakes(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace headroom::runtime
