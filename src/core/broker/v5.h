// Reads what versions 2 to 5 of the books stored. Their events and tickets lack today's last
// fields.
#pragma once

#include "broker/broker.h"
#include "broker/tickets.h"

namespace headroom::broker::v5 {

inline constexpr MessageType reported_type = 476;
inline constexpr MessageType reported_stop_type = 484;
inline constexpr MessageType in_use_type = 480;  // It put a blank event on shard 0's drop copy.

template <class T>
[[nodiscard]] bool read(Bytes& in, T& value) {
    if constexpr (wire::Flat<T> || wire::Pair<T>) {
        return wire::take(in, value);
    } else if constexpr (wire::List<T>) {
        if constexpr (wire::Flat<typename T::value_type>) return wire::take(in, value);
        std::uint32_t count = 0;
        if (!wire::take(in, count) || count > in.size()) return false;
        value.resize(count);
        return std::ranges::all_of(value, [&](auto& element) { return v5::read(in, element); });
    } else {
        const std::size_t fields_then = std::is_same_v<T, adapter::Security> ? 5
                                        : std::is_same_v<T, adapter::Event>  ? 20
                                        : std::is_same_v<T, Ticket>          ? 20
                                                                             : SIZE_MAX;
        bool whole = true;
        boost::pfr::for_each_field(value, [&](auto& field, std::size_t number) {
            whole = whole && (number >= fields_then || v5::read(in, field));
        });
        return whole;
    }
}

}  // namespace headroom::broker::v5
