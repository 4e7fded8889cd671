#include "operate/history.h"

#include <gtest/gtest.h>

namespace headroom::operate {
namespace {

Command head(std::uint64_t number, Scope scope = Scope::firm) {
    return {.id = 100 + number, .scope = scope, .number = number};
}

TEST(History, AShardLacksWhatFollowsTheLastCommandThatItHas) {
    History first;
    first.add({head(0), head(1), head(2, Scope::account), head(3), head(4)}, {.count = 5});
    History other;
    EXPECT_EQ(first.lacking_in(other).value_or(std::vector<Command>{}).size(), 4U);
    other.add(head(1));
    const auto lacking = first.lacking_in(other).value_or(std::vector<Command>{});
    ASSERT_EQ(lacking.size(), 2U);
    EXPECT_EQ(lacking[0].number, 3U);
    EXPECT_EQ(lacking[1].number, 4U);
}

TEST(History, ShardZeroHasLostWhatOnlyAnotherHasButForStopgaps) {
    History first;
    first.add(head(0));
    History other;
    other.add({head(0), head(1), head(2, Scope::account), stopgap_for(head(3))}, {.count = 4});
    ASSERT_EQ(other.lost_by(first).size(), 1U);
    EXPECT_EQ(other.lost_by(first)[0].number, 1U);
}

TEST(History, AShardWithFewerCommandsOrOthersHasGoneBack) {
    History known;
    known.add({head(0), head(1)}, {.count = 2});
    EXPECT_TRUE(known.leads_to({head(1), head(2)}, {.count = 3}));
    EXPECT_FALSE(known.leads_to({}, {.count = 1}));
    EXPECT_FALSE(known.leads_to({{.id = 7, .number = 1}, head(2)}, {.count = 3}));
}

TEST(History, AStopgapAsksForItsKillUntilShardZeroHasThatOrARevive) {
    Command kill = head(0);
    kill.wall_ns = 50;
    History other;
    other.add(stopgap_for(kill));
    History first;
    first.add({.id = 7, .kind = CommandKind::revive, .scope = Scope::firm});
    ASSERT_EQ(first.kills_only_in(other).size(), 1U);
    EXPECT_EQ(first.kills_only_in(other)[0].id, kill.id);
    EXPECT_FALSE(is_stopgap(first.kills_only_in(other)[0]));

    first.add({.id = 8, .kind = CommandKind::revive, .scope = Scope::firm, .amount = Money{51}});
    EXPECT_TRUE(first.kills_only_in(other).empty());
    first = {};
    first.add(kill);
    EXPECT_TRUE(first.kills_only_in(other).empty());
}

TEST(History, NothingIsCopiedAcrossAGap) {
    History first;
    History other;
    first.add({head(0)}, {.count = 1});
    other.add(head(0));
    // The shard has forgotten only what was known here already.
    first.add({head(1)}, {.count = 2, .all_from = 1, .shared_from = 1});
    EXPECT_TRUE(first.lacking_in(other));
    first.add({head(7), head(8)}, {.count = 9, .all_from = 7, .shared_from = 7});
    EXPECT_FALSE(first.lacking_in(other));
    other.add(head(7));
    EXPECT_EQ(first.lacking_in(other).value_or(std::vector<Command>{}).size(), 1U);
}

TEST(History, WhatAJournalStillHasIsKeptThoughOlderCommandsAreLost) {
    History list;
    list.add({head(2), head(4)}, {.count = 5, .all_from = 4});
    EXPECT_FALSE(list.add_older({head(1), head(2), head(3)}));
    EXPECT_TRUE(list.ids.contains(head(1).id));
    EXPECT_EQ(list.unnumbered.size(), 2U);
    EXPECT_EQ(list.span.all_from, 4U);

    EXPECT_TRUE(list.add_older({head(0), head(1), head(2), head(3)}));
    EXPECT_EQ(list.heads.size(), 5U);
    EXPECT_TRUE(list.unnumbered.empty());
}

}  // namespace
}  // namespace headroom::operate
