// Ids and amounts as text, for FIX and the command line.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "base/result.h"
#include "headroom/types.h"

namespace headroom::client {

std::string text_of(const OrderId& id);  // INCARNATION-CONNECTION-SEQUENCE, the first in hex.
using IdText = std::array<char, 48>;
std::string_view text_of(const OrderId& id, IdText& room);
std::string text_of(const Token& token);  // INCARNATION-SERIAL-UNIT_CHARGE_MICROS, likewise.
std::optional<OrderId> parse_order_id(std::string_view text);
std::optional<Token> parse_token(std::string_view text);

std::string decimal_of(std::int64_t micros);
std::string decimal_of(Price price);
// Digits with an optional sign and point. Empty if millionths can't hold the number exactly.
std::optional<std::int64_t> parse_decimal(std::string_view text);
// For an order's price, which may also be a 256th. An error goes on from the field's name.
Result<Price> parse_price(std::string_view text);

}  // namespace headroom::client
