// The library limits how deep values nest, but not how many parts a key has, and it recurses once
// for each. So keys are measured before it sees them.
#include "config/toml_text.h"

#include <algorithm>

namespace headroom::config {
namespace {

constexpr std::size_t key_parts_max = 8;

// Returns the offset just past the string that opens at `at`.
std::size_t skip_string(std::string_view text, std::size_t at) {
    const char quote = text[at];
    const std::string triple(3, quote);
    const std::string ending = text.substr(at, 3) == triple ? triple : std::string(1, quote);
    for (at += ending.size(); at < text.size(); ++at) {
        if (text.substr(at).starts_with(ending)) {
            // A string of many lines may itself end in quotes.
            return ending == triple ? text.find_first_not_of(quote, at) : at + 1;
        }
        if (quote == '"' && text[at] == '\\') ++at;
    }
    return at;
}

// The offset at which some key gets too long. No value has more than one dot outside its quotes.
std::optional<std::size_t> find_long_key(std::string_view text) {
    std::size_t parts = 1;
    for (std::size_t at = 0; at < text.size();) {
        const char next = text[at];
        if (next == '.' && ++parts > key_parts_max) return at;
        if (next == '=' || next == ',' || next == '\n') parts = 1;
        if (next == '"' || next == '\'') {
            at = skip_string(text, at);
        } else {
            at = next == '#' ? text.find('\n', at) : at + 1;
        }
    }
    return std::nullopt;
}

}  // namespace

Result<toml::table> parse_toml(std::string_view text, const std::string& source) {
    if (const auto at = find_long_key(text)) {
        return failure("{}:{}: a key may have at most {} dotted parts", source,
                       1 + std::ranges::count(text.substr(0, *at), '\n'), key_parts_max);
    }
    try {
        return toml::parse(text);
    } catch (const toml::parse_error& error) {
        return failure("{}:{}: {}", source, error.source().begin.line, error.description());
    }
}

}  // namespace headroom::config
