// A firm's own feed polls shard 0 for the contracts, with a brief ShardQuery that names the feed.
#pragma once

#include <cstdint>

namespace headroom {

// ShardQuery::brief for feed:0. That of feed:1 is one more. A brief view has no pages, so `page` is
// the edition by which the feed publishes.
inline constexpr std::uint8_t brief_for_feed = 2;

}  // namespace headroom
