// More disks are lost than three copies allow.
#include "journal/attestation.h"
#include "journal/holes.h"
#include "journal/keeper_view.h"
#include "journal/messages.h"
#include "journal/site.h"
#include "support/known_issue.h"

namespace headroom::journal {
namespace {

// Asks every keeper once.
class Operator {
public:
    Operator(Host& host, KeeperQuery query) : host_(host), query_(query) {}

    bool on_message(Instant /*now*/, NodeId from, Frame frame) {
        return host_.dispatch<KeeperView>(frame,
                                          [&](const KeeperView& view) { views[from] = view; });
    }
    void on_tick(Instant /*now*/) {
        if (std::exchange(has_asked_, true)) return;
        for (const std::uint32_t index : {0, 1, 2}) host_.send(keeper(index), query_);
    }

    std::map<NodeId, KeeperView> views;

private:
    Host& host_;
    KeeperQuery query_;
    bool has_asked_ = false;
};

enum class Harm : std::uint8_t { emptied, rolled_back, zeroed };

class LostDisks : public testing::Test {
protected:
    LostDisks() {
        world.run_for(1s);
        for (const NodeId node : world.nodes()) early[node] = site.disk(node).snapshot();
        world.run_for(2s);
    }

    void stop_all() {
        for (const NodeId node : world.nodes()) site.crash(node);
    }
    void start_all() {
        for (const NodeId node : nodes) world.start(node);
    }
    void harm(NodeId node, Harm how) {
        MemoryDisk::Snapshot files;
        if (how == Harm::rolled_back) files = early[node];
        if (how == Harm::zeroed) files = site.disk(node).snapshot();
        for (auto& [name, file] : files) {
            if (how == Harm::zeroed) std::ranges::fill(file.written, 0);
        }
        site.disk(node).rollback(files);
    }
    // Keeper 1 misses a second, and then nothing else is left of it.
    void lose_all_but_a_stale_keeper(Harm first, Harm second) {
        site.crash(keeper(1));
        world.run_for(1s);
        stop_all();
        harm(keeper(0), first);
        harm(keeper(2), second);
        for (const std::uint32_t index : {0, 1, 2}) site.disk(ledger(index)).wipe();
    }
    std::map<NodeId, KeeperView> ask(KeeperQuery query = {}) {
        const auto& asking =
            site.run_tool([&](Host& host) { return std::make_unique<Operator>(host, query); });
        world.run_for(50ms);
        auto views = asking.views;
        world.kill(site.last_tool());
        return views;
    }
    bool finds_a_leader() {
        return world.run_until([&] { return site.leader(0).has_value(); }, 5s);
    }
    // What is saved from now on may differ from what was.
    void accept_loss() {
        site.load.running = false;
        site.witness = {};
        ask({.accepts_loss = 1});
    }

    Site site{1, {.gateways = 0, .shards = 1}};
    sim::World& world = site.world;
    std::vector<NodeId> nodes = world.nodes();
    JournalId shard = journal_of_shard(0);
    std::map<NodeId, MemoryDisk::Snapshot> early;
};

class TwoLostDisks : public LostDisks,
                     public testing::WithParamInterface<std::tuple<Harm, Harm>> {};

TEST_P(TwoLostDisks, CountOnlyWithConsent) {
    lose_all_but_a_stale_keeper(std::get<0>(GetParam()), std::get<1>(GetParam()));
    start_all();
    ASSERT_FALSE(finds_a_leader());
    EXPECT_TRUE(site.logged("keeper:0 and keeper:2 have both lost entries of shard 0"));
    EXPECT_NE(ask()[keeper(2)].loss.find("headroom accept-loss"), std::string::npos);

    stop_all();
    start_all();
    ASSERT_FALSE(finds_a_leader()) << "a restart is no consent";

    accept_loss();
    EXPECT_TRUE(finds_a_leader());
    for (const auto& [node, view] : ask()) EXPECT_EQ(view.loss, "");
    stop_all();
    start_all();
    EXPECT_TRUE(finds_a_leader()) << "it is not asked for twice";
}

const auto harms = testing::Values(Harm::emptied, Harm::rolled_back, Harm::zeroed);
INSTANTIATE_TEST_SUITE_P(InAnyMix, TwoLostDisks, testing::Combine(harms, harms));

TEST_F(LostDisks, TheFirstToReturnDoesNotHideItsLossByCatchingUp) {
    lose_all_but_a_stale_keeper(Harm::emptied, Harm::emptied);
    world.start(keeper(0));
    world.start(keeper(1));
    world.run_for(2s);
    site.restart(keeper(0));
    start_all();
    EXPECT_FALSE(finds_a_leader());
}

TEST_F(LostDisks, AReaderOfWhatIsLostGivesNothingOfTheNewHistory) {
    const auto follow = [&]() -> Reader& {
        return site.run_tool([&](Host& host) { return make_reader(host, site.settings, shard); });
    };
    const auto read = [&](Reader& reader, Duration time) {
        std::size_t count = 0;
        for (const Duration end = world.now() + time; world.now() < end; world.run_for(10ms)) {
            while (reader.next()) ++count;
        }
        return count;
    };
    site.crash(keeper(1));
    Reader& early = follow();
    ASSERT_GT(read(early, 1s), 0);
    for (const NodeId node : nodes) {
        site.crash(node);
        if (node != keeper(1)) site.disk(node).wipe();
    }
    read(early, 100ms);
    start_all();
    world.run_for(1s);
    EXPECT_FALSE(early.has_forked());
    accept_loss();
    site.load.running = true;
    Reader& late = follow();
    EXPECT_EQ(read(early, 5s), 0);
    EXPECT_TRUE(early.has_forked());
    EXPECT_GT(read(late, 1s), 0);
    EXPECT_FALSE(late.has_forked());
}

TEST_F(LostDisks, ConsentThatIsGivenBeforehandIsVoid) {
    lose_all_but_a_stale_keeper(Harm::emptied, Harm::emptied);
    world.start(keeper(0));
    world.start(keeper(1));
    world.run_for(1s);
    ask({.accepts_loss = 1});
    start_all();
    EXPECT_FALSE(finds_a_leader());
}

TEST_F(LostDisks, OneFolderPutBackNeedsNoConsent) {
    site.crash(keeper(1));
    world.run_for(1s);
    stop_all();
    const auto whole = site.disk(keeper(2)).snapshot();
    for (const std::uint32_t index : {0, 2}) site.disk(keeper(index)).wipe();
    start_all();
    ASSERT_FALSE(finds_a_leader());
    site.crash(keeper(2));
    site.disk(keeper(2)).rollback(whole);
    world.start(keeper(2));
    EXPECT_TRUE(site.advances(shard, 5s));
    EXPECT_TRUE(site.reads_back(shard));
}

TEST_F(LostDisks, OneBesideAKeeperThatIsOnlyBehindIsNoLoss) {
    site.crash(keeper(1));
    world.run_for(1s);
    stop_all();
    site.disk(keeper(0)).wipe();
    start_all();
    EXPECT_TRUE(site.advances(shard, 5s));
    EXPECT_FALSE(site.logged("Refusing to count"));
}

// Keeper 1 stops at each moment of the first start, so its disk may have no entry at all.
class YoungKeepers : public testing::TestWithParam<int> {
protected:
    YoungKeepers() { site.world.run_for(GetParam() * GetParam() * 1ms); }

    void restart_all_without(std::initializer_list<NodeId> disks) {
        for (const NodeId node : nodes) site.crash(node);
        for (const NodeId node : disks) site.disk(node).wipe();
        for (const NodeId node : nodes) site.world.start(node);
    }

    Site site{static_cast<std::uint64_t>(GetParam()), {.gateways = 0, .shards = 1}};
    std::vector<NodeId> nodes = site.world.nodes();
    JournalId shard = journal_of_shard(0);
};

TEST_P(YoungKeepers, SaveNothingThatTwoCouldLoseUnnoticed) {
    site.crash(keeper(1));
    site.world.run_for(1s);
    const bool has_saved = site.witness.last_saved(shard) != 0;
    site.witness = {};
    restart_all_without({keeper(0), keeper(2), ledger(0), ledger(1), ledger(2)});
    const bool goes_on = site.world.run_until([&] { return site.leader(0).has_value(); }, 2s);
    EXPECT_FALSE(has_saved && goes_on);
    EXPECT_NE(goes_on, site.logged("keeper:0 and keeper:2 have both lost"));
}

TEST_P(YoungKeepers, NeedNobodyAfterAPowerCutThatTakesOneDisk) {
    restart_all_without({keeper(GetParam() % 3)});
    EXPECT_TRUE(site.advances(shard, 5s));
    EXPECT_FALSE(site.logged("Refusing to count"));
}

INSTANTIATE_TEST_SUITE_P(AtAnyMoment, YoungKeepers, testing::Range(1, 26));

class ThreeLostDisks : public LostDisks, public testing::WithParamInterface<Harm> {};

TEST_P(ThreeLostDisks, AreNoticedByALedgerThatHasNoCheckpoint) {
    stop_all();
    for (const std::uint32_t index : {0, 1, 2}) harm(keeper(index), GetParam());
    for (const std::uint32_t index : {0, 1}) site.disk(ledger(index)).wipe();
    auto files = site.disk(ledger(2)).snapshot();
    files.erase("shard-0.checkpoint");
    site.disk(ledger(2)).rollback(files);
    start_all();
    ASSERT_FALSE(finds_a_leader());
    EXPECT_TRUE(site.logged("which ledger:2 knows to be saved"));
    site.witness = {};

    ask({.accepts_loss = 1});
    EXPECT_NE(ask()[keeper(0)].loss.find("stop ledger:2"), std::string::npos);
    site.crash(ledger(2));
    site.disk(ledger(2)).wipe();
    world.start(ledger(2));
    EXPECT_FALSE(site.advances(shard, 2s));
    ask({.accepts_loss = 1});
    EXPECT_TRUE(site.advances(shard, 5s));
}

INSTANTIATE_TEST_SUITE_P(Alike, ThreeLostDisks, harms);

TEST_F(LostDisks, AllThreeAreNoticedWithNoWitness) {
    stop_all();
    for (const NodeId node : nodes) site.disk(node).wipe();
    site.witness = {};
    start_all();
    support::known_issue("loss_with_no_witness", finds_a_leader(), {.right = false, .wrong = true});
}

TEST(LostDisksOfAGateway, AreNoticedByItsWriter) {
    Site site{1, {.gateways = 1, .ledgers = 1, .shards = 0}};
    site.world.run_for(1s);
    for (const std::uint32_t index : {0, 1, 2}) site.crash(keeper(index));
    site.world.run_for(10ms);
    for (const std::uint32_t index : {0, 1, 2}) {
        site.disk(keeper(index)).wipe();
        site.world.start(keeper(index));
    }
    EXPECT_FALSE(site.advances(site.incarnations.front(), 2s));
    EXPECT_TRUE(site.logged("which gateway:0 knows to be saved"));
    site.run_tool([](Host& host) {
        return std::make_unique<Operator>(host, KeeperQuery{.accepts_loss = 1});
    });
    EXPECT_FALSE(site.advances(site.incarnations.front(), 2s)) << "that would leave a hole";
    EXPECT_TRUE(site.writing(0)->writer().sealed());
    site.restart(gateway(0));
    EXPECT_TRUE(site.advances(site.incarnations.back(), 2s));
}

// Keeper 2 runs on, and knows nothing of the journal that the second loss takes.
TEST(LostDisksOfAGateway, NeedANewConsentEachTime) {
    Site site{1, {.gateways = 1, .ledgers = 1, .shards = 0}};
    const auto empty = [&](std::initializer_list<std::uint32_t> keepers) {
        for (const std::uint32_t index : keepers) site.crash(keeper(index));
        site.world.run_for(10ms);
        for (const std::uint32_t index : keepers) {
            site.disk(keeper(index)).wipe();
            site.world.start(keeper(index));
        }
    };
    const auto ask = [&](KeeperQuery query) {
        site.world.run_for(1s);
        const auto& asking =
            site.run_tool([&](Host& host) { return std::make_unique<Operator>(host, query); });
        site.world.run_for(50ms);
        return asking.views.at(keeper(2)).loss;
    };
    site.world.run_for(1s);
    empty({0, 1, 2});
    ASSERT_EQ(ask({.accepts_loss = 1}), "");
    site.crash(gateway(0));
    const auto attest_unknown = [&](std::uint64_t random) {
        attest(site.world.host({Role::tool, 999}), site.settings.topology,
               journal_of(make_incarnation(0, 3, random << 20)), {first_epoch, 1});
        return ask({});
    };
    EXPECT_EQ(attest_unknown(1), "") << "its gateway was down at the consent";
    empty({0, 1});
    site.world.run_for(1s);
    EXPECT_NE(attest_unknown(2), "");
}

void lose_two_keepers_beside_a_writer(std::uint64_t seed) {
    Site site{seed, {.gateways = 1, .shards = 1}};
    const std::uint32_t left = seed % 3;
    site.world.run_for(500ms + seed % 50 * 7ms);
    site.crash(keeper(left));
    site.world.run_for(20ms + seed % 11 * 40ms);
    for (const std::uint32_t index : {0, 1, 2}) {
        for (const NodeId node : {keeper(index), ledger(index)}) {
            site.crash(node);
            if (node != keeper(left)) site.disk(node).wipe();
        }
    }
    site.witness = {};
    for (const NodeId node : site.world.nodes()) site.world.start(node);
    site.world.run_for(2s);
    site.run_tool([](Host& host) {
        return std::make_unique<Operator>(host, KeeperQuery{.accepts_loss = 1});
    });
    EXPECT_TRUE(site.world.run_until([&] { return site.leader(0).has_value(); }, 5s));
    const JournalId orders = site.incarnations.front();
    site.witness.entries().erase(orders);
    EXPECT_TRUE(site.reads_back(orders));
    EXPECT_GT(site.witness.last_saved(orders), 100);
}

TEST(LostDisksOfAGateway, LeaveNoHoleThoughItRunsOn) {
    for_each_seed(10, lose_two_keepers_beside_a_writer);
}

// The last keeper has entries beyond a hole that it had yet to fill.
class HoleInTheLastKeeper : public LostDisks {
protected:
    HoleInTheLastKeeper() {
        site.crash(keeper(1));
        world.run_for(1s);
        world.on_send = [](NodeId from, NodeId, Frame frame) {
            return from != keeper(1) || frame.type != Fetch::type;
        };
        world.start(keeper(1));
        world.run_for(1s);
        lose_all_but_a_stale_keeper(Harm::emptied, Harm::emptied);
        world.on_send = nullptr;
        start_all();
        world.run_for(1s);
        world.host({Role::tool, 999})
            .send(keeper(1), HolesQuery{.among = {{shard, 1, index_max}}, .gives_up = 1});
        accept_loss();
    }
};

TEST_F(HoleInTheLastKeeper, IsPassedOverAsALossOnceItIsGivenUp) {
    auto& reader =
        site.run_tool([&](Host& host) { return make_reader(host, site.settings, shard); });
    std::size_t beyond = 0;
    const auto is_at_end = [&] {
        while (reader.next()) beyond += reader.losses();
        return reader.at_end();
    };
    ASSERT_TRUE(world.run_until(is_at_end, 5s));
    EXPECT_EQ(reader.losses(), 1);
    EXPECT_GT(beyond, 0);
    world.run_for(2s);
    for (const auto& [node, view] : ask()) EXPECT_EQ(view.is_copying, 0);
}

TEST_F(HoleInTheLastKeeper, AShardWithNoCheckpointBeyondAHoleOpens) {
    support::known_issue("hole after accept-loss", finds_a_leader(),
                         {.right = true, .wrong = false});
}

TEST(Holes, OfAShardBarConsentUnlessACheckpointIsBeyondThem) {
    const std::array lost{Entries{journal_of(make_incarnation(0, 3, 0)), 5, 90},
                          Entries{journal_of_shard(1), 10, 20}};
    EXPECT_TRUE(check_bridged(lost, std::array<Index, 2>{0, 20}));
    EXPECT_FALSE(check_bridged(lost, std::array<Index, 2>{99, 19}));
}

TEST_F(LostDisks, FullOnesSaySo) {
    site.disk(keeper(1)).set_full(true);
    world.run_for(1s);
    auto views = ask();
    EXPECT_EQ(views[keeper(0)].can_save, 1);
    EXPECT_EQ(views[keeper(1)].can_save, 0);
}

}  // namespace
}  // namespace headroom::journal
