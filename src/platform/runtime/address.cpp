#include "runtime/address.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include "base/parse.h"

namespace headroom::runtime {

bool Address::is_loopback() const {
    in_addr number{};
    if (inet_pton(AF_INET, host.c_str(), &number) == 1) return ntohl(number.s_addr) >> 24 == 127;
    return host == "localhost";
}

std::string Address::text() const { return fmt::format("{}:{}", host, port); }

std::optional<NumberedName> split_numbered(std::string_view text) {
    const std::size_t colon = text.rfind(':');
    if (colon == std::string_view::npos || colon == 0) return std::nullopt;
    const auto number = parse_number<std::uint32_t>(text.substr(colon + 1));
    if (!number) return std::nullopt;
    return NumberedName{text.substr(0, colon), *number};
}

std::optional<Address> parse_address(std::string_view text) {
    const auto parts = split_numbered(text);
    if (!parts || parts->number == 0 || parts->number > UINT16_MAX) return std::nullopt;
    return Address{std::string(parts->name), static_cast<std::uint16_t>(parts->number)};
}

std::optional<NodeId> parse_node(std::string_view text) {
    const auto parts = split_numbered(text);
    const auto role = parts ? parse_role(parts->name) : std::nullopt;
    if (!role) return std::nullopt;
    return NodeId{*role, parts->number};
}

}  // namespace headroom::runtime
