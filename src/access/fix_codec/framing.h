// Cuts a byte stream into FIX messages, and never holds more than one of the size that is allowed.
#pragma once

#include <optional>
#include <string_view>

#include "fix_codec/codec.h"

namespace headroom::fix {

inline constexpr std::size_t body_bytes_max = 4096;

// The size of the message at the front of `in`. Zero if it has not all arrived. Empty if no
// further bytes can make it a message of the size that is allowed.
std::optional<std::size_t> message_size(std::string_view in, std::size_t body_max = body_bytes_max);

class Framer {
public:
    struct Cut {
        bool complete = false;  // If not, wait for more input.
        // Null if what was taken is garbled. It is good until the next take().
        const Incoming* message = nullptr;
    };

    Framer() = default;
    explicit Framer(std::size_t body_max) : body_max_(body_max) {}

    // Takes one message from the front of `in`, or the garbage before the next one. An oversized
    // message must still use up its sequence number, or the client would resend it for ever. So its
    // first fields are kept, and the rest is only summed.
    Cut take(std::string_view& in);

private:
    Cut skip(std::string_view& in);
    [[nodiscard]] bool drop_if_ended_early(std::string_view& in);

    std::size_t body_max_ = body_bytes_max;
    Parser parser_;
    std::string head_;
    std::size_t bytes_left_ = 0;  // Before its trailer.
    std::uint8_t checksum_ = 0;
};

}  // namespace headroom::fix
