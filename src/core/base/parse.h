#pragma once

#include <charconv>
#include <optional>
#include <string_view>

namespace headroom {

// Empty unless all of the text is one number that fits. An integer may be given a base.
template <class Number, class... Base>
std::optional<Number> parse_number(std::string_view text, Base... base) {
    Number number{};
    const auto [end, error] = std::from_chars(text.begin(), text.end(), number, base...);
    if (error != std::errc{} || end != text.end()) return std::nullopt;
    return number;
}

}  // namespace headroom
