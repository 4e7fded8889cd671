// What an operator may ask of a keeper.
#pragma once

#include <string>
#include <vector>

#include "protocol/node.h"

namespace headroom::journal {

struct KeeperQuery {
    static constexpr MessageType type = 217;
    std::uint8_t accepts_loss = 0;  // Go on with what the keepers still have.
    std::uint8_t vouches = 0;  // Its disk is as its last run left it, so it needs no silent peer.
};
struct KeeperView {
    static constexpr MessageType type = 218;
    std::uint8_t is_sure = 0;  // It has heard enough from the other keepers to know of any loss.
    std::uint8_t can_save = 0;
    // Why it refuses to count until an operator decides, and what can be done. Mostly empty.
    std::string loss;
    std::vector<std::uint32_t> awaited;  // It can't count for their journals until they report.
    std::string objection;               // Why it has not taken the word of one who `vouches`.
    std::uint8_t is_copying = 0;  // Its disk lacks saved entries, so the others' are still needed.
    std::uint8_t is_opposed = 0;  // A node that `loss` names has yet to be emptied.
};

}  // namespace headroom::journal
