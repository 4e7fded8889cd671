// Reads version 1 of the books, and the inputs that follow them in their file.
//
// Those inputs must have the effects that they had then: the ledgers have numbered the events that
// they put on the drop copies. So until the next checkpoint, which follows the replay at once, a
// correction leaves its order alone, held reports are retried all at once, nothing is stopped,
// and a mass cancel is answered at once.
#pragma once

#include "broker/saved.h"

namespace headroom::broker::v1 {

inline constexpr MessageType reported_type = 470;
inline constexpr MessageType shard_view_type = 603;

// Its open tickets lack what has filled. The counter's book has that.
std::optional<Saved> decode_saved(Bytes bytes);
std::optional<Reported> decode_reported(Bytes bytes);
std::optional<Learned> decode_shard_view(Bytes bytes);

}  // namespace headroom::broker::v1
