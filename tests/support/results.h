// Helpers for tests of things that return a Result or take real time.
#pragma once

#include <stdexcept>
#include <thread>

#include "base/result.h"
#include "runtime/clock.h"

namespace headroom::support {

// The value. An error ends the test, which then shows its text.
template <class T>
T must(Result<T> result) {
    if (!result) throw std::runtime_error(result.error());
    if constexpr (!std::is_void_v<T>) return std::move(*result);
}

template <class T>
std::string error_of(const Result<T>& result) {
    return result ? "no error" : result.error();
}

// The timeout only ends a test that would hang. It is no target.
template <class Condition>
bool eventually(Condition holds, Duration timeout = 60s) {
    const Instant deadline = runtime::now() + timeout;
    while (!holds()) {
        if (runtime::now() > deadline) return false;
        std::this_thread::sleep_for(1ms);
    }
    return true;
}

}  // namespace headroom::support
