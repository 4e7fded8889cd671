#pragma once

#include "base/trimmed.h"
#include "protocol/labels.h"

namespace headroom {

// The one form of a trader's name, in orders and in commands. Some engines pad it to a fixed width.
inline std::string trader_name(std::string_view given) {
    return trimmed(trader_in(pack({.trader = trimmed(given)})));
}

}  // namespace headroom
