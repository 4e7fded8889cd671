#pragma once

#include <fcntl.h>
#include <unistd.h>

namespace headroom::runtime {

// Puts /dev/null in the place of any standard stream that is closed. Call it before opening files:
// one would otherwise take that number, and the log would be written into it.
inline void fill_standard_streams() {
    for (;;) {
        const int number = ::open("/dev/null", O_RDWR);
        if (number > STDERR_FILENO) ::close(number);
        if (number < 0 || number > STDERR_FILENO) return;
    }
}

}  // namespace headroom::runtime
