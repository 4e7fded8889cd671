// What the session layer needs of a store. By itself it keeps no message, so every ResendRequest is
// answered with a gap fill.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

namespace headroom::fix {

class Numbering {
public:
    struct Message {
        std::int32_t sequence = 0;
        std::string text;
    };

    virtual ~Numbering() = default;
    virtual void keep(int /*sequence*/, const std::string& /*text*/) {}
    [[nodiscard]] virtual std::optional<Message> first_kept_from(int /*sequence*/) const {
        return std::nullopt;
    }
    // A kept message is *untold* until the other side is known to have it. One that may have left
    // is only *unconfirmed*.
    virtual void note_untold(int /*sequence*/, bool /*may_have_left*/) {}
    virtual void note_told(int /*sequence*/) {}
    // The other side has shown that it lacks none of the unconfirmed messages before `sequence`.
    virtual void confirm_before(int /*sequence*/) {}
    virtual void reset() { next_outgoing = next_incoming = 1; }

    int next_outgoing = 1;
    int next_incoming = 1;
};

}  // namespace headroom::fix
