#include "client/names.h"

#include <fmt/compile.h>

#include <array>
#include <charconv>

#include "base/units.h"
#include "csv/number.h"
#include "csv/price.h"

namespace headroom::client {
namespace {

std::optional<std::array<std::uint64_t, 3>> parse_triple(std::string_view text) {
    std::array<std::uint64_t, 3> parts{};
    for (std::size_t index = 0; index < parts.size(); ++index) {
        if (index != 0 && !text.starts_with('-')) return std::nullopt;
        if (index != 0) text.remove_prefix(1);
        const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(),
                                                  parts[index], index == 0 ? 16 : 10);
        if (error != std::errc{}) return std::nullopt;
        text.remove_prefix(end - text.data());
    }
    return text.empty() ? std::optional(parts) : std::nullopt;
}

Result<std::string> plain_decimal(std::string_view text) {
    const bool is_bare = text.find_first_not_of("-.0123456789") == std::string_view::npos;
    return csv::plain_number(is_bare ? text : "", csv::DecimalMark::point);
}

// Most numbers are a few digits with perhaps a point among them, and need no more than this.
std::optional<std::int64_t> simple_micros(std::string_view text) {
    if (text.empty() || text.size() > 12 || text.front() == '.') return std::nullopt;
    std::int64_t digits = 0;
    int decimals = -1;
    for (const char each : text) {
        if (each == '.' && decimals < 0) {
            decimals = 0;
            continue;
        }
        if (each < '0' || each > '9' || (decimals >= 0 && ++decimals > 6)) return std::nullopt;
        digits = digits * 10 + (each - '0');
    }
    static constexpr std::array<std::int64_t, 7> units{1'000'000, 100'000, 10'000, 1000,
                                                       100,       10,      1};
    return digits * units[std::max(decimals, 0)];
}

}  // namespace

std::string_view text_of(const OrderId& id, IdText& room) {
    char* at = room.data();
    for (int shift = 60; shift >= 0; shift -= 4)
        *at++ = "0123456789abcdef"[raw(id.connection.incarnation) >> shift & 15];
    return {room.data(),
            fmt::format_to(at, FMT_COMPILE("-{}-{}"), id.connection.number, id.sequence)};
}

std::string text_of(const OrderId& id) {
    IdText room;
    return std::string(text_of(id, room));
}

std::string text_of(const Token& token) {
    return fmt::format("{:016x}-{}-{}", raw(token.incarnation), token.serial,
                       token.unit_charge.micros);
}

std::optional<OrderId> parse_order_id(std::string_view text) {
    const auto parts = parse_triple(text);
    if (!parts || (*parts)[1] > UINT32_MAX) return std::nullopt;
    const auto [incarnation, connection, sequence] = *parts;
    return OrderId{{Incarnation{incarnation}, static_cast<std::uint32_t>(connection)}, sequence};
}

std::optional<Token> parse_token(std::string_view text) {
    const auto parts = parse_triple(text);
    if (!parts || (*parts)[2] > INT64_MAX) return std::nullopt;
    const auto [incarnation, serial, unit_charge] = *parts;
    return Token{Incarnation{incarnation}, serial, Money{static_cast<std::int64_t>(unit_charge)}};
}

std::string decimal_of(std::int64_t micros) {
    std::string text;
    csv::append_micros(text, micros);
    return text;
}

std::string decimal_of(Price price) {
    std::string text;
    csv::append_price(text, price);
    return text;
}

std::optional<std::int64_t> parse_decimal(std::string_view text) {
    if (const auto micros = simple_micros(text)) return micros;
    const auto scaled =
        plain_decimal(text).and_then([](const std::string& plain) { return csv::scale(plain, 6); });
    return scaled && scaled->exact ? std::optional(scaled->value) : std::nullopt;
}

Result<Price> parse_price(std::string_view text) {
    if (const auto micros = simple_micros(text); micros && !as_256ths(Price{*micros})) {
        return Price{*micros};
    }
    const auto plain = plain_decimal(text);
    if (!plain) return failure("is no number such as 99.5");
    const auto scaled = csv::scale(*plain, 6);
    if (!scaled || Price{scaled->value} == market_price || Price{scaled->value}.is_fine())
        return failure("is too large");
    if (const auto fine = csv::fine_price_in(*plain)) return *fine;
    const Price price{scaled->value};
    if (scaled->exact ? !as_256ths(price) : csv::price_in_256ths(*plain).has_value()) return price;
    if (scaled->exact) return failure("would be taken for {}; write that", decimal_of(price));
    return failure("has more than 6 decimals, and is never rounded");
}

}  // namespace headroom::client
