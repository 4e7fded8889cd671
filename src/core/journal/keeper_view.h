// What an operator may ask of a keeper.
#pragma once

#include <string>

#include "protocol/node.h"

namespace headroom::journal {

struct KeeperQuery {
    static constexpr MessageType type = 217;
    std::uint8_t accepts_loss = 0;  // Go on with what the keepers still have.
};
struct KeeperView {
    static constexpr MessageType type = 218;
    std::uint8_t is_sure = 0;  // It has heard enough from the other keepers to know of any loss.
    std::uint8_t can_save = 0;
    // Why it refuses to count until an operator decides, and what can be done. Mostly empty.
    std::string loss;
};

}  // namespace headroom::journal
