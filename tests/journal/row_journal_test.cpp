// An adapter's rows, as they pass between it and its standby.
#include "broker/row_journal.h"

#include <gtest/gtest.h>

#include <random>

#include "journal/site.h"
#include "support/known_issue.h"

namespace headroom::journal {
namespace {

using broker::RowJournal;
using RowState = RowJournal::State;

class RowJournals : public testing::Test {
protected:
    struct Process {
        RowJournal* journal = nullptr;
        NodeId node;
    };
    using Contents = std::map<std::uint64_t, Buffer>;

    Process start(bool is_standby) {
        RowJournal& journal = site.run_tool([&](Host& host) {
            return std::make_unique<RowJournal>(
                host, site.settings, RowJournal::Seat{.is_standby = is_standby, .has_rival = true});
        });
        return {&journal, site.last_tool()};
    }
    bool becomes(const Process& process, RowState state, Duration within = 1s) {
        return world.run_until([&] { return process.journal->state() == state; }, within);
    }
    // Puts a row that doesn't compress, and erases the next.
    bool saves(const Process& process, std::uint64_t key, std::size_t size) {
        Buffer row(size);
        std::ranges::generate(row, std::ref(dice));
        broker::Changes changes;
        changes.put(1, key, row);
        changes.erase(1, key + 1);
        const std::uint64_t before = process.journal->saved();
        process.journal->append(world.clock(process.node), changes.bytes());
        if (!world.run_until([&] { return process.journal->saved() > before; }, 1s)) return false;
        truth[key] = wire::encode(row);
        truth.erase(key + 1);
        return true;
    }
    bool has_truth(const Process& process) {
        Contents found;
        for (const auto& [key, row] : process.journal->rows().table(1)) found[key] = row.bytes;
        return found == truth;
    }
    Index dropped() {
        const Ballot& ballot = site.run_tool([&](Host& host) {
            return std::make_unique<Ballot>(host, site.settings.topology, journal_of_adapter(0),
                                            20ms);
        });
        world.run_for(50ms);
        return ballot.votes()[0].state.dropped;
    }

    Site site{1, {.gateways = 0, .ledgers = 0, .shards = 0}, {1 << 20, 4 << 20}};
    sim::World& world = site.world;
    std::minstd_rand dice{1};
    Contents truth;
};

TEST_F(RowJournals, AStandbyTakesNeitherAnEmptyJournalNorOneWhoseHolderIsWell) {
    const Process standby = start(true);
    EXPECT_FALSE(becomes(standby, RowState::held, 3s));
    const Process first = start(false);
    ASSERT_TRUE(becomes(first, RowState::held) && saves(first, 1, 10));
    EXPECT_FALSE(becomes(standby, RowState::held, 3s));
}

TEST_F(RowJournals, AStandbyFencesAPausedHolderAndHasAllThatWasSaved) {
    const Process first = start(false), standby = start(true);
    ASSERT_TRUE(becomes(first, RowState::held, 5s));
    ASSERT_TRUE(saves(first, 2, 10) && saves(first, 5, 600'000) && saves(first, 1, 10));
    world.pause(first.node);
    ASSERT_TRUE(becomes(standby, RowState::held));
    EXPECT_TRUE(has_truth(standby));
    world.resume(first.node);
    EXPECT_FALSE(saves(first, 9, 10));
    EXPECT_EQ(first.journal->state(), RowState::lost);
}

// A gateway would take it for a removed client's, and drop it.
TEST_F(RowJournals, ItIsNotListedAsASession) {
    const Process first = start(false);
    ASSERT_TRUE(becomes(first, RowState::held, 5s) && saves(first, 1, 10));
    auto& lister = site.run_tool([&](Host& host) { return make_lister(host, site.settings); });
    ASSERT_TRUE(world.run_until([&] { return lister.done(); }, 1s));
    EXPECT_EQ(lister.sessions().size() + lister.journals().size(), 0);
}

TEST_F(RowJournals, AHolderThatIsCutOffFromTheKeepersGivesUp) {
    const Process first = start(false);
    ASSERT_TRUE(becomes(first, RowState::held, 5s));
    world.cut(first.node, keeper(0));
    EXPECT_FALSE(becomes(first, RowState::lost, 3s));
    world.cut(first.node, keeper(1));
    EXPECT_TRUE(becomes(first, RowState::lost));
}

TEST_F(RowJournals, ItStaysForAsLongAsItsStandbySaysThatItHasNoBooksEither) {
    const Process first = start(false);
    Process standby{.node = {Role::standby, 0}};
    world.add(standby.node, [&](Host& host) {
        auto made = std::make_unique<RowJournal>(
            host, site.settings, RowJournal::Seat{.is_standby = true, .has_rival = true});
        standby.journal = made.get();
        return std::make_unique<ToolNode<RowJournal>>(std::move(made));
    });
    ASSERT_TRUE(becomes(first, RowState::held, 5s) && saves(first, 1, 10));
    for (const std::uint32_t index : {0, 1}) world.pause(keeper(index));
    EXPECT_FALSE(becomes(first, RowState::lost, 3s));
    for (const std::uint32_t index : {0, 1}) {
        world.cut(first.node, keeper(index));
        world.resume(keeper(index));
    }
    world.cut(first.node, keeper(2));
    ASSERT_TRUE(becomes(standby, RowState::held, 3s));
    EXPECT_TRUE(becomes(first, RowState::lost, 200ms));
}

TEST_F(RowJournals, KnownIssueTheHolderStaysWhileTwoKeepersAndItsStandbyAreDown) {
    const Process first = start(false);
    ASSERT_TRUE(becomes(first, RowState::held, 5s) && saves(first, 1, 10));
    for (const std::uint32_t index : {0, 1}) world.pause(keeper(index));
    support::known_issue("no-cancel-without-standby", becomes(first, RowState::lost, 3s),
                         {.right = false, .wrong = true});
}

TEST_F(RowJournals, OldEntriesAreDroppedAndAStandbyThatMissedThemKeepsNoErasedRow) {
    const Process first = start(false), standby = start(true);
    ASSERT_TRUE(becomes(first, RowState::held, 5s));
    for (std::uint64_t key = 0; key < 100; key += 2) ASSERT_TRUE(saves(first, key, 5000));
    ASSERT_TRUE(world.run_until([&] { return has_truth(standby); }, 1s));
    world.pause(standby.node);
    for (int second = 0; second < 65; ++second) {
        ASSERT_TRUE(saves(first, dice() % 50, 5000));
        world.run_for(1s);
    }
    EXPECT_GT(dropped(), 100);
    world.kill(first.node);
    world.resume(standby.node);
    ASSERT_TRUE(becomes(standby, RowState::held, 2s));
    EXPECT_TRUE(has_truth(standby));
    world.kill(standby.node);
    const Process again = start(false);
    ASSERT_TRUE(becomes(again, RowState::held));
    EXPECT_TRUE(has_truth(again));
}

}  // namespace
}  // namespace headroom::journal
