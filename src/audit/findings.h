// What an audit found.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace headroom::audit {

enum class Violation : std::uint8_t {
    overspend,
    stale_approval,
    lost_approval,
    unacknowledged,
    double_charge,
    leaked_budget,
    fill_count,
    fill_late,
    unanswered,
    wrong_limit,
    undercharge,
};
inline constexpr std::size_t violation_kinds = 11;
std::string_view name_of(Violation violation);

struct Findings {
    std::array<std::uint64_t, violation_kinds> violations{};
    std::vector<std::string> examples;  // The first few violations of each kind, as sentences.
    std::uint64_t orders = 0;
    std::uint64_t approved = 0;

    [[nodiscard]] std::uint64_t count(Violation kind) const {
        return violations[static_cast<std::size_t>(kind)];
    }
    [[nodiscard]] bool clean() const { return violations == decltype(violations){}; }
};

}  // namespace headroom::audit
