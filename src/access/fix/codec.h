// FIX's tag=value text, read and written.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace headroom::fix {

inline constexpr std::string_view begin_string = "FIX.4.4";
inline constexpr char separator = '\001';

struct Field {
    int tag = 0;
    std::string value;
};

struct Outgoing {
    char type = 0;
    // Those with no value are left out. Of a tag's others, the last wins, except among parties.
    std::vector<Field> fields;
    char type_suffix = 0;      // For a type of two letters.
    std::vector<Field> group;  // A repeating one, with its count. It goes last, just as it is.
};

struct Incoming {
    std::vector<Field> fields;  // As they came, with the header and the trailer.
    bool oversized = false;     // These are only its first fields.

    // The first with this tag. Empty if there is none.
    [[nodiscard]] const std::string& field(int tag) const;
};

// The sum of the bytes, modulo 256.
std::uint8_t checksum_of(std::string_view bytes);

// Empty if the fields can't be told apart, or don't begin as every message must. The framer has
// seen to the length and the checksum. An oversized message's text may end anywhere.
std::optional<Incoming> parse(std::string_view text, bool oversized = false);

// Who sends a message to whom, and when.
struct Envelope {
    std::string_view sender;
    std::string_view target;
    int sequence = 0;
    std::string_view sending_time;
};
std::string encode(const Envelope& envelope, const Outgoing& message);

// A UTCTimestamp, to and from microseconds since 1970.
std::string timestamp_of(std::int64_t wall_us);
std::optional<std::int64_t> parse_timestamp(std::string_view text);

}  // namespace headroom::fix
