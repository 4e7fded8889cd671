#include "fix/framing.h"

namespace headroom::fix {

std::optional<std::size_t> message_size(std::string_view in) {
    constexpr std::string_view start = "8=FIX.4.4\0019=";
    constexpr std::string_view checksum = "\00110=";
    constexpr std::size_t length_digits_max = 10;  // Some engines pad the length with zeros.
    constexpr std::size_t trailer_bytes = 7;

    if (!start.starts_with(in.substr(0, start.size()))) return std::nullopt;
    std::size_t body = 0;
    std::size_t at = start.size();
    for (; at < in.size() && in[at] != '\001'; ++at) {
        if (in[at] < '0' || in[at] > '9') return std::nullopt;
        body = body * 10 + (in[at] - '0');
        if (body > body_bytes_max || at >= start.size() + length_digits_max) return std::nullopt;
    }
    if (at >= in.size()) return 0;
    const std::size_t size = at + 1 + body + trailer_bytes;
    if (in.size() < size) return 0;
    const bool closed = in.substr(at + body).starts_with(checksum) && in[size - 1] == '\001';
    return body != 0 && closed ? std::optional(size) : std::nullopt;
}

}  // namespace headroom::fix
