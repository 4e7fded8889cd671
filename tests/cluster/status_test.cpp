#include "cluster/status.h"

#include <gtest/gtest.h>

namespace headroom::cluster {
namespace {

TEST(Status, ANodeWhoseDiskIsFullIsNotUp) {
    constexpr std::uint64_t gib = 1 << 30;
    EXPECT_EQ(state_of({.disk = {0, 100 * gib}}, nullptr, true), "disk full");
    EXPECT_EQ(state_of({.disk = {4096, gib / 64}}, nullptr, true), "disk full");
    EXPECT_EQ(state_of({.disk = {gib, 100 * gib}}, nullptr, true), "up") << "it is only low";
    EXPECT_EQ(state_of({}, nullptr, true), "up") << "it has no disk";
    EXPECT_EQ(state_of({}, nullptr, false), "not ready");
}

TEST(Status, NorIsAKeeperThatCannotSaveOrRefusesToCount) {
    journal::KeeperView keeper{.can_save = 1};
    EXPECT_EQ(state_of({}, &keeper, true), "up");
    keeper.can_save = 0;
    EXPECT_EQ(state_of({}, &keeper, true), "can't save");
    keeper.loss = "two keepers have lost their records";
    EXPECT_EQ(state_of({}, &keeper, true), "refuses");
}

}  // namespace
}  // namespace headroom::cluster
