// Values in few bytes: a number takes one for each seven bits that it needs.
#pragma once

#include <algorithm>

#include "fix/entries.h"
#include "fix_codec/codec.h"
#include "headroom/types.h"

namespace headroom::fix {

template <class T>
concept Whole = std::is_integral_v<T> || std::is_enum_v<T>;
// These have bit fields, or no zeros to spare.
template <class T>
concept Opaque =
    std::is_same_v<T, Handling> || std::is_same_v<T, Report> || std::is_same_v<T, Incarnation>;

class Packer {
public:
    // It writes over `room`, and lengthens it as needed.
    explicit Packer(Buffer& room) : room_(room), at_(room.data()), end_(at_ + room.size()) {}
    [[nodiscard]] Bytes bytes() const { return {room_.data(), at_}; }

    void put(Bytes bytes) {
        copy_short(text_in(bytes), reinterpret_cast<char*>(room_for(bytes.size())));
        at_ += bytes.size();
    }
    template <class T>
    void operator()(const T& value) {
        if constexpr (Opaque<T>) {
            put(bytes_of(value));
        } else if constexpr (Whole<T>) {
            std::uint8_t* at = room_for(10);
            auto rest = static_cast<std::uint64_t>(value);
            for (; rest >= 0x80; rest >>= 7) *at++ = rest | 0x80;
            at_ = at + 1;
            *at = rest;
        } else if constexpr (std::is_same_v<T, double>) {
            (*this)(__builtin_bswap64(std::bit_cast<std::uint64_t>(value)));
        } else if constexpr (std::is_same_v<T, std::string>) {
            (*this)(value.size());
            if (!value.empty()) put(bytes_of(std::string_view(value)));
        } else if constexpr (std::ranges::range<T>) {
            (*this)(value.size());
            for (const auto& each : value) (*this)(each);
        } else {
            boost::pfr::for_each_field(value, [this](const auto& field) { (*this)(field); });
        }
    }

private:
    std::uint8_t* room_for(std::size_t bytes) {
        if (std::size_t(end_ - at_) < bytes) [[unlikely]] {
            at_ = grow(room_, at_ - room_.data(), bytes);
            end_ = room_.data() + room_.size();
        }
        return at_;
    }
    [[gnu::noinline]] static std::uint8_t* grow(Buffer& room, std::size_t used, std::size_t bytes) {
        room.resize(2 * (used + bytes));
        return room.data() + used;
    }

    Buffer& room_;
    std::uint8_t* at_;
    std::uint8_t* end_;
};

// Once the bytes have run out it gives zeros, and is no longer sound.
struct Unpacker {
    Bytes rest;
    bool is_sound = true;

    std::uint64_t number() {
        std::uint64_t value = 0;
        std::uint8_t part = 0x80;
        for (int shift = 0; part >= 0x80 && (is_sound &= shift < 64 && wire::take(rest, part));
             shift += 7) {
            value |= std::uint64_t{part & 0x7fU} << shift;
        }
        return value;
    }
    std::size_t count() {
        const std::uint64_t size = number();
        return (is_sound &= size <= rest.size()) ? size : 0;
    }
    std::string_view text() {
        const std::size_t size = count();
        return text_in(std::exchange(rest, rest.subspan(size)).first(size));
    }
    template <class T>
    void operator()(T& value) {
        if constexpr (Opaque<T>) {
            is_sound &= wire::take(rest, value);
        } else if constexpr (Whole<T>) {
            value = static_cast<T>(number());
        } else if constexpr (std::is_same_v<T, double>) {
            value = std::bit_cast<double>(__builtin_bswap64(number()));
        } else if constexpr (std::is_same_v<T, std::string>) {
            value = text();
        } else if constexpr (std::ranges::range<T>) {
            value.resize(count());
            for (auto& each : value) (*this)(each);
        } else {
            boost::pfr::for_each_field(value, [this](auto& field) { (*this)(field); });
        }
    }
};

}  // namespace headroom::fix
