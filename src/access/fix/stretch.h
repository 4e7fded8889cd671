// ClOrdIDs that count up, each with the order id and the OrderID that it is to have.
#pragma once

#include <optional>
#include <string>

#include "headroom/types.h"

namespace headroom::fix {

// A ClOrdID that ends with a decimal number, such as ord-0017.
struct CountedName {
    std::string_view stem;
    std::uint32_t digits = 0;
    std::uint64_t count = 0;

    static std::optional<CountedName> of(std::string_view name);
};

// It is stored.
struct Stretch {
    // A connection's ids must ascend, so those between are left for its other orders and amends.
    static constexpr std::uint64_t id_spacing = 8;
    static constexpr std::uint32_t places_max = 1 << 22;

    struct Place {
        std::uint32_t index = 0;
        std::uint64_t number = 0;
        OrderId id;
    };

    std::string stem;
    std::uint32_t digits = 0;  // At least. Zeros fill them up.
    // These three are of place 0.
    std::uint64_t first_count = 0;
    OrderId first_id;
    std::uint64_t first_number = 0;
    // Orders may leave ahead of their tickets under the places from the first up to the second.
    std::uint32_t from = 0;
    std::uint32_t end = 0;

    [[nodiscard]] bool is_begun() const { return first_number != 0; }
    [[nodiscard]] Place at(std::uint32_t index) const {
        return {index,
                first_number + index,
                {first_id.connection, first_id.sequence + index * id_spacing}};
    }
    [[nodiscard]] std::string name_at(std::uint32_t index) const;
    // Whether or not it is between `from` and `end`.
    [[nodiscard]] std::optional<Place> place_of(const CountedName& name) const;
};

}  // namespace headroom::fix
