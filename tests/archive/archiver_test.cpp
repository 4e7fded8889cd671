// Archiving and trimming in a simulated cluster. Each test ends with an audit, which reads every
// approval back, and so from the archive.
#include "archive/pack.h"
#include "journal/keeper_view.h"
#include "journal/messages.h"
#include "journal/record.h"
#include "journal/users.h"
#include "lookup/inquests.h"
#include "records/shard_records.h"
#include "simulation/scenario.h"
#include "simulation/steward.h"
#include "simulation/stream_watch.h"
#include "support/known_issue.h"
#include "venue/script.h"

namespace headroom::sim {
namespace {

using journal::JournalId;

constexpr NodeId archiver{Role::archiver, 0};
constexpr NodeId second_archiver{Role::archiver, 1};
constexpr NodeId keeper{Role::keeper, 0};

class Inquirer final : public Node {
public:
    Inquirer(Host& host, const Settings& settings, lookup::Question question, Outcome& outcome)
        : inquests_(host, settings), question_(std::move(question)), outcome_(outcome) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        inquests_.on_message(now, from, frame);
    }
    Instant on_tick(Instant now) override {
        outcome_ = inquests_.ask(now, question_).outcome;
        return inquests_.on_tick(now) ? now : now + 10ms;
    }

private:
    lookup::Inquests inquests_;
    lookup::Question question_;
    Outcome& outcome_;
};

class Archiving : public Scenario {
protected:
    Archiving() {
        blueprint.settings.archivers = 1;
        blueprint.settings.trim_after = {};
        blueprint.keeper_sizes = {32 << 10};
        blueprint.replica_sizes = {2 << 10};
    }

    void trade(Duration time) {
        for (const Duration end = world().now() + time; world().now() < end;) {
            for (const AccountId account : {roomy, roomy_too}) {
                cluster().gateway(0).send(filling(order(account, 1)));
            }
            world().run_for(10ms);
        }
    }

    std::uint64_t bytes_on(NodeId node) {
        std::uint64_t bytes = 0;
        for (const auto& [name, file] : cluster().disk(node).snapshot()) bytes += file.size;
        return bytes;
    }

    journal::JournalInfo info(JournalId journal) {
        const NodeId tool{Role::tool, ++tools_};
        journal::Lister* lister = nullptr;
        world().add(tool, [&](Host& host) {
            auto made = journal::make_lister(host, blueprint.settings);
            lister = made.get();
            return std::make_unique<journal::ToolNode<journal::Lister>>(std::move(made));
        });
        EXPECT_TRUE(world().run_until([&] { return lister->done(); }, 5s));
        const auto all = lister->journals();
        world().kill(tool);
        const auto found = std::ranges::find(all, journal, &journal::JournalInfo::journal);
        return found == all.end() ? journal::JournalInfo{} : *found;
    }
    journal::Index dropped_of_gateway() {
        return info(journal::journal_of(cluster().gateway(0).incarnation())).dropped;
    }

    // Also counts the bytes that it is sent.
    Outcome look_up(const OrderId& id) {
        const NodeId tool{Role::tool, ++tools_};
        Outcome outcome;
        bytes_read = 0;
        world().on_send = [&](NodeId, NodeId to, Frame frame) {
            if (to == tool) bytes_read += frame.body.size();
            return true;
        };
        world().add(tool, [&](Host& host) {
            return std::make_unique<Inquirer>(host, cluster().settings(),
                                              lookup::Question{id, roomy}, outcome);
        });
        std::ignore = world().run_until([&] { return outcome.reclaimed; }, 3s);
        world().kill(tool);
        world().on_send = {};
        return outcome;
    }

    // Gives the alerts, and then puts the folders back.
    std::string lose_all_disks_but(NodeId spared) {
        std::string alerts;
        std::map<NodeId, journal::MemoryDisk::Snapshot> folders;
        const auto on_log = world().on_log;
        world().on_log = [&](NodeId, Severity severity, std::string_view text) {
            if (severity == Severity::alert) alerts += text;
        };
        std::vector<NodeId> nodes = world().nodes();
        std::erase_if(nodes, [](NodeId node) {
            return node.role != Role::keeper && node.role != Role::ledger &&
                   node.role != Role::archiver && node.role != Role::gateway;
        });
        for (const NodeId node : nodes) {
            if (node.role != Role::gateway) folders[node] = cluster().disk(node).snapshot();
            if (node.role == Role::archiver) {
                restart(node, node == spared ? packs() : journal::MemoryDisk::Snapshot{});
            } else {
                cluster().apply(node == spared ? Fault::kill : Fault::wipe, node);
            }
        }
        for (const NodeId node : nodes) {
            if (node.role != Role::archiver) cluster().apply(Fault::start, node);
        }
        world().run_for(5s);
        EXPECT_FALSE(cluster().gateway(0).ready());
        world().on_log = on_log;
        for (const auto& [node, files] : folders) restart(node, files);
        return alerts;
    }

    void replace_gateway() {
        cluster().apply(Fault::kill, gateway_node(0));
        cluster().apply(Fault::start, gateway_node(0));
        world().run_for(4s);
    }

    void restart(NodeId node, journal::MemoryDisk::Snapshot files) {
        world().kill(node);
        cluster().disk(node).rollback(std::move(files));
        world().start(node);
    }

    // How many entries a reader gets, if it loses none.
    std::optional<std::size_t> read_whole(JournalId journal) {
        const NodeId tool{Role::tool, ++tools_};
        journal::Reader* reader = nullptr;
        world().add(tool, [&](Host& host) {
            auto made = journal::make_reader(host, blueprint.settings, journal);
            reader = made.get();
            return std::make_unique<journal::ToolNode<journal::Reader>>(std::move(made));
        });
        std::size_t entries = 0;
        const auto at_end = [&] {
            while (reader->next()) ++entries;
            return reader->at_end();
        };
        const bool is_whole = world().run_until(at_end, 10s) && reader->losses() == 0;
        world().kill(tool);
        return is_whole ? std::optional(entries) : std::nullopt;
    }
    JournalId gateways_journal() { return journal::journal_of(cluster().gateway(0).incarnation()); }

    journal::MemoryDisk::Snapshot packs() { return cluster().disk(archiver).snapshot(); }
    journal::MemoryDisk::Snapshot packs_without(const journal::MemoryDisk::Snapshot& away) {
        auto rest = packs();
        std::erase_if(rest, [&](const auto& file) { return away.contains(file.first); });
        return rest;
    }
    void put_back(journal::MemoryDisk::Snapshot away) {
        away.merge(packs());
        restart(archiver, away);
    }

    bool is_whole(NodeId node, std::uint8_t hurry = 0) {
        const NodeId tool{Role::tool, 999};
        archive::ArchiveView view;
        world().on_send = [&](NodeId, NodeId to, Frame frame) {
            if (to == tool) view = wire::decode<archive::ArchiveView>(frame.body).value_or(view);
            return true;
        };
        world().host(tool).send(node, archive::ArchiveQuery{hurry, hurry == 0});
        world().run_for(5ms);
        world().on_send = {};
        return view.is_whole != 0;
    }
    bool becomes_whole(NodeId node) {
        for (int asked = 0; asked < 2000; ++asked) {
            if (is_whole(node)) return true;
        }
        return false;
    }

    std::uint64_t bytes_read = 0;

private:
    std::uint32_t tools_ = 100;
};

// A keeper has each shard's entries since the older of its standbys' saved checkpoints, and whole
// segments around them. Those are saved about once in a life, so its size at any moment mostly
// shows their phase. See journal/bugs/keepers-bound-was-a-phase.md.
TEST_F(Archiving, KeepersStayBoundedThroughManyLivesOfAGateway) {
    const auto older_checkpoint = [&] {
        std::vector<journal::Index> saved;
        for (std::uint32_t index = 0; index < 3; ++index) {
            const auto files = cluster().disk({Role::ledger, index}).snapshot();
            const auto file = files.find("shard-0.checkpoint");
            if (file == files.end()) continue;
            saved.push_back(journal::parse_record(file->second.written, 0).value().header.index);
        }
        saved.resize(3);
        std::ranges::sort(saved);
        return saved[1];
    };
    const auto last_segment = [&](const std::string& log) {
        const auto files = cluster().disk(keeper).snapshot();
        return std::stoi(std::prev(files.lower_bound(log + "."))->first.substr(log.size() + 1));
    };
    start();
    std::map<std::string, int> lives_seen;
    std::array<int, 2> segments{};  // That have been begun, after six lives and after twelve.
    for (std::size_t life = 0; life < 12; ++life) {
        trade(3s);
        replace_gateway();
        const journal::Index needless = older_checkpoint();
        world().run_for(1s);
        ASSERT_GE(info(journal::journal_of_shard(0)).dropped, needless) << life;
        for (const auto& [name, file] : cluster().disk(keeper).snapshot()) {
            ASSERT_LE(++lives_seen[name], 2) << name;
            ASSERT_LE(file.size, 2 * blueprint.keeper_sizes.segment_bytes) << name;
        }
        segments[life / 6] = last_segment("bulk") + last_segment("ledger");
    }
    EXPECT_LE(segments[1] - segments[0], segments[0] * 11 / 10);
}

TEST_F(Archiving, NothingIsDroppedThatIsNotOnTheArchiversDisk) {
    start();
    cluster().disk(archiver).set_full(true);
    const journal::Index archived = info(journal::journal_of_shard(0)).last;
    trade(4s);
    EXPECT_LE(info(journal::journal_of_shard(0)).dropped, archived);
    EXPECT_LT(dropped_of_gateway(), 10);
    cluster().disk(archiver).set_full(false);
    trade(2s);
    EXPECT_GT(dropped_of_gateway(), 400);
}

TEST_F(Archiving, EntriesStayOnTheKeepersForTheSetTime) {
    blueprint.settings.trim_after = 6s;
    start();
    trade(3s);
    EXPECT_EQ(dropped_of_gateway(), 0);
    world().run_for(8s);
    EXPECT_GT(dropped_of_gateway(), 200);
}

TEST_F(Archiving, AShardIsNotTrimmedBeyondItsCheckpoints) {
    blueprint.replica_sizes = {1 << 30};
    start();
    trade(3s);
    EXPECT_GT(dropped_of_gateway(), 0);
    EXPECT_EQ(info(journal::journal_of_shard(0)).dropped, 0);
    // A quiet shard gets one in time too.
    world().run_for(blueprint.replica_sizes.checkpoint_age_max);
    EXPECT_GT(info(journal::journal_of_shard(0)).dropped, 0);
}

TEST_F(Archiving, LedgersThatLoseEveryCheckpointReplayTheArchive) {
    start();
    trade(4s);
    world().run_for(1s);
    const Quantity held = position(roomy);
    ASSERT_GT(held, 300);
    ASSERT_GT(info(journal::journal_of_shard(0)).dropped, 0);
    for (std::uint32_t index = 0; index < 3; ++index)
        cluster().apply(Fault::wipe, {Role::ledger, index});
    for (std::uint32_t index = 0; index < 3; ++index)
        cluster().apply(Fault::start, {Role::ledger, index});
    world().run_for(5s);
    EXPECT_EQ(position(roomy), held);
}

TEST_F(Archiving, ALoneLedgersJournalIsTrimmedAndItsBooksComeBackWithoutTheArchive) {
    blueprint.settings.topology.ledgers = 1;
    blueprint.replica_sizes.checkpoint_age_max = 2s;
    start();
    trade(6s);
    world().run_for(1s);
    const Quantity held = position(roomy);
    const auto ledger = info(journal::journal_of_shard(0));
    EXPECT_GT(ledger.dropped, ledger.last / 2);
    world().pause(archiver);
    for (const Fault fault : {Fault::kill, Fault::start}) cluster().apply(fault, {Role::ledger, 0});
    world().run_for(3s);
    EXPECT_EQ(position(roomy), held);
    world().resume(archiver);
}

TEST_F(Archiving, AShardThatHasMovedGetsItsCheckpointFromAFormerReplica) {
    blueprint.settings.topology.ledgers = 4;
    blueprint.settings.topology.shards = 1;
    start();
    trade(4s);
    world().run_for(1s);
    const Quantity held = position(roomy);
    const auto checkpoint = cluster().disk({Role::ledger, 1}).snapshot();
    const auto oldest = packs();
    restart(archiver, {});
    for (const Fault fault : {Fault::wipe, Fault::start}) {
        for (std::uint32_t index = 0; index < 3; ++index)
            cluster().apply(fault, {Role::ledger, index});
    }
    restart({Role::ledger, 3}, checkpoint);
    world().run_for(6s);
    EXPECT_EQ(position(roomy), held);
    put_back(oldest);
}

TEST_F(Archiving, TradingAndRecoveryNeedNoArchiver) {
    start();
    trade(4s);
    world().kill(archiver);
    const Duration since = world().now();
    for (std::uint32_t index = 0; index < 3; ++index)
        cluster().apply(Fault::kill, {Role::ledger, index});
    cluster().apply(Fault::wipe, keeper);
    cluster().apply(Fault::start, keeper);
    for (std::uint32_t index = 0; index < 3; ++index)
        cluster().apply(Fault::start, {Role::ledger, index});
    replace_gateway();
    EXPECT_TRUE(insist(0, order(roomy, 1), 3s));
    EXPECT_FALSE(traced(TraceKind::reclaimed, since).empty());
    world().start(archiver);
}

TEST_F(Archiving, ALookUpReadsLittleHoweverLongTheHistory) {
    blueprint.archiver_sizes.chapter_blocks = 40;
    start();
    trade(1s);
    const OrderId old = ask(0, filling(order(roomy, 7))).order.id;
    trade(40s);
    replace_gateway();
    const std::uint64_t history = info(journal::journal_of_shard(0)).bytes;

    const Outcome outcome = look_up(old);
    EXPECT_EQ(outcome.fate, Fate::approved);
    EXPECT_EQ(outcome.filled, 7);
    EXPECT_LT(bytes_read, history / 10);
    EXPECT_EQ(look_up({old.connection, 1'000'000}).fate, Fate::absent);
    EXPECT_LT(bytes_read, history / 10);
}

TEST_F(Archiving, AnOrderWhosePackIsMissingOrDamagedIsNotCalledAbsent) {
    start();
    const OrderId id = ask(0, order(roomy, 7)).order.id;
    trade(3s);
    const auto early = cluster().disk(archiver).snapshot();
    replace_gateway();
    world().pause(archiver);
    const auto whole = cluster().disk(archiver).snapshot();
    for (const bool missing : {true, false}) {
        auto files = whole;
        for (const auto& [name, file] : early) {
            Buffer& bytes = files.at(name).written;
            std::fill_n(bytes.begin(), bytes.size() / 2, 1);
            if (missing) files.erase(name);
        }
        restart(archiver, files);
        EXPECT_NE(look_up(id).fate, Fate::absent);
    }
    restart(archiver, whole);
    EXPECT_EQ(look_up(id).fate, Fate::approved);
}

TEST_F(Archiving, DamageToAnyPackIsFoundThoughNobodyReadsIt) {
    start();
    trade(3s);
    world().pause(archiver);
    auto files = packs();
    ASSERT_GE(files.size(), 2U);
    const std::string sound = files.rbegin()->first;
    for (auto& [name, file] : files) {
        if (name != sound) file.written.at(8) ^= 1;
    }
    std::string alerts;
    const auto on_log = std::exchange(world().on_log, [&](NodeId, Severity, std::string_view text) {
        if (text.ends_with("is damaged")) alerts += text;
    });
    restart(archiver, files);
    world().run_for(8s);
    world().on_log = on_log;
    world().pause(archiver);
    auto mended = packs();
    for (const auto& [name, file] : files) {
        EXPECT_EQ(alerts.find(name) == std::string::npos, name == sound) << name;
        if (name != sound) mended.at(name).written.at(8) ^= 1;
    }
    restart(archiver, mended);
}

TEST_F(Archiving, PacksThatWereAllMovedAwayLoseNothingWhenTheyArePutBack) {
    start();
    journal::MemoryDisk::Snapshot away;
    for (int round = 0; round < 3; ++round) {
        trade(3s);
        world().kill(archiver);
        for (const auto& file : cluster().disk(archiver).snapshot()) {
            if (file.first.ends_with(".checkpoint")) continue;
            EXPECT_TRUE(away.insert(file).second) << file.first << " was used before";
        }
        cluster().disk(archiver).rollback(round < 2 ? journal::MemoryDisk::Snapshot{} : away);
        world().start(archiver);
    }
    world().run_for(1s);
    const Quantity held = position(roomy);
    for (const Fault fault : {Fault::wipe, Fault::start}) {
        for (std::uint32_t index = 0; index < 3; ++index)
            cluster().apply(fault, {Role::ledger, index});
    }
    world().run_for(5s);
    EXPECT_EQ(position(roomy), held);
}

TEST_F(Archiving, EmptyKeepersDoNotBeginAfreshBesideAnArchive) {
    start();
    trade(3s);
    EXPECT_NE(lose_all_disks_but(archiver).find("which archiver:0 knows"), std::string::npos);
}

TEST_F(Archiving, EmptyKeepersDoNotBeginAfreshBesideAGatewayThatHadNoOrders) {
    start();
    world().run_for(1s);
    EXPECT_NE(lose_all_disks_but(gateway_node(0)).find("which gateway:0 knows"), std::string::npos);
}

TEST_F(Archiving, AKeeperThatHasBeenAwayDoesNotHideThePacksAfterAGap) {
    start();
    trade(1s);
    cluster().apply(Fault::kill, keeper);
    trade(3s);
    const auto oldest = packs();
    trade(6s);
    world().kill(archiver);
    const auto stayed = packs_without(oldest);
    for (const NodeId other : {NodeId{Role::keeper, 1}, NodeId{Role::keeper, 2}}) {
        world().cut(other, archiver);
        world().cut(other, keeper);
    }
    cluster().apply(Fault::start, keeper);
    restart(archiver, stayed);
    world().run_for(500ms);
    world().heal_all();
    trade(3s);
    put_back(oldest);
    EXPECT_GT(read_whole(gateways_journal()), 1000);
}

TEST_F(Archiving, AGapInThePacksIsFilledFromTheKeepersAndWhatFollowsItStays) {
    blueprint.settings.trim_after = 20s;
    start();
    trade(3s);
    auto stayed = packs();
    trade(3s);
    const auto early = packs();
    trade(3s);
    stayed.merge(packs_without(early));
    restart(archiver, stayed);
    world().run_for(25s);
    EXPECT_GT(dropped_of_gateway(), 800);
    restart(archiver, packs());
    EXPECT_GT(read_whole(gateways_journal()), 800);
}

TEST_F(Archiving, NoFailureOfTheArchiversDiskLosesAnEntry) {
    start();
    trade(3s);
    using enum journal::DiskAction;
    for (const journal::DiskAction action : {list, read, replace}) {
        for (int spared = 0; spared < 6; ++spared) {
            const Duration until = world().now() + 1500ms;
            cluster().disk(archiver).fail_when([=, this, seen = 0](const auto& job) mutable {
                return job.action == action && seen++ >= spared && world().now() < until;
            });
            restart(archiver, packs());
            trade(200ms);
            ASSERT_TRUE(read_whole(gateways_journal())) << raw(action) << " " << spared;
        }
    }
}

TEST_F(Archiving, AFailedReadIsNotReportedAsALoss) {
    start();
    trade(3s);
    const Duration until = world().now() + 1s;
    cluster().disk(archiver).fail_when([=, this](const auto&) { return world().now() < until; });
    EXPECT_GT(read_whole(gateways_journal()), 200);
}

TEST_F(Archiving, ThePacksOfAnotherClusterAreNotServed) {
    start();
    cluster().disk(archiver).set_cluster(1);
    trade(3s);
    cluster().disk(archiver).set_cluster(2);
    restart(archiver, packs());
    EXPECT_FALSE(read_whole(gateways_journal()));
    cluster().disk(archiver).set_cluster(1);
    restart(archiver, packs());
}

TEST_F(Archiving, PacksThatNameNoClusterAreServedOnlyIfTheKeepersKnowTheirEpochs) {
    start();
    trade(8s);
    const JournalId shard = journal::journal_of_shard(0);
    ASSERT_GT(info(shard).dropped, 0);
    const auto entries = read_whole(shard);
    ASSERT_TRUE(entries);
    // Another cluster's shard, whose packs sort after ours.
    auto files = packs();
    archive::PackWriter strangers(0);
    archive::Draft draft;
    ASSERT_TRUE(draft.add(shard, {1ULL << 32 | 12345, 1}, Buffer{records::shard_format}));
    strangers.add(shard, draft);
    const Buffer pack = strangers.finish(0);
    files[archive::pack_file(1ULL << 60)] = {pack, pack.size()};
    cluster().disk(archiver).set_cluster(1);
    restart(archiver, files);
    EXPECT_GE(read_whole(shard), entries);
}

TEST_F(Archiving, ADamagedIndexHidesNothingAndIsMadeAgainOnceDeleted) {
    blueprint.archiver_sizes.chapter_blocks = 4;
    start();
    trade(3s);
    const auto entries = read_whole(gateways_journal());
    ASSERT_GT(entries, 200);
    const auto is_index = [](const auto& file) { return file.first.ends_with(".index"); };
    auto files = packs();
    ASSERT_GT(std::ranges::count_if(files, is_index), 3);
    for (auto& file : files) file.second.written.at(60) ^= is_index(file) ? 1 : 0;
    restart(archiver, files);
    world().run_for(6s);
    EXPECT_TRUE(std::ranges::any_of(cluster().alerts(), [](const std::string& each) {
        return each.find(".index; if it lasts, delete that file") != std::string::npos;
    }));
    files = packs();
    std::erase_if(files, is_index);
    restart(archiver, files);
    EXPECT_GE(read_whole(gateways_journal()), entries);
}

class Retention : public Archiving {
protected:
    Retention() {
        blueprint.archiver_sizes.chapter_blocks = 8;
        blueprint.archiver_sizes.keep_for = 8s;
    }
    void TearDown() override {}  // The audit would miss the approvals that have expired.
};

TEST_F(Retention, BoundsBothArchivesAndLeavesOldOrdersUnknown) {
    blueprint.settings.archivers = 2;
    start();
    const OrderId old = ask(0, filling(order(roomy, 7))).order.id;
    trade(1s);
    replace_gateway();
    EXPECT_EQ(look_up(old).fate, Fate::approved);
    const auto lagging = cluster().disk(second_archiver).snapshot();
    trade(12s);
    const std::uint64_t level = bytes_on(archiver);
    // The other has the ended journal again, and this one must not take it back.
    auto files = cluster().disk(second_archiver).snapshot();
    files.insert(lagging.begin(), lagging.end());
    cluster().disk(second_archiver).fail_when([](const auto& job) {
        return job.action == journal::DiskAction::remove;
    });
    restart(second_archiver, files);
    restart(archiver, packs());
    trade(2s);
    world().pause(second_archiver);
    EXPECT_EQ(look_up(old).fate, Fate::unknown);
    world().resume(second_archiver);
    cluster().disk(second_archiver).fail_when({});
    trade(12s);
    EXPECT_LT(bytes_on(archiver), level * 12 / 10);
    EXPECT_LT(bytes_on(second_archiver), level * 12 / 10);
    EXPECT_EQ(look_up(old).fate, Fate::unknown);
}

TEST_F(Retention, SparesWhatALedgerMayStillHaveToReplay) {
    blueprint.replica_sizes = {1 << 30};
    start();
    trade(1s);
    auto early = packs();
    std::erase_if(early, [](const auto& file) { return !archive::pack_number(file.first); });
    const std::string oldest = early.begin()->first;
    trade(12s);
    EXPECT_TRUE(packs().contains(oldest));
}

TEST_F(Retention, TheKeepersAndAnyOneArchiverRebuildTheBooks) {
    blueprint.settings.archivers = 2;
    start();
    trade(12s);
    world().run_for(1s);
    const Quantity held = position(roomy);
    ASSERT_FALSE(read_whole(journal::journal_of_shard(0)));
    restart(archiver, {});
    ASSERT_TRUE(becomes_whole(archiver));
    for (const auto& [left, lost] :
         {std::pair(archiver, second_archiver), {second_archiver, archiver}}) {
        world().kill(lost);
        restart(left, cluster().disk(left).snapshot());
        for (const Fault fault : {Fault::wipe, Fault::start}) {
            for (std::uint32_t index = 0; index < 3; ++index)
                cluster().apply(fault, {Role::ledger, index});
        }
        world().run_for(6s);
        EXPECT_EQ(position(roomy), held);
    }
}

TEST_F(Retention, OnAFullDiskPacksGoOnlyOnceTheReserveHasTakenTheirCheckpoint) {
    start();
    bool has_reserve = false;
    cluster().disk(archiver).fail_when([&](const journal::DiskRequest& job) {
        if (job.action != journal::DiskAction::replace) return false;
        return has_reserve ? job.lane != journal::Lane::urgent : job.file.ends_with(".checkpoint");
    });
    trade(12s);
    world().run_for(1s);
    const Quantity held = position(roomy);
    EXPECT_TRUE(read_whole(journal::journal_of_shard(0)));
    const std::uint64_t full_at = bytes_on(archiver);
    has_reserve = true;
    world().run_for(3s);
    EXPECT_LT(bytes_on(archiver), full_at * 9 / 10);
    restart(archiver, packs());
    for (const Fault fault : {Fault::wipe, Fault::start}) {
        for (std::uint32_t index = 0; index < 3; ++index)
            cluster().apply(fault, {Role::ledger, index});
    }
    world().run_for(6s);
    EXPECT_EQ(position(roomy), held);
    cluster().disk(archiver).fail_when({});
}

TEST_F(Retention, CountsNoLongGapBetweenPacks) {
    start();
    trade(2s);
    journal::MemoryDisk::Snapshot ancient;
    for (const auto& [name, file] : packs()) {
        if (archive::pack_number(name)) ancient[archive::pack_file(ancient.size())] = file;
    }
    world().kill(archiver);
    world().run_for(10s);
    restart(archiver, ancient);
    trade(2s);
    EXPECT_TRUE(packs().contains(archive::pack_file(0)));
    trade(6s);
    EXPECT_FALSE(packs().contains(archive::pack_file(0)));
}

// Two keepers are lost, while the third lacks fills, a gateway's end and changes of leader.
class AcceptedLoss : public Archiving, public testing::WithParamInterface<int> {
protected:
    void TearDown() override {}  // The audit would miss what is lost.

    void start_again(Fault fault, Role role, std::uint32_t count) {
        for (const Fault each : {fault, Fault::start}) {
            for (std::uint32_t index = 0; index < count; ++index)
                cluster().apply(each, {role, index});
        }
    }
    // The last keeper misses what `meanwhile` does.
    void lose(const std::function<void()>& meanwhile) {
        if (!steward) steward.emplace(cluster());
        for (const NodeId node : steward->nodes(Role::keeper))
            ASSERT_TRUE(steward->await_whole(node));
        cluster().apply(Fault::kill, last_keeper);
        meanwhile();
        start_again(Fault::wipe, Role::keeper, 2);
        cluster().apply(Fault::start, last_keeper);
        const Result<> accepted = steward->accept_loss();
        ASSERT_TRUE(accepted) << accepted.error();
        world().run_for(6s);
    }
    void revise() {
        const Reference& firm = cluster().firm();
        const InstrumentId stock = order(roomy, 1).instrument;
        Contract wider = firm.contract(stock);
        wider.scan_range *= 1.1;
        command({.kind = CommandKind::revise,
                 .revision = {{.extent = firm.extent(), .contracts = {{stock, 0, wider}}}}});
        world().run_for(1s);
    }

    std::optional<Steward> steward;
    static constexpr NodeId last_keeper{Role::keeper, 2};
};

TEST_P(AcceptedLoss, TheFirmGoesOnWithEveryFill) {
    const bool ends_a_gateway = (GetParam() & 1) != 0;
    const int leaders_lost = GetParam() & 2;
    if ((GetParam() & 4) != 0) blueprint.archiver_sizes = {};  // It has written no pack yet.
    start();
    trade(3s);
    world().run_for(1s);
    Quantity held = position(roomy);
    const JournalId orders = gateways_journal();
    lose([&] {
        trade(1s);
        world().run_for(200ms);
        EXPECT_GT(position(roomy), held);
        held = position(roomy);
        if (ends_a_gateway) replace_gateway();
        for (int count = 0; count < leaders_lost; ++count) {
            start_again(Fault::kill, Role::ledger, 3);
            world().run_for(1s);
        }
    });
    EXPECT_EQ(position(roomy), held);
    for (const auto& holder : detail(roomy).holders) EXPECT_EQ(holder.state, HolderState::leased);
    ASSERT_TRUE(insist(0, filling(order(roomy, 7)), 3s));
    world().run_for(4s);
    EXPECT_EQ(position(roomy), held + 7);
    EXPECT_TRUE(read_whole(orders));

    restart(archiver, packs());
    start_again(Fault::wipe, Role::ledger, 3);
    world().run_for(5s);
    EXPECT_EQ(position(roomy), held + 7);
}

INSTANTIATE_TEST_SUITE_P(InAnyMix, AcceptedLoss, testing::Range(0, 8));

TEST_F(AcceptedLoss, AStreamThatRunsThroughItSkipsNoFillSilently) {
    start();
    StreamWatch stream(cluster(), 1h);
    trade(1s);
    lose([&] { trade(1s); });
    trade(3s);
    world().run_for(1s);
    const auto given = stream.check(false);
    ASSERT_FALSE(given);
    EXPECT_NE(given.error().find("records that this cluster lacks"), std::string::npos)
        << given.error();
}

TEST_F(AcceptedLoss, WhatWasGivenUpStaysVoidWithoutThePacksOfThatTime) {
    blueprint.settings.archivers = 2;
    blueprint.archiver_sizes.pack_age_max = 200ms;
    start();
    trade(1s);
    journal::MemoryDisk::Snapshot earlier;
    lose([&] {
        trade(3s);
        world().run_for(1s);
        earlier = packs();
    });
    auto of_that_time = packs_without(earlier);
    std::erase_if(of_that_time, [](const auto& file) { return !archive::pack_number(file.first); });
    ASSERT_GE(of_that_time.size(), 2);
    trade(3s);
    world().run_for(3s);
    restart(archiver, packs_without(of_that_time));
    ASSERT_TRUE(becomes_whole(archiver));
    restart(second_archiver, {});
    ASSERT_TRUE(becomes_whole(second_archiver));
    const auto given = StreamWatch(cluster(), 1h).check(false);
    EXPECT_TRUE(given) << given.error();
}

TEST_F(AcceptedLoss, FillsThatFollowedALostRevisionAreHeld) {
    start();
    trade(1s);
    world().run_for(1s);
    const Quantity held = position(roomy);
    lose([&] {
        revise();
        ASSERT_TRUE(insist(0, filling(order(roomy, 7)), 3s));
        world().run_for(1s);
        ASSERT_EQ(position(roomy), held + 7);
    });
    EXPECT_EQ(position(roomy), held);
    EXPECT_EQ(detail(roomy).row.held_fills, 1);
    EXPECT_FALSE(insist(0, order(roomy, 1), 1s));
}

TEST_F(AcceptedLoss, AFillAfterALostRevisionIsHeldThoughNoReportWasLost) {
    start();
    Order resting = order(roomy, 7);
    resting.venue_data = venue::fill_after(20'000'000, 7);
    const Quantity before = position(roomy);
    ASSERT_TRUE(insist(0, resting, 3s));
    world().run_for(1s);
    lose([&] { revise(); });
    ASSERT_EQ(open_orders(), 1);
    world().run_for(20s);
    ASSERT_EQ(open_orders(), 0);
    support::known_issue("fill_after_lost_revision", position(roomy) - before,
                         {.right = 0, .wrong = 7});
}

TEST_F(AcceptedLoss, TheOrdersOfAForgottenGatewayAreChargedAgain) {
    start();
    trade(1s);
    for (const Quantity open : {5, 10}) {
        lose([&] {
            replace_gateway();
            EXPECT_TRUE(insist(0, order(roomy, 5), 3s));
            world().run_for(100ms);
        });
        const auto adopted = detail(roomy).adopted;
        ASSERT_EQ(adopted.size(), 1);
        EXPECT_EQ(adopted.front().open, open);
    }
}

TEST_F(AcceptedLoss, FillsThatTheExchangeNoLongerHasStopTheShardUntilItIsRevived) {
    start();
    trade(1s);
    for (const AccountId account : {roomy, roomy_too}) {
        const std::uint32_t shard = blueprint.settings.topology.shard_of(account);
        ASSERT_TRUE(insist(0, order(account, 1), 3s));
        world()
            .host({Role::exchange, 1})
            .send(cluster().leader(shard), DropBatch{.shard = shard, .gone = {1000, 1000}});
        world().run_for(100ms);
        EXPECT_EQ(reason(0, order(account, 1)), Reason::kill_switch);
        start_again(Fault::kill, Role::ledger, 3);
        world().run_for(3s);
        EXPECT_EQ(reason(0, order(account, 1)), Reason::kill_switch);
        cluster().tool().command({.kind = CommandKind::revive,
                                  .scope = Scope::firm,
                                  .amount = Money{wall_origin_ns + world().now().count()}});
        EXPECT_TRUE(insist(0, order(account, 1), 3s));
    }
}

TEST_F(AcceptedLoss, AnOrderWhoseEndIsSkippedIsNoLongerCharged) {
    start();
    ASSERT_TRUE(insist(0, order(roomy, 5), 3s));
    world().run_for(100ms);
    replace_gateway();
    ASSERT_EQ(detail(roomy).adopted.size(), 1);
    const Topology& topology = blueprint.settings.topology;
    const std::uint32_t shard = topology.shard_of(roomy);
    // The skip covers the report of the cancel that follows.
    world()
        .host({Role::exchange, topology.exchange_of(alfa)})
        .send(cluster().leader(shard), DropBatch{.shard = shard, .gone = {1000, 1000}});
    world().run_for(100ms);
    world()
        .host({Role::tool, 999})
        .send({Role::exchange, topology.exchange_of(alfa)},
              venue::ExchangeControl{.action = venue::ExchangeAction::cancel_all});
    world().run_for(3s);
    ASSERT_EQ(open_orders(), 0);
    support::known_issue("skipped_end_stays_charged", detail(roomy).adopted.size(),
                         {.right = 0, .wrong = 1});
}

// The audit would miss what is lost.
using TwoLostCopies = AcceptedLoss;

TEST_F(TwoLostCopies, APackThatIsDamagedAsTheOtherArchiveIsLostCanBeRead) {
    blueprint.settings.archivers = 2;
    start();
    trade(3s);
    world().run_for(2s);
    ASSERT_GT(dropped_of_gateway(), 10);
    auto files = packs();
    for (auto& [name, file] : files) {
        if (archive::pack_number(name)) std::ranges::fill(file.written, 0);
    }
    restart(archiver, files);
    restart(second_archiver, {});
    world().run_for(3s);
    support::known_issue("unread_damage", read_whole(gateways_journal()).has_value(),
                         {.right = true, .wrong = false});
}

TEST_F(Archiving, OfTwoArchivesEitherMayBeLost) {
    blueprint.settings.archivers = 2;
    start();
    world().pause(second_archiver);
    trade(3s);
    EXPECT_LT(dropped_of_gateway(), 10);
    world().resume(second_archiver);
    replace_gateway();
    for (const NodeId node : {archiver, second_archiver}) {
        restart(node, {});
        trade(10s);
    }
    EXPECT_GT(dropped_of_gateway(), 1000);
}

TEST_F(Archiving, BothArchiversMayBeReplacedEachOnceTheOtherSaysThatItIsWhole) {
    blueprint.settings.archivers = 2;
    blueprint.archiver_sizes.pack_age_max = 60s;
    blueprint.archiver_sizes.pack_bytes = 32 << 20;
    start();
    for (int step = 0; step < 6; ++step) {
        trade(500ms);
        for (const NodeId node : {archiver, second_archiver}) EXPECT_TRUE(is_whole(node, 1));
    }
    ASSERT_GT(dropped_of_gateway(), 100);
    for (const NodeId node : {archiver, second_archiver}) {
        restart(node, {});
        int asked = 0;
        while (!is_whole(node)) ASSERT_LT(++asked, 1000);
    }
    for (const NodeId node : {archiver, second_archiver}) {
        restart(node, cluster().disk(node).snapshot());
    }
    EXPECT_TRUE(read_whole(gateways_journal()));
}

TEST_F(Archiving, APackThatIsGoneOrDamagedIsCopiedFromTheOtherArchiver) {
    blueprint.settings.archivers = 2;
    blueprint.archiver_sizes.chapter_blocks = 8;
    start();
    trade(2s);
    const JournalId ended = gateways_journal();
    replace_gateway();
    trade(4s);
    world().run_for(2s);
    NodeId harmed = archiver;
    NodeId other = second_archiver;
    for (std::size_t round = 0; round < 4; ++round) {
        trade(3s);
        world().kill(harmed);
        auto files = cluster().disk(harmed).snapshot();
        std::size_t place = round / 2;
        for (const auto& [name, file] : cluster().disk(harmed).snapshot()) {
            if (!archive::pack_number(name) || place++ % 3 != 0) continue;
            files.at(name).written.at(8) ^= 1;
            if (round % 2 == 0) files.erase(name);
        }
        restart(harmed, files);
        // Damage shows only once it is read.
        if (round % 2 != 0) world().run_for(20s);
        ASSERT_TRUE(becomes_whole(harmed));
        restart(other, {});
        restart(harmed, cluster().disk(harmed).snapshot());
        ASSERT_TRUE(becomes_whole(other));
        for (const JournalId journal : {ended, gateways_journal(), journal::journal_of_shard(0)})
            ASSERT_TRUE(read_whole(journal)) << round;
        std::swap(harmed, other);
    }
}

TEST_F(Archiving, OneWithDamageThatNobodyCanMendIsNotWholeUntilThePackIsBack) {
    start();
    trade(2s);
    world().run_for(1s);
    const auto sound = packs();
    auto files = sound;
    for (auto& byte : std::span(files.begin()->second.written).first(400)) byte = 0;
    restart(archiver, files);
    EXPECT_FALSE(becomes_whole(archiver));
    put_back(sound);
    EXPECT_TRUE(becomes_whole(archiver));
}

TEST_F(Archiving, OneWithAGapGoesOnWithoutTheOtherAndFillsItLater) {
    blueprint.settings.archivers = 2;
    start();
    trade(3s);
    world().kill(second_archiver);
    restart(archiver, {});
    trade(3s);
    const std::size_t files = packs().size();
    trade(3s);
    EXPECT_GT(packs().size(), files);
    EXPECT_FALSE(is_whole(archiver));
    world().start(second_archiver);
    ASSERT_TRUE(becomes_whole(archiver));
    restart(second_archiver, {});
    EXPECT_TRUE(read_whole(gateways_journal()));
}

TEST_F(Archiving, KeepersWhoseDisksAreFullAreFreedByADrop) {
    start();
    world().pause(archiver);
    trade(10s);
    cluster().record(Fault::degrade, keeper);
    cluster().disk(keeper).set_full(true);
    trade(100ms);
    const std::uint64_t full_at = bytes_on(keeper);
    world().resume(archiver);
    world().run_for(4s);
    EXPECT_LT(bytes_on(keeper), full_at / 2);
    cluster().apply(Fault::kill, keeper);
    cluster().disk(keeper).set_full(false);
    cluster().apply(Fault::start, keeper);
    cluster().record(Fault::heal, keeper);
    trade(1s);
}

}  // namespace
}  // namespace headroom::sim
