#pragma once

namespace headroom {
[[noreturn]] void invariant_failed(const char* condition, const char* file, int line);
}

// A broken invariant stops the process, in release builds too. Never use it on outside input.
#define INVARIANT(condition)            \
    (__builtin_expect(!!(condition), 1) \
         ? void(0)                      \
         : ::headroom::invariant_failed(#condition, __FILE__, __LINE__))
