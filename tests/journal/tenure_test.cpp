// A session's journal, as it passes from one gateway to the next.
#include "journal/tenure.h"

#include <gmock/gmock.h>

#include "journal/holes.h"
#include "journal/keeper_view.h"
#include "journal/site.h"
#include "support/known_issue.h"

namespace headroom::journal {
namespace {

using State = Tenure::State;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr JournalId session = journal_of_session(0, 1ULL << 40);

class Tenures : public testing::Test {
protected:
    struct Holder {
        Tenure& tenure;
        NodeId node;
    };

    Holder take(std::uint32_t gateway, bool may_begin = false) {
        Tenure& tenure = site.run_tool([&](Host& host) {
            return std::make_unique<Tenure>(host, site.settings, session, gateway, may_begin);
        });
        EXPECT_TRUE(world.run_until([&] { return tenure.state() != State::taking; }, 10s));
        return {tenure, site.last_tool()};
    }
    bool saves(const Holder& holder, std::uint8_t entry) {
        const Index before = holder.tenure.saved();
        holder.tenure.append(world.clock(holder.node), Buffer{entry});
        return world.run_until([&] { return holder.tenure.saved() > before; }, 1s);
    }
    // What gateway 1's key allows, from one that does not wait for silence.
    void intrude() {
        constexpr Epoch epoch = 9ULL << 32 | 1U << 22;
        Host& host = world.host(intruder);
        for (const std::uint32_t index : {0, 1, 2}) {
            host.send(keeper(index), Canvass{1, session, epoch});
            host.send(
                keeper(index),
                Append{{.journal = session, .epoch = epoch, .first = 1, .terms = {{epoch, 1}}},
                       {Buffer{9}}});
            host.send(keeper(index), Drop{1, session, 2});
        }
        world.run_for(5ms);
    }

    // The third keeper is started too, if it is down.
    void lose_two_keepers() {
        for (const NodeId lost : {keeper(0), keeper(1)}) {
            site.crash(lost);
            site.disk(lost).wipe();
        }
        for (const std::uint32_t index : {0, 1, 2}) world.start(keeper(index));
        world.run_for(1s);
    }
    template <class Message>
    void tell_keepers(const Message& message) {
        for (const std::uint32_t index : {0, 1, 2})
            world.host({Role::tool, 999}).send(keeper(index), message);
        world.run_for(100ms);
    }

    NodeId intruder;
    Site site{1, {.gateways = 0, .ledgers = 0, .shards = 0}};
    sim::World& world = site.world;
};

TEST_F(Tenures, OnlyOneThatMayBeginsAJournal) {
    EXPECT_EQ(take(1).tenure.state(), State::absent);
    const Holder first = take(0, true);
    ASSERT_EQ(first.tenure.state(), State::held);
    EXPECT_THAT(first.tenure.take_earlier(), IsEmpty());
}

TEST_F(Tenures, ARestartTakesItAtOnceWithAllThatWasSavedThoughAKeeperIsLost) {
    const Holder first = take(0, true);
    world.cut(first.node, keeper(2));
    ASSERT_TRUE(saves(first, 1) && saves(first, 2));
    world.kill(first.node);
    site.crash(keeper(0));
    const Duration began = world.now();
    EXPECT_THAT(take(0).tenure.take_earlier(), ElementsAre(Buffer{1}, Buffer{2}));
    EXPECT_LT(world.now() - began, site.settings.lease_term / 2);
}

TEST_F(Tenures, TheLastKeeperStopsTooAndTheNextHolderLearnsOfAnAcceptedLoss) {
    const Holder first = take(0, true);
    ASSERT_TRUE(saves(first, 1));
    EXPECT_FALSE(first.tenure.follows_accepted_loss());
    world.run_for(1s);
    world.kill(first.node);
    for (const NodeId lost : {keeper(0), keeper(1)}) {
        site.crash(lost);
        site.disk(lost).wipe();
        world.start(lost);
    }
    world.run_for(1s);
    int consents = 0;
    world.on_log = [&](NodeId, Severity, std::string_view text) {
        consents += text.starts_with("An operator has accepted") ? 1 : 0;
    };
    for (const std::uint32_t index : {0, 1, 2})
        world.host({Role::tool, 999}).send(keeper(index), KeeperQuery{.accepts_loss = 1});
    const Holder second = take(0);
    world.on_log = {};
    EXPECT_EQ(consents, 3);
    EXPECT_TRUE(second.tenure.follows_accepted_loss());
    ASSERT_TRUE(saves(second, 2));
    world.kill(second.node);
    EXPECT_FALSE(take(0).tenure.follows_accepted_loss());
}

TEST_F(Tenures, ASessionThatBeganInWhatIsLostLearnsOfTheLossToo) {
    Tenure& other = site.run_tool([&](Host& host) {
        return std::make_unique<Tenure>(host, site.settings, journal_of_session(0, 1ULL << 41), 0,
                                        true);
    });
    world.run_for(1s);
    ASSERT_EQ(other.state(), State::held);
    world.kill(site.last_tool());
    site.crash(keeper(2));
    const Holder first = take(0, true);
    ASSERT_TRUE(saves(first, 1));
    world.kill(first.node);
    lose_two_keepers();
    tell_keepers(KeeperQuery{.accepts_loss = 1});
    for (const std::uint32_t index : {0, 1, 2}) site.restart(keeper(index));
    EXPECT_EQ(take(1).tenure.state(), State::absent);
    const Holder second = take(0, true);
    ASSERT_EQ(second.tenure.state(), State::held);
    EXPECT_TRUE(second.tenure.follows_accepted_loss());
    ASSERT_TRUE(saves(second, 2));
    world.kill(second.node);
    EXPECT_FALSE(take(0).tenure.follows_accepted_loss());
}

TEST_F(Tenures, ASessionGoesOnFromBeyondAHoleThatIsGivenUp) {
    const Holder first = take(0, true);
    ASSERT_TRUE(saves(first, 1));
    site.crash(keeper(2));
    ASSERT_TRUE(saves(first, 2));
    world.on_send = [](NodeId from, NodeId, Frame frame) {
        return from != keeper(2) || frame.type != Fetch::type;
    };
    world.start(keeper(2));
    world.run_for(1s);
    ASSERT_TRUE(saves(first, 3));
    world.run_for(1s);
    world.kill(first.node);
    lose_two_keepers();
    world.on_send = nullptr;
    tell_keepers(HolesQuery{.among = {{session, 1, index_max}}, .gives_up = 1});
    tell_keepers(KeeperQuery{.accepts_loss = 1});
    const Holder second = take(0);
    EXPECT_THAT(second.tenure.take_earlier(), ElementsAre(Buffer{3}));
    EXPECT_TRUE(second.tenure.follows_accepted_loss());
}

TEST_F(Tenures, AStandbyMixesNothingThatIsLostWithTheNextHoldersEntries) {
    const Holder first = take(0, true);
    ASSERT_TRUE(saves(first, 1));
    Tenure& standby = site.run_tool([&](Host& host) {
        auto tenure = std::make_unique<Tenure>(host, site.settings, session, 1, false);
        tenure->stand_by(1s);
        tenure->allow_bid(false);
        return tenure;
    });
    world.run_for(1s);
    site.crash(keeper(2));
    ASSERT_TRUE(saves(first, 2) && saves(first, 3));
    world.run_for(1s);
    ASSERT_THAT(standby.take_earlier(), ElementsAre(Buffer{1}, Buffer{2}, Buffer{3}));
    world.kill(first.node);
    lose_two_keepers();
    tell_keepers(KeeperQuery{.accepts_loss = 1});
    const Holder second = take(0);
    ASSERT_TRUE(saves(second, 4) && saves(second, 5));
    world.run_for(1s);
    EXPECT_TRUE(standby.take_loss());
    EXPECT_THAT(standby.take_earlier(), ElementsAre(Buffer{1}, Buffer{4}, Buffer{5}));
}

TEST_F(Tenures, AnotherGatewayLeavesAHolderThatIsWellAlone) {
    const Holder first = take(0, true);
    EXPECT_EQ(take(1).tenure.state(), State::occupied);
    EXPECT_TRUE(saves(first, 1));
}

TEST_F(Tenures, TheKeepersLetNoOtherGatewayFenceWriteOrDropWhileTheHolderIsWell) {
    const Holder first = take(0, true);
    ASSERT_TRUE(saves(first, 1));
    intruder = take(1).node;
    intrude();
    site.restart(keeper(1));
    for (int count = 0; count < 600; ++count) intrude();
    EXPECT_TRUE(saves(first, 2));
    world.kill(first.node);
    EXPECT_THAT(take(2).tenure.take_earlier(), ElementsAre(Buffer{1}, Buffer{2}));
}

TEST_F(Tenures, AGatewayThatNoClientHasComeToForgesNoSilentSession) {
    const Holder first = take(0, true);
    ASSERT_TRUE(saves(first, 1));
    world.kill(first.node);
    support::known_issue("silent_session_is_anyones", saves(take(1), 9),
                         {.right = false, .wrong = true});
}

TEST_F(Tenures, AKeeperThatStillHeardTheOldHolderComesToServeTheNewOne) {
    const Holder first = take(0, true);
    ASSERT_TRUE(saves(first, 1));
    for (const std::uint32_t index : {0, 1}) world.cut(first.node, keeper(index));
    const Duration began = world.now();
    const Holder second = take(1);
    ASSERT_EQ(second.tenure.state(), State::held);
    EXPECT_LT(world.now() - began, 2s);
    ASSERT_TRUE(saves(second, 2));
    site.crash(keeper(0));
    EXPECT_TRUE(saves(second, 3));
}

TEST_F(Tenures, AnotherGatewayFencesASilentHolderAndKeepsItFromItsHome) {
    const Holder first = take(0, true);
    ASSERT_TRUE(saves(first, 1));
    world.pause(first.node);
    const Holder second = take(1);
    ASSERT_EQ(second.tenure.state(), State::held);
    EXPECT_THAT(second.tenure.take_earlier(), ElementsAre(Buffer{1}));
    world.resume(first.node);
    EXPECT_FALSE(saves(first, 2));
    EXPECT_EQ(first.tenure.state(), State::lost);
    EXPECT_EQ(take(0, true).tenure.state(), State::occupied);
    ASSERT_TRUE(saves(second, 3));
    world.kill(second.node);
    EXPECT_THAT(take(0).tenure.take_earlier(), ElementsAre(Buffer{1}, Buffer{3}));
}

TEST_F(Tenures, AHolderOutlastsTheKeepersAbsence) {
    const Holder holder = take(0, true);
    for (const std::uint32_t index : {0, 1, 2}) site.crash(keeper(index));
    EXPECT_FALSE(saves(holder, 1));
    world.run_for(1min);
    for (const std::uint32_t index : {0, 1, 2}) world.start(keeper(index));
    EXPECT_TRUE(world.run_until([&] { return holder.tenure.saved() == 1; }, 5s));
    EXPECT_EQ(holder.tenure.state(), State::held);
}

TEST_F(Tenures, WhatAHolderDropsIsGoneAndNoListOfRecordsHasTheJournal) {
    const Holder first = take(0, true);
    ASSERT_TRUE(saves(first, 1));
    world.kill(first.node);
    const Holder second = take(0);
    ASSERT_TRUE(saves(second, 2) && saves(second, 3) && saves(second, 4));
    second.tenure.drop_before(2);
    world.run_for(1s);
    world.kill(second.node);
    for (const std::uint32_t index : {0, 1, 2}) site.restart(keeper(index));
    EXPECT_THAT(take(0).tenure.take_earlier(), ElementsAre(Buffer{3}, Buffer{4}));
    EXPECT_THAT(site.list(), IsEmpty());
}

}  // namespace
}  // namespace headroom::journal
