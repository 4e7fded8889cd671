// The FIX fields that say how a venue is to work an order, and can't raise its risk: with any of
// them it still trades no more lots than its OrderQty, at no worse than its limit. The check
// doesn't read them. They reach a venue only if its file lists them, and otherwise the order is
// rejected.
#pragma once

#include "headroom/labels.h"

namespace headroom {

inline constexpr int exec_inst_tag = 18;
inline constexpr int ord_type_tag = 40;
inline constexpr int max_floor_tag = 111;

// For a user-defined tag, its venue's file vouches for that.
bool is_instruction(int tag);
// Those three tags are also the check's, and only some of their values are instructions.
bool is_instruction(const Labels::Field& field);
// It is part of a repeating group, or counts one.
bool is_grouped_instruction(int tag);
// The tag that a venue's file must list for this one. Zero if it asks for nothing.
int tag_to_list(const Labels::Field& instruction);

}  // namespace headroom
