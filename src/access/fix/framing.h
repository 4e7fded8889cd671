// Cuts a byte stream into FIX 4.4 messages. QuickFIX's own parser buffers whatever length a peer
// announces; this one refuses as soon as the announcement is too large.
#pragma once

#include <optional>
#include <string_view>

namespace headroom::fix {

inline constexpr std::size_t body_bytes_max = 4096;

// The size of the message at the front of `in`. Zero if it has not all arrived. Empty if no
// further bytes can make it a message.
std::optional<std::size_t> message_size(std::string_view in);

}  // namespace headroom::fix
