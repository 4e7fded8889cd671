// Ids and amounts as text, for FIX and the command line.
#pragma once

#include <optional>
#include <string>

#include "headroom/types.h"

namespace headroom::client {

std::string text_of(const OrderId& id);   // INCARNATION-CONNECTION-SEQUENCE, the first in hex.
std::string text_of(const Token& token);  // INCARNATION-SERIAL-UNIT_CHARGE_MICROS, likewise.
std::optional<OrderId> parse_order_id(std::string_view text);
std::optional<Token> parse_token(std::string_view text);

std::string decimal_of(std::int64_t micros);
// Digits with an optional sign and point. Empty if millionths can't hold the number exactly.
std::optional<std::int64_t> parse_decimal(std::string_view text);

}  // namespace headroom::client
