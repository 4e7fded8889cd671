// What the session layer needs of a store. By itself it keeps no message, so every ResendRequest is
// answered with a gap fill.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "fix_codec/codec.h"

namespace headroom::fix {

class Numbering {
public:
    struct Message {
        Sequence sequence = 0;
        std::string text;
    };

    virtual ~Numbering() = default;
    virtual void keep(Sequence /*sequence*/, const std::string& /*text*/) {}
    [[nodiscard]] virtual std::optional<Message> first_kept_from(Sequence /*sequence*/) const {
        return std::nullopt;
    }
    // A kept message is *untold* until the other side is known to have it. One that may have left
    // is only *unconfirmed*.
    virtual void note_untold(Sequence /*sequence*/, bool /*may_have_left*/) {}
    virtual void note_told(Sequence /*sequence*/) {}
    // The other side has shown that it lacks none of the unconfirmed messages before `sequence`.
    virtual void confirm_before(Sequence /*sequence*/) {}
    virtual void reset() { next_outgoing = next_incoming = 1; }

    Sequence next_outgoing = 1;
    Sequence next_incoming = 1;
};

}  // namespace headroom::fix
