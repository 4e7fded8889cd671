// Reads what any version of the books from 2 on has stored. The events and tickets of earlier ones
// lack today's last fields.
#pragma once

#include "broker/late_trades.h"
#include "protocol/stored_layout.h"

namespace headroom::broker {

template <class T>
constexpr std::size_t fields_stored_by(std::uint32_t version) {
    if (std::is_same_v<T, adapter::Security> && version <= 6) return version <= 5 ? 5 : 6;
    if (std::is_same_v<T, adapter::Event> && version <= 6) return version <= 5 ? 20 : 21;
    if (std::is_same_v<T, adapter::Event> && version == 7) return 26;
    if (std::is_same_v<T, Ticket> && version <= 6) return version <= 5 ? 20 : 27;
    if (std::is_same_v<T, Ticket> && version == 7) return 38;
    if (std::is_same_v<T, Handover::Saved> && version <= 7) return 5;
    if (std::is_same_v<T, LateTrades::Saved> && version <= 6) return 4;
    return SIZE_MAX;
}

struct BooksLayout : StoredLayout {
    std::uint32_t version = 0;

    explicit BooksLayout(std::uint32_t stated) : StoredLayout(at(stated, 7)), version(stated) {}

    using StoredLayout::fields_of;
    template <class T>
    [[nodiscard]] std::size_t fields_of(const T& /*value*/) const {
        return fields_stored_by<T>(version);
    }
};

template <class T>
[[nodiscard]] bool take_stored(std::uint32_t version, Bytes& in, T& value) {
    return wire::take(in, value, BooksLayout(version));
}

}  // namespace headroom::broker
