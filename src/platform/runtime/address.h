// How nodes are named and where they listen.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "protocol/names.h"

namespace headroom::runtime {

struct Address {
    std::string host = "127.0.0.1";  // A name or an IPv4 address.
    std::uint16_t port = 0;

    friend bool operator==(const Address&, const Address&) = default;
    [[nodiscard]] bool is_loopback() const;
    [[nodiscard]] std::string text() const;  // "127.0.0.1:7000"
};
std::optional<Address> parse_address(std::string_view text);

// The two halves of "ledger:2" or of "localhost:7000".
struct NumberedName {
    std::string_view name;
    std::uint32_t number = 0;
};
std::optional<NumberedName> split_numbered(std::string_view text);

std::optional<NodeId> parse_node(std::string_view text);

}  // namespace headroom::runtime
