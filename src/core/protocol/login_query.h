// From a tool to a gateway, so that the kill of a mistyped login or trader is not taken for a
// success.
#pragma once

#include <string>

#include "protocol/node.h"

namespace headroom {

struct LoginQuery {
    static constexpr MessageType type = 674;
    std::string name;
    std::uint8_t is_trader = 0;  // One is present once an order has named it, and unlisted before.
};
struct LoginView {
    static constexpr MessageType type = 675;
    // A program that embeds a gateway need not list its logins.
    enum class State : std::uint8_t { unlisted, absent, present };

    std::string name;
    State state = State::unlisted;
};

}  // namespace headroom
