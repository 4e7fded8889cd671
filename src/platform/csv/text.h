// Rules about a field's text that reading and writing share.
#pragma once

#include <string_view>

namespace headroom::csv {

// Spreadsheets run a field that starts with one of these, unless an apostrophe comes first. The
// apostrophe itself is listed so that reading can always undo the guard.
constexpr bool needs_guard(std::string_view text) {
    return !text.empty() && std::string_view("=+-@\t\r'").find(text[0]) != std::string_view::npos;
}

constexpr std::string_view unguarded(std::string_view text) {
    return text.starts_with('\'') && needs_guard(text.substr(1)) ? text.substr(1) : text;
}

constexpr std::string_view trimmed(std::string_view text) {
    constexpr std::string_view no_break_space = "\xC2\xA0";
    while (text.starts_with(' ') || text.starts_with(no_break_space)) {
        text.remove_prefix(text[0] == ' ' ? 1 : 2);
    }
    while (text.ends_with(' ') || text.ends_with(no_break_space)) {
        text.remove_suffix(text.back() == ' ' ? 1 : 2);
    }
    return text;
}

}  // namespace headroom::csv
