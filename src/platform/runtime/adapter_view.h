// Whether an exchange's adapters do their part.
//
// Of an adapter and its standby, only the one that has the books answers as the exchange. So while
// the standby serves, the first adapter has no address, and the standby passes on what it says.
#pragma once

#include "runtime/ping.h"
#include "runtime/setup.h"

namespace headroom::runtime {

// From a first adapter that stands by, to its standby, which then asks it what a tool would.
struct AdapterWaits {
    static constexpr MessageType type = 710;
    static constexpr Duration interval = 100ms;
    std::uint64_t unused = 0;
};

// Only an adapter that has its books answers.
struct AdapterQuery {
    static constexpr MessageType type = 711;
    std::uint64_t unused = 0;
};

struct AdapterView {
    static constexpr MessageType type = 712;
    std::uint8_t passes_orders = 0;
    std::uint8_t day_closed = 0;
    std::uint8_t is_standby = 0;
    std::uint8_t hears_first = 0;  // The next two are then that one's.
    Pong firsts_pong;
    SetupView firsts_setup;
};

}  // namespace headroom::runtime
