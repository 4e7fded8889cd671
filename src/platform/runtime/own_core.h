// Whether the calling thread has a core of its own, and so harms nobody by spinning.
//
// It must be confined to one or two cores. The kernel then says how long it has had to wait for
// them, which shows any other work there, whoever started it.
#pragma once

#include "base/units.h"

namespace headroom::runtime {

class OwnCore {
public:
    // A second core is for its process's other threads.
    explicit OwnCore(int cores_max = 2) : cores_max_(cores_max) {}

    // Cheap enough for each turn of a loop.
    bool is_had(Instant now) {
        if (now >= look_at_) look(now);
        return is_had_;
    }

private:
    void look(Instant now);

    int cores_max_;
    bool is_had_ = false;
    Instant look_at_;
    Duration waited_{};
    Duration pause_{};
};

}  // namespace headroom::runtime
