// The answer to one ResendRequest, a message at a time. What the store doesn't have, and the
// session layer's own messages, are gap-filled.
#pragma once

#include "fix/numbering.h"
#include "fix_codec/codec.h"

namespace headroom::fix {

// A message that was kept, with `header` in place of its envelope.
Outgoing repeat_of(Incoming first, std::vector<Field> header);

class Resend {
public:
    struct Repeat {
        Sequence sequence = 0;
        Outgoing message;
    };

    // From `first` to just before `end`.
    Resend(Sequence first, Sequence end) : unsent_(first), unread_(first), end_(end) {}

    // Reads at most one stored message, and may have nothing to send for it yet. A gap fill was
    // never sent before, so its OrigSendingTime is `sending_time`.
    std::optional<Repeat> step(const Numbering& store, const std::string& sending_time);
    [[nodiscard]] bool done() const { return unsent_ >= end_; }

private:
    Sequence unsent_;
    Sequence unread_;
    Sequence end_;
};

}  // namespace headroom::fix
