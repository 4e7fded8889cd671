// The versions of the protocol that a process speaks. Two peers use the newest that both do.
//
// Nodes know only this build's own layouts. A connection that has agreed on another version
// translates each frame as it passes. So a release that changes a message raises
// `protocol_version`, and adds that message's two translations to versions.cpp. It raises
// `protocol_version_min` too, and so needs a stop, if it can't translate, or if it writes records
// that the last release can't read. Datagrams are not translated: a new layout takes a new type.
#pragma once

#include <optional>
#include <string>

#include "protocol/node.h"

namespace headroom::runtime {

inline constexpr std::uint32_t protocol_version = 7;
inline constexpr std::uint32_t protocol_version_min = 7;

struct Versions {
    std::uint32_t oldest = protocol_version_min;
    std::uint32_t newest = protocol_version;

    // With 1 it has a made-up next version too, and with 2 only that. Every message differs in it.
    static Versions for_rehearsal(std::uint32_t next_protocol);
    [[nodiscard]] std::optional<std::uint32_t> agree_with(Versions other) const;
    [[nodiscard]] std::string text() const;  // "5", or "5 to 6".
    friend bool operator==(Versions, Versions) = default;
};

// Neither is needed for `protocol_version`. The result may lie in `scratch`.
Frame to_version(std::uint32_t version, Frame frame, Buffer& scratch);
// Empty if the frame is malformed.
std::optional<Frame> from_version(std::uint32_t version, Frame frame);

}  // namespace headroom::runtime
