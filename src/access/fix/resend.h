// The answer to one ResendRequest, a message at a time. What the store doesn't have, and the
// session layer's own messages but for a Reject, are gap-filled.
#pragma once

#include "fix/numbering.h"
#include "fix_codec/writer.h"

namespace headroom::fix {

class Resend {
public:
    struct Repeat {
        Sequence sequence = 0;
        char type = 0;
        std::string_view fields;
    };

    // From `first` to just before `end`.
    Resend(Sequence first, Sequence end) : next_(first), end_(end) {}

    // A gap fill was never sent before, so its OrigSendingTime is `sending_time`.
    Repeat step(Numbering& store, const std::string& sending_time);
    [[nodiscard]] Sequence next() const { return next_; }
    [[nodiscard]] bool done() const { return next_ >= end_; }

private:
    Sequence next_;
    Sequence end_;
    Body body_;
    Stamp first_sent_;
};

}  // namespace headroom::fix
