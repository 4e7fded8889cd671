// What an adapter knows of the cluster around it.
#pragma once

#include "broker/broker.h"

namespace headroom::broker {

struct Circumstances {
    Siblings siblings;
    ReferenceHeard heard;
    bool closed_in_step = false;  // It has been in step with its venue since the day was closed.
    bool is_logged_out = false;
};

}  // namespace headroom::broker
