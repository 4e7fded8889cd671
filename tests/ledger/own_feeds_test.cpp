#include "ledger/prices/own_feeds.h"

#include <gtest/gtest.h>

namespace headroom::ledger {
namespace {

TEST(OwnFeeds, LagUntilEachThatRunsHasTheEdition) {
    const Instant now{1s};
    OwnFeeds feeds;
    feeds.on_query(now, {.brief = 1, .page = 3});
    EXPECT_FALSE(feeds.lag(now, 4));
    feeds.on_query(now, {.brief = brief_for_feed, .page = 4});
    feeds.on_query(now, {.brief = brief_for_feed + 1, .page = 3});
    EXPECT_TRUE(feeds.lag(now, 4));
    EXPECT_FALSE(feeds.lag(now + 3s, 4));
    feeds.on_query(now, {.brief = brief_for_feed + 1, .page = 4});
    EXPECT_FALSE(feeds.lag(now, 4));
}

}  // namespace
}  // namespace headroom::ledger
