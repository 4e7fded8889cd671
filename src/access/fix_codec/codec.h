// FIX's tag=value text, read and written.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace headroom::fix {

inline constexpr std::string_view begin_string = "FIX.4.4";
inline constexpr char separator = '\001';

// A MsgSeqNum. A busy session uses up 31 bits within an hour.
using Sequence = std::int64_t;

struct Field {
    int tag = 0;
    std::string value;
};

// For a message that is seldom sent. See writer.h for the others.
struct Outgoing {
    char type = 0;
    // Those with no value are left out. Of a tag's others, the last wins, except among parties.
    std::vector<Field> fields;
    char type_suffix = 0;      // For a type of two letters.
    std::vector<Field> group;  // A repeating one, with its count. It goes last, just as it is.

    [[nodiscard]] std::string whole_type() const {
        return type_suffix != 0 ? std::string{type, type_suffix} : std::string{type};
    }
};

struct Incoming {
    std::vector<Field> fields;  // As they came, with the header and the trailer.
    bool oversized = false;     // These are only its first fields.
    // By slot_of() a tag: zero if no field has it, or else from which on to look, counting from 1.
    std::array<std::uint8_t, 256> starts{};
    bool is_indexed = false;  // Then no field may be added.

    // The first with this tag. Empty if there is none.
    [[nodiscard]] const std::string& field(int tag) const {
        const std::size_t start = is_indexed ? starts[slot_of(tag)] : 1;
        if (start == 0) return missing;
        for (auto at = fields.begin() + std::ptrdiff_t(start - 1); at != fields.end(); ++at) {
            if (at->tag == tag) return at->value;
        }
        return missing;
    }

    static constexpr std::uint8_t slot_of(unsigned tag) { return tag + (tag >> 8) * 2; }
    static const std::string missing;
};

// Most values are shorter than a call of memcpy is worth. Gives the end of the copy.
inline char* copy_short(std::string_view text, char* to) {
    const std::size_t size = text.size();
    const auto copy_ends = [&](std::size_t bytes) {
        std::memcpy(to, text.data(), bytes);
        std::memcpy(to + size - bytes, text.data() + size - bytes, bytes);
    };
    if (size < 4) {
        if (size != 0) copy_ends(1), to[size / 2] = text[size / 2];
    } else if (size < 8) {
        copy_ends(4);
    } else if (size <= 16) {
        copy_ends(8);
    } else {
        std::memcpy(to, text.data(), size);
    }
    return to + size;
}

// The sum of the bytes, modulo 256.
std::uint8_t checksum_of(std::string_view bytes);

// Reads each message into the memory of those before it.
class Parser {
public:
    // Null if the fields can't be told apart, or don't begin as every message must. The framer has
    // seen to the length and the checksum. An oversized message's text may end anywhere. The result
    // is good until the next call.
    const Incoming* parse(std::string_view text, bool oversized = false);

private:
    Incoming message_;
    std::vector<Field> spare_;
};
std::optional<Incoming> parse(std::string_view text);

// Who sends a message to whom, and when.
struct Envelope {
    std::string_view sender;
    std::string_view target;
    Sequence sequence = 0;
    std::string_view sending_time;
};
std::string encode(const Envelope& envelope, const Outgoing& message);

// A UTCTimestamp, to and from microseconds since 1970.
std::string timestamp_of(std::int64_t wall_us);
std::optional<std::int64_t> parse_timestamp(std::string_view text);

}  // namespace headroom::fix
