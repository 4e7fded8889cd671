#include "protocol/labels.h"

#include <algorithm>
#include <boost/pfr/core.hpp>

namespace headroom {
namespace {

constexpr char between = '\0';
constexpr std::ptrdiff_t fields_before_trader = 3;

// A cut must not split a character of UTF-8.
std::string_view shortened(std::string_view text) {
    std::size_t size = std::min(text.size(), Labels::bytes_max);
    while (size > 0 && size < text.size() && (text[size] & 0xc0) == 0x80) --size;
    return text.substr(0, size);
}

}  // namespace

std::string pack(const Labels& labels) {
    std::string packed;
    boost::pfr::for_each_field(labels, [&](const std::string& field) {
        for (const char each : shortened(field)) {
            packed += static_cast<unsigned char>(each) < ' ' || each == '\x7f' ? ' ' : each;
        }
        packed += between;
    });
    packed.erase(packed.find_last_not_of(between) + 1);
    return packed;
}

Labels unpack_labels(std::string_view packed) {
    Labels labels;
    boost::pfr::for_each_field(labels, [&](std::string& field) {
        field = packed.substr(0, packed.find(between));
        packed.remove_prefix(std::min(packed.size(), field.size() + 1));
    });
    return labels;
}

std::string with_client(std::string_view client, std::string_view packed) {
    const bool has_own = !packed.empty() && packed.front() != between;
    return std::string(has_own ? "" : client).append(packed);
}

bool concerns_venue(std::string_view packed) {
    return std::ranges::count(packed, between) >= fields_before_trader;
}

}  // namespace headroom
