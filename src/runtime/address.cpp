#include "runtime/address.h"

#include <arpa/inet.h>
#include <fmt/core.h>

#include <array>
#include <charconv>

namespace headroom::runtime {
namespace {

constexpr std::array<std::string_view, 9> role_names{
    "gateway", "ledger", "keeper", "risk", "prices", "exchange", "feed", "console", "tool"};

}  // namespace

bool Address::is_loopback() const {
    in_addr number{};
    if (inet_pton(AF_INET, host.c_str(), &number) == 1) return ntohl(number.s_addr) >> 24 == 127;
    return host == "localhost";
}

std::string Address::text() const { return fmt::format("{}:{}", host, port); }

std::optional<NumberedName> split_numbered(std::string_view text) {
    const std::size_t colon = text.rfind(':');
    if (colon == std::string_view::npos || colon == 0) return std::nullopt;
    NumberedName parts{text.substr(0, colon)};
    const char* end = text.data() + text.size();
    const auto [stop, error] = std::from_chars(text.data() + colon + 1, end, parts.number);
    if (error != std::errc{} || stop != end) return std::nullopt;
    return parts;
}

std::optional<Address> parse_address(std::string_view text) {
    const auto parts = split_numbered(text);
    if (!parts || parts->number == 0 || parts->number > UINT16_MAX) return std::nullopt;
    return Address{std::string(parts->name), static_cast<std::uint16_t>(parts->number)};
}

std::string_view role_name(Role role) {
    return raw(role) < role_names.size() ? role_names[raw(role)] : "unknown";
}

std::optional<Role> parse_role(std::string_view text) {
    const auto* found = std::find(role_names.begin(), role_names.end(), text);
    if (found == role_names.end()) return std::nullopt;
    return static_cast<Role>(found - role_names.begin());
}

std::string node_name(NodeId node) {
    return fmt::format("{}:{}", role_name(node.role), node.index);
}

std::optional<NodeId> parse_node(std::string_view text) {
    const auto parts = split_numbered(text);
    const auto role = parts ? parse_role(parts->name) : std::nullopt;
    if (!role) return std::nullopt;
    return NodeId{*role, parts->number};
}

}  // namespace headroom::runtime
