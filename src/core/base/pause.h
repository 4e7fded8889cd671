// Places at which work that a thread does in slices may stop for a while. On any other thread they
// do nothing. Another thread may take the work up, so hold no lock across one.
#pragma once

#include <cstdint>

namespace headroom {

void may_pause();
// For each step of a loop whose steps take well under a microsecond.
void may_pause_soon();

class Pauser {
public:
    virtual ~Pauser() = default;
    virtual void pause_if_due() = 0;

    // For the calling thread. It may be null.
    static void install(Pauser* pauser);
};

}  // namespace headroom
