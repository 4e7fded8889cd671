#include "fix/stretch.h"

#include <fmt/format.h>

namespace headroom::fix {

std::optional<CountedName> CountedName::of(std::string_view name) {
    constexpr std::uint32_t digits_max = 18;  // So that no count overflows.
    CountedName counted{name};
    std::uint64_t unit = 1;
    for (; !counted.stem.empty() && counted.digits < digits_max; ++counted.digits, unit *= 10) {
        const char last = counted.stem.back();
        if (last < '0' || last > '9') break;
        counted.count += (last - '0') * unit;
        counted.stem.remove_suffix(1);
    }
    return counted.digits != 0 ? std::optional(counted) : std::nullopt;
}

std::string Stretch::name_at(std::uint32_t index) const {
    return fmt::format("{}{:0{}}", stem, first_count + index, digits);
}

std::optional<Stretch::Place> Stretch::place_of(const CountedName& name) const {
    if (!is_begun() || name.stem != stem || name.count - first_count >= places_max)
        return std::nullopt;
    const bool is_spelled_alike =
        name.digits == digits ||
        (name.digits > digits && name.digits == fmt::formatted_size("{}", name.count));
    return is_spelled_alike ? std::optional(at(name.count - first_count)) : std::nullopt;
}

}  // namespace headroom::fix
