// What the session layer needs of a store. By itself it keeps no message, so every ResendRequest is
// answered with a gap fill.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "fix_codec/codec.h"

namespace headroom::fix {

// A message but for its envelope.
struct Letter {
    std::string_view type;
    std::string_view fields;
    bool lasts = false;  // It tells of a trade or an end, and so is kept for longer.
};

// A type of one letter, as a text that stays.
inline std::string_view type_of(char letter) {
    static constexpr auto all = [] {
        std::array<char, 256> letters{};
        for (std::size_t each = 0; each < letters.size(); ++each) letters[each] = char(each);
        return letters;
    }();
    return {&all[static_cast<unsigned char>(letter)], 1};
}

class Numbering {
public:
    struct Message {
        Sequence sequence = 0;
        char type = 0;
        std::string_view fields;  // Good until the next call.
        std::int64_t sent_us = 0;
    };

    virtual ~Numbering() = default;
    // A kept message is *untold* until the other side is known to have it. One that may have left
    // is only *unconfirmed*.
    virtual void keep(Sequence /*sequence*/, const Letter& /*letter*/, std::int64_t /*sent_us*/,
                      bool /*leaves*/) {}
    [[nodiscard]] virtual std::optional<Message> first_kept_from(Sequence /*sequence*/) {
        return std::nullopt;
    }
    virtual void note_resent(Sequence /*sequence*/) {}
    virtual void note_told(Sequence /*first*/, Sequence /*end*/) {}
    // The other side has shown that it lacks none of the unconfirmed messages before `sequence`.
    virtual void confirm_before(Sequence /*sequence*/) {}
    virtual void reset() { next_outgoing = next_incoming = 1; }

    Sequence next_outgoing = 1;
    Sequence next_incoming = 1;
};

}  // namespace headroom::fix
