#include "protocol/instructions.h"

#include <algorithm>
#include <array>

namespace headroom {
namespace {

constexpr int first_user_tag = 5000;
constexpr int first_own_tag = 20'000;
constexpr int own_tags = 100;
constexpr int cboe_discretion = 9622;  // It lets an order trade beyond its limit.

// Not among them are discretion, cash quantities, settlement, allocations and units.
// clang-format off
constexpr std::array plain_instructions{
    exec_inst_tag, ord_type_tag, max_floor_tag,
    110,  1089,                                // MinQty, MatchIncrement.
    168,  1090, 1091, 1093,                    // EffectiveTime, price levels, anonymity, LotType.
    203,  204,  544,  1031, 1724,              // Cover, origin, CashMargin, handling.
    210,  1082, 1083, 1084, 1085, 1086, 1087, 1138,  // What is shown.
    211,  835,  836,  837,  838,  840,  1094,  // Pegs.
    439,  440,  635,                           // Clearing.
    847,  848,  849,                           // The venue's algorithms.
    2362, 2964};                               // Self-match prevention.
// clang-format on
constexpr std::array grouped_instructions{386, 336, 625, 957, 958, 959, 960};

// It lacks those that bring an order back after its end, suspend it, move its stop, or waive a
// venue's checks of its price.
constexpr std::string_view exec_instructions = " 0123456789ABCDEFGIKLMNOPRTUVWXYZbdefghi";

}  // namespace

bool is_instruction(int tag) {
    if (tag >= first_user_tag)
        return tag != cboe_discretion && (tag < first_own_tag || tag >= first_own_tag + own_tags);
    return std::ranges::count(plain_instructions, tag) != 0 || is_grouped_instruction(tag);
}

bool is_instruction(const Labels::Field& field) {
    switch (field.tag) {
        case exec_inst_tag:
            return field.value.find_first_not_of(exec_instructions) == std::string::npos;
        case ord_type_tag:
            return field.value == "P" || field.value == "2";
        case max_floor_tag:
            return field.value == "0";
        default:
            return is_instruction(field.tag);
    }
}

bool is_grouped_instruction(int tag) { return std::ranges::count(grouped_instructions, tag) != 0; }

int tag_to_list(const Labels::Field& instruction) {
    if (instruction.tag != ord_type_tag) return instruction.tag;
    return instruction.value == "P" ? exec_inst_tag : 0;
}

}  // namespace headroom
