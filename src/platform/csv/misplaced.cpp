#include "csv/misplaced.h"

#include <strings.h>

#include <algorithm>

#include "csv/number.h"

namespace headroom::csv {
namespace {

// With two columns, a title and its date would pass for a row.
constexpr std::size_t telling_columns_min = 3;

bool is_number(std::string_view text) {
    if (text.ends_with('%')) text.remove_suffix(1);
    return plain_number(text, DecimalMark::point) || plain_number(text, DecimalMark::comma);
}

bool is_digits(std::string_view text) {
    return !text.empty() && text.find_first_not_of("0123456789") == std::string_view::npos;
}

}  // namespace

std::size_t place_among(std::span<const std::string_view> words, std::string_view text) {
    const auto is_it = [&](std::string_view word) {
        return word.size() == text.size() &&
               strncasecmp(word.data(), text.data(), word.size()) == 0;
    };
    return std::ranges::find_if(words, is_it) - words.begin();
}

// It names what a row must, and has a number or a word where one belongs, or every column.
bool looks_like_data(const Splitter& splitter, const Splitter::Row& row, const Header& header,
                     std::span<const Column> columns) {
    bool fits = false;
    std::size_t read = 0;
    std::size_t filled = 0;
    for (std::size_t index = 0; index < columns.size(); ++index) {
        const Column& column = columns[index];
        if (header.field_of[index] == absent) continue;
        const std::string_view value = splitter.field(row, header.field_of[index]);
        if (value.empty() && column.holds == Holds::key) return false;
        fits = fits || (column.has_numbers() && is_number(value)) ||
               place_among(column.words, value) < column.words.size();
        ++read;
        filled += value.empty() ? 0 : 1;
    }
    return (fits && filled > 1) || (filled == read && read >= telling_columns_min);
}

bool may_be_one_number(std::string_view first, std::string_view second) {
    first.remove_prefix(std::min(first.find_first_not_of("+-("), first.size()));
    second = second.substr(0, second.find_last_not_of("-)%") + 1);
    const std::size_t point = second.find('.');
    if (!is_digits(first) || !is_digits(second.substr(0, point))) return false;
    return point == std::string_view::npos ||
           (point == 3 && first.size() <= 3 && is_digits(second.substr(point + 1)));
}

bool may_be_thousands(std::string_view first, std::string_view second) {
    return std::min(second.find('.'), second.size()) == 3 && !second.ends_with('%') &&
           first.size() <= (first.starts_with('-') ? 4U : 3U) && may_be_one_number(first, second);
}

}  // namespace headroom::csv
