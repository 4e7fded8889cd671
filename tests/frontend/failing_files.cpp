#include "frontend/failing_files.h"

#include <dlfcn.h>
#include <sys/types.h>

#include <cerrno>

namespace headroom::frontend {
namespace {

thread_local FailingFiles* in_force = nullptr;

}  // namespace

FailingFiles::FailingFiles(int number, bool lasts, int error)
    : left_(number), lasts_(lasts), error_(error) {
    in_force = this;
}

FailingFiles::~FailingFiles() { in_force = nullptr; }

bool FailingFiles::fails(const char* function) {
    if (in_force == nullptr) return false;
    const int left = --in_force->left_;
    if (left > 0 || (left < 0 && !in_force->lasts_)) return false;
    if (left == 0) in_force->failed_ = function;
    errno = in_force->error_;
    return true;
}

}  // namespace headroom::frontend

// The label keeps it apart from the declaration in the system's headers.
// NOLINTBEGIN(bugprone-macro-parentheses): the arguments bring their own.
#define STAND_IN(Returned, name, failure, parameters, arguments)            \
    Returned failing_##name parameters __asm__(#name);                      \
    Returned failing_##name parameters {                                    \
        if (headroom::frontend::FailingFiles::fails(#name)) return failure; \
        static void* const real = dlsym(RTLD_NEXT, #name);                  \
        return reinterpret_cast<decltype(&failing_##name)>(real) arguments; \
    }
// NOLINTEND(bugprone-macro-parentheses)

STAND_IN(int, open, -1, (const char* path, int flags, mode_t mode), (path, flags, mode))
STAND_IN(void*, fopen64, nullptr, (const char* path, const char* mode), (path, mode))
STAND_IN(int, stat, -1, (const char* path, void* status), (path, status))
STAND_IN(ssize_t, read, -1, (int file, void* to, size_t size), (file, to, size))
STAND_IN(ssize_t, pwrite, -1, (int file, const void* from, size_t size, off_t at),
         (file, from, size, at))
STAND_IN(int, posix_fallocate, errno, (int file, off_t at, off_t size), (file, at, size))
STAND_IN(int, fsync, -1, (int file), (file))
STAND_IN(int, fdatasync, -1, (int file), (file))
STAND_IN(int, rename, -1, (const char* from, const char* to), (from, to))
