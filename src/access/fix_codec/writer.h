// Writes FIX messages. Keep each of these objects, and it soon allocates nothing.
#pragma once

#include <concepts>
#include <utility>

#include "fix_codec/codec.h"
#include "headroom/types.h"

namespace headroom::fix {

// These need room for 20 bytes, and give the end of what they wrote.
char* put_digits(char* at, std::uint64_t number);
char* put_number(char* at, std::integral auto number) {
    auto size = static_cast<std::uint64_t>(number);
    if (size < 10) return *at = static_cast<char>('0' + size), at + 1;
    if (std::cmp_less(number, 0)) *at++ = '-', size = -size;
    return put_digits(at, size);
}

// Fields, in the order of their adding. Any of the header must come first.
class Body {
public:
    Body& clear() {
        size_ = 0;
        return *this;
    }
    // One with no value is left out.
    [[gnu::always_inline]] Body& add(int tag, std::string_view value) {
        if (value.empty()) return *this;
        char* at = begin_field(tag, value.size());
        return end_field(copy_short(value, at));
    }
    [[gnu::always_inline]] Body& add(int tag, char letter) {
        char* at = begin_field(tag, 1);
        *at = letter;
        return end_field(at + 1);
    }
    [[gnu::always_inline]] Body& add(int tag, std::integral auto number) {
        return end_field(put_number(begin_field(tag, digits_max), number));
    }
    Body& add(int tag, Price price);
    // Whole ones, each with its separator.
    Body& add_fields(std::string_view text);
    Body& add_fields(const Outgoing& message);

    [[nodiscard]] std::string_view text() const { return {room_.data(), size_}; }

private:
    static constexpr std::size_t digits_max = 20;

    [[gnu::always_inline]] char* begin_field(int tag, std::size_t value_bytes) {
        const std::size_t bytes = digits_max + value_bytes;
        if (room_.size() - size_ < bytes) grow(bytes);
        char* at = room_.data() + size_;
        if (tag < 0 || tag >= 1000) {
            at = put_number(at, tag);
        } else {
            if (tag >= 100) *at++ = static_cast<char>('0' + tag / 100);
            if (tag >= 10) *at++ = static_cast<char>('0' + tag / 10 % 10);
            *at++ = static_cast<char>('0' + tag % 10);
        }
        *at = '=';
        return at + 1;
    }
    Body& end_field(char* at) {
        size_ = at + 1 - room_.data();
        *at = separator;
        return *this;
    }
    void grow(std::size_t bytes);

    std::string room_;
    std::size_t size_ = 0;
    std::string price_;
};

// Appends a whole message, with its length and its checksum.
void put_message(std::string& out, const Envelope& envelope, std::string_view type,
                 std::string_view fields);

// timestamp_of(), worked out once a millisecond.
class Stamp {
public:
    const std::string& of(std::int64_t wall_us) {
        if (wall_us / 1000 != wall_ms_) text_.assign(timestamp_of(wall_us));
        wall_ms_ = wall_us / 1000;
        return text_;
    }

private:
    std::int64_t wall_ms_ = INT64_MIN;
    std::string text_;
};

}  // namespace headroom::fix
