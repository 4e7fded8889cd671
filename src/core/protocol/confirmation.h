// A confirm_prices command for one instrument may name the price that its operator saw.
#pragma once

#include "protocol/operator.h"

namespace headroom {

inline void set_confirmed_price(Command& command, Price price) {
    command.flag = 1;
    command.amount = Money{price.micros};
}

inline std::optional<Price> confirmed_price(const Command& command) {
    if (command.scope != Scope::instrument || command.flag == 0) return std::nullopt;
    return Price{command.amount.micros};
}

}  // namespace headroom
