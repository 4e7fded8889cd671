// Turns plain structs into bytes and back, for messages and stored records.
//
// A trivially copyable value is its own little-endian bytes, so give it explicit padding. A vector
// or string is a 32-bit count and its elements, a pair or any other aggregate its fields in order.
// Changing a struct changes its format: raise the version of whatever carries it.
#pragma once

#include <bit>
#include <boost/pfr/core.hpp>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace headroom {

static_assert(std::endian::native == std::endian::little);

using Bytes = std::span<const std::uint8_t>;
using Buffer = std::vector<std::uint8_t>;

namespace wire {

template <class T>
concept Flat = std::is_trivially_copyable_v<T>;
template <class T>
concept List = requires(T list) {
    list.resize(0), list.data();
};
template <class T>
concept Pair = requires {
    typename T::first_type;
};

// A stored struct can grow without a new format, if its first fields say how many it has.
template <class T>
bool has_field(const T& value, std::size_t number) {
    if constexpr (requires { value.fields_stored(); }) return number < value.fields_stored();
    return true;
}

// Not inlined: g++ 12 then reports an overflow that can't happen (-Wstringop-overflow).
[[gnu::noinline]] inline void put_bytes(Buffer& out, const void* data, std::size_t size) {
    const auto* bytes = static_cast<const std::uint8_t*>(data);
    out.insert(out.end(), bytes, bytes + size);
}

template <class T>
void put(Buffer& out, const T& value) {
    if constexpr (Pair<T>) {
        put(out, value.first);
        put(out, value.second);
    } else if constexpr (Flat<T>) {
        put_bytes(out, &value, sizeof value);
    } else if constexpr (List<T>) {
        put(out, static_cast<std::uint32_t>(value.size()));
        if constexpr (Flat<typename T::value_type>) {
            put_bytes(out, value.data(), value.size() * sizeof(typename T::value_type));
        } else {
            for (const auto& element : value) put(out, element);
        }
    } else {
        boost::pfr::for_each_field(value, [&](const auto& field, std::size_t number) {
            if (has_field(value, number)) put(out, field);
        });
    }
}

[[nodiscard]] inline bool take_bytes(Bytes& in, void* data, std::size_t size) {
    if (in.size() < size) return false;
    if (size != 0) std::memcpy(data, in.data(), size);
    in = in.subspan(size);
    return true;
}

// A Layout says how bytes that were stored earlier differ from today's structs. It may have
//   bool take(Bytes&, T&) const            for each type that it reads in a way of its own, and
//   std::size_t fields_of(const T&) const  for each that had only so many fields.
// Neither is asked about what lies inside a flat struct.
struct SameLayout {};
template <class Layout, class T>
concept Reads = requires(const Layout layout, Bytes in, T value) {
    layout.take(in, value);
};

// Reads a value from the front of `in`. False if the bytes run out.
template <class T, class Layout = SameLayout>
[[nodiscard]] bool take(Bytes& in, T& value, const Layout& layout = {}) {
    if constexpr (Reads<Layout, T>) {
        return layout.take(in, value);
    } else if constexpr (Pair<T>) {
        return take(in, value.first, layout) && take(in, value.second, layout);
    } else if constexpr (Flat<T>) {
        return take_bytes(in, &value, sizeof value);
    } else if constexpr (List<T>) {
        using Element = typename T::value_type;
        constexpr bool is_block = Flat<Element> && !Reads<Layout, Element>;
        std::uint32_t count = 0;
        if (!take(in, count)) return false;
        if (count > in.size() / (is_block ? sizeof(Element) : 1)) return false;
        value.resize(count);
        if constexpr (is_block) return take_bytes(in, value.data(), count * sizeof(Element));
        for (auto& element : value) {
            if (!take(in, element, layout)) return false;
        }
        return true;
    } else {
        std::size_t fields = SIZE_MAX;
        if constexpr (requires { layout.fields_of(value); }) fields = layout.fields_of(value);
        bool whole = true;
        boost::pfr::for_each_field(value, [&](auto& field, std::size_t number) {
            if (number < fields && has_field(value, number))
                whole = whole && take(in, field, layout);
        });
        return whole;
    }
}

template <class T>
Buffer encode(const T& value) {
    Buffer out;
    put(out, value);
    return out;
}

// Empty unless `in` is exactly one T.
template <class T, class Layout = SameLayout>
std::optional<T> decode(Bytes in, const Layout& layout = {}) {
    T value{};
    if (!take(in, value, layout) || !in.empty()) return std::nullopt;
    return value;
}

}  // namespace wire
}  // namespace headroom
