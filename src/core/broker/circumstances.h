// What an adapter knows of the cluster around it.
#pragma once

#include "broker/broker.h"

namespace headroom::broker {

struct Circumstances {
    Siblings siblings;
    ReferenceHeard heard;
    std::uint8_t padding[2]{};
};

}  // namespace headroom::broker
