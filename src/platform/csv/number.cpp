#include "csv/number.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <charconv>
#include <optional>

namespace headroom::csv {
namespace {

constexpr std::size_t npos = std::string_view::npos;

bool all_digits(std::string_view text) {
    return std::all_of(text.begin(), text.end(), [](char c) { return c >= '0' && c <= '9'; });
}

bool take_minus(std::string_view& text) {
    const bool minus = text.starts_with('-');
    if (minus || text.starts_with('+')) text.remove_prefix(1);
    return minus;
}

// Appends the digits of 1234, or of 1,234 if `mark` is the comma. False if it is neither.
bool append_whole(std::string_view text, char mark, std::string& plain) {
    const std::size_t first = std::min(text.find(mark), text.size());
    if (first < text.size() && (first == 0 || first > 3 || text[0] == '0')) return false;
    if (!all_digits(text.substr(0, first))) return false;
    plain += text.substr(0, first);
    for (text.remove_prefix(first); !text.empty(); text.remove_prefix(4)) {
        if (text.size() < 4 || text[0] != mark || !all_digits(text.substr(1, 3))) return false;
        plain += text.substr(1, 3);
    }
    return true;
}

// Many countries group digits with some kind of space, and Switzerland with an apostrophe.
bool append_spaced_whole(std::string_view text, std::string& plain) {
    std::string spaced(text);
    for (const char* mark : {"\u00A0", "\u202F", "\u2019", "'"}) {
        boost::replace_all(spaced, mark, " ");
    }
    return append_whole(spaced, ' ', plain);
}

bool append_exponent(std::string_view text, std::string& plain) {
    plain += take_minus(text) ? "e-" : "e";
    plain += text;
    return !text.empty() && text.size() <= 3 && all_digits(text);
}

// Spreadsheets also show a negative number in brackets, or with a typographic minus sign, and
// clearers' systems with the minus at its end.
bool take_negative(std::string_view& text) {
    constexpr std::string_view minus_sign = "\u2212";
    if (text.starts_with(minus_sign)) {
        text.remove_prefix(minus_sign.size());
    } else if (text.starts_with('(') && text.ends_with(')')) {
        text = text.substr(1, text.size() - 2);
    } else if (text.ends_with('-')) {
        text.remove_suffix(1);
    } else {
        return take_minus(text);
    }
    return true;
}

// The plain form, if the text is a number when `decimal` is the decimal mark.
std::optional<std::string> read_with(std::string_view text, char decimal) {
    std::string plain = take_negative(text) ? "-" : "";
    const std::size_t exponent = text.find_first_of("eE");
    const std::string_view digits = text.substr(0, exponent);
    const std::size_t mark = digits.find(decimal);
    const std::string_view whole = digits.substr(0, mark);
    const std::string_view fraction = mark == npos ? "" : digits.substr(mark + 1);
    if (whole.empty() && fraction.empty()) return std::nullopt;
    const char group = decimal == '.' ? ',' : '.';
    const bool is_whole = all_digits(whole) || whole.find(group) != npos
                              ? append_whole(whole, group, plain)
                              : append_spaced_whole(whole, plain);
    if (!is_whole || !all_digits(fraction)) return std::nullopt;
    if (!fraction.empty()) plain.append(".").append(fraction);
    if (exponent != npos && !append_exponent(text.substr(exponent + 1), plain)) return std::nullopt;
    return plain;
}

}  // namespace

DecimalMark mark_shown_by(std::string_view text) {
    const bool point = read_with(text, '.').has_value();
    const bool comma = read_with(text, ',').has_value();
    if (point == comma) return DecimalMark::unknown;
    return point ? DecimalMark::point : DecimalMark::comma;
}

Result<std::string> plain_number(std::string_view text, DecimalMark mark) {
    if (text.empty()) return failure("it is empty, but a number is needed");
    auto with_point = read_with(text, '.');
    const bool point_decides =
        mark == DecimalMark::point || (mark == DecimalMark::likely_point && text.find(',') == npos);
    if (with_point && point_decides) return std::move(*with_point);
    auto with_comma = read_with(text, ',');
    if (with_comma && mark == DecimalMark::comma) return std::move(*with_comma);
    if (with_point && with_comma && *with_point != *with_comma) {
        return failure("'{}' is ambiguous: write {} or {}", text,
                       std::max(*with_point, *with_comma),
                       std::min(*with_point, *with_comma) + "0");
    }
    if (with_point) return std::move(*with_point);
    if (with_comma) return std::move(*with_comma);
    return failure("'{}' is not a number; write it like -1234.5", text.substr(0, 64));
}

Result<Scaled> scale(std::string_view plain, int decimals) {
    std::string_view digits = plain;
    const bool minus = take_minus(digits);
    int exponent = 0;
    if (const std::size_t at = digits.find('e'); at != npos) {
        std::from_chars(digits.data() + at + 1, digits.data() + digits.size(), exponent);
        digits = digits.substr(0, at);
    }
    // How many of the digits still to come stand before the scaled number's decimal point.
    std::int64_t places = std::min(digits.find('.'), digits.size());
    places += exponent + decimals;
    Scaled scaled;
    bool overflow = false;
    const auto shift_in = [&](int digit) {
        overflow |= __builtin_mul_overflow(scaled.value, 10, &scaled.value);
        overflow |= __builtin_add_overflow(scaled.value, digit, &scaled.value);
    };
    for (const char c : digits) {
        if (c == '.') continue;
        if (places > 0) shift_in(c - '0');
        if (places == 0 && c >= '5') {
            overflow |= __builtin_add_overflow(scaled.value, 1, &scaled.value);
        }
        if (places <= 0 && c != '0') scaled.exact = false;
        --places;
    }
    for (; places > 0; --places) shift_in(0);
    if (overflow) return failure("'{}' is too large", plain.substr(0, 64));
    if (minus) scaled.value = -scaled.value;
    return scaled;
}

void append_micros(std::string& text, std::int64_t micros) {
    const std::uint64_t size = micros < 0 ? -static_cast<std::uint64_t>(micros) : micros;
    if (micros < 0) text += '-';
    const fmt::format_int whole(size / 1'000'000);
    text.append(whole.data(), whole.size());
    std::uint64_t fraction = size % 1'000'000;
    if (fraction != 0) text += '.';
    for (; fraction != 0; fraction = fraction % 100'000 * 10) {
        text += static_cast<char>('0' + fraction / 100'000);
    }
}

}  // namespace headroom::csv
