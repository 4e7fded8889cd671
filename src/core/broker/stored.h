// Reads what any version of the books from 2 on has stored. The events and tickets of earlier ones
// lack today's last fields.
#pragma once

#include "broker/late_trades.h"

namespace headroom::broker {

template <class T>
constexpr std::size_t fields_stored_by(std::uint32_t version) {
    if (std::is_same_v<T, adapter::Security> && version <= 6) return version <= 5 ? 5 : 6;
    if (std::is_same_v<T, adapter::Event> && version <= 6) return version <= 5 ? 20 : 21;
    if (std::is_same_v<T, Ticket> && version <= 6) return version <= 5 ? 20 : 27;
    if (std::is_same_v<T, LateTrades::Saved> && version <= 6) return 4;
    return SIZE_MAX;
}

template <class T>
[[nodiscard]] bool take_stored(std::uint32_t version, Bytes& in, T& value) {
    if constexpr (wire::Flat<T> || wire::Pair<T>) {
        return wire::take(in, value);
    } else if constexpr (wire::List<T>) {
        if constexpr (wire::Flat<typename T::value_type>) return wire::take(in, value);
        std::uint32_t count = 0;
        if (!wire::take(in, count) || count > in.size()) return false;
        value.resize(count);
        return std::ranges::all_of(
            value, [&](auto& element) { return take_stored(version, in, element); });
    } else {
        bool whole = true;
        boost::pfr::for_each_field(value, [&](auto& field, std::size_t number) {
            if (number < fields_stored_by<T>(version) && wire::has_field(value, number))
                whole = whole && take_stored(version, in, field);
        });
        return whole;
    }
}

}  // namespace headroom::broker
