#include "protocol/placement.h"

#include <gtest/gtest.h>

namespace headroom {
namespace {

void expect_numbered_in_order(const Placement& placement, std::uint32_t shard) {
    const ShardPlaces places(placement, shard);
    std::size_t next = 0;
    for (std::uint32_t id = 0; id < 40; ++id) {
        EXPECT_EQ(places.count_among(id), next);
        ASSERT_EQ(places.has(AccountId{id}), placement.shard_of(AccountId{id}) == shard);
        if (!places.has(AccountId{id})) continue;
        EXPECT_EQ(places.place_of(AccountId{id}), next);
        EXPECT_EQ(places.account_at(next++), AccountId{id});
    }
}

TEST(Placement, BeginsAsTheRemainderOfTheId) {
    const Placement placement({.shards = 3});
    EXPECT_EQ(placement.shard_of(AccountId{7}), 1);
    EXPECT_EQ(ShardPlaces(placement, 1).place_of(AccountId{7}), 2);
    for (std::uint32_t shard = 0; shard < 3; ++shard) expect_numbered_in_order(placement, shard);
}

TEST(Placement, PlacesHaveNoHolesAfterMoves) {
    Placement placement({.shards = 3});
    for (const Placed row : {Placed{AccountId{4}, 0, 1}, Placed{AccountId{1}, 2, 1},
                             Placed{AccountId{20}, 3, 1}, Placed{AccountId{4}, 3, 2}}) {
        EXPECT_TRUE(placement.take(row));
        for (std::uint32_t shard = 0; shard < 4; ++shard)
            expect_numbered_in_order(placement, shard);
    }
}

TEST(Placement, AnEarlierMoveChangesNothing) {
    Placement placement({.shards = 3});
    EXPECT_TRUE(placement.take({AccountId{4}, 2, 2}));
    EXPECT_FALSE(placement.take({AccountId{4}, 0, 1}));
    EXPECT_EQ(placement.rows(), (std::vector<Placed>{{AccountId{4}, 2, 2}}));
}

}  // namespace
}  // namespace headroom
