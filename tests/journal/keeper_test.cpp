// Writers, sealers and keepers, one trap at a time.
#include "journal/messages.h"
#include "journal/record.h"
#include "journal/segment.h"
#include "journal/site.h"

#include <xxhash.h>

#include <set>

namespace headroom::journal {
namespace {

class Keepers : public testing::Test {
protected:
    Keepers() {
        EXPECT_TRUE(site.advances(journal, 100ms)) << "a new cluster starts quickly";
        world.run_for(1s);
    }

    void wipe(std::uint32_t index) {
        site.crash(keeper(index));
        site.disk(keeper(index)).wipe();
        world.start(keeper(index));
    }

    // Restarts keeper 0 on files that pass their checksums, but which it can't have written.
    void expect_refusal(const std::map<std::string, Buffer>& files, const std::string& cause) {
        site.crash(keeper(0));
        decltype(site.disk(keeper(0)).snapshot()) image;
        for (const auto& [name, bytes] : files) image[name] = {bytes, bytes.size()};
        site.disk(keeper(0)).rollback(image);
        world.start(keeper(0));
        world.run_for(1s);
        EXPECT_TRUE(site.logged(cause)) << cause;
        EXPECT_EQ(site.disk(keeper(0)).snapshot().size(), files.size());
    }

    bool seals(Duration timeout) {
        site.ledger_node(0)->seal(journal);
        return world.run_until([&] { return site.witness.is_sealed(journal); }, timeout);
    }

    // Lets what is on its way arrive, and then asks whether anything more gets saved.
    bool still_saves() {
        world.run_for(10ms);
        return site.advances(journal, 1s);
    }

    Site site{1, {.gateways = 1, .ledgers = 1, .shards = 0}};
    sim::World& world = site.world;
    JournalId journal = site.incarnations.front();
};

TEST_F(Keepers, SaveWithOneDeadButNotWithTwo) {
    site.crash(keeper(0));
    EXPECT_TRUE(still_saves());
    EXPECT_TRUE(site.reads_back(journal));
    EXPECT_EQ(site.list().size(), 1U);
    world.pause(keeper(1));
    EXPECT_FALSE(still_saves());
    EXPECT_FALSE(seals(1s));
}

TEST_F(Keepers, ARestartedOneWaitsForBothPeers) {
    site.crash(keeper(0));
    site.restart(keeper(1));
    EXPECT_FALSE(still_saves());
    world.start(keeper(0));
    EXPECT_TRUE(site.advances(journal, 100ms));
}

TEST_F(Keepers, APeerMayFailWhileARestartedOneIsStillReadingItsDisk) {
    site.crash(keeper(0));
    site.disk(keeper(0)).set_latency(100ms);
    world.start(keeper(0));
    world.run_for(50ms);
    world.pause(keeper(1));
    site.disk(keeper(0)).set_latency(200us);
    EXPECT_TRUE(still_saves());
}

TEST_F(Keepers, OneThatIsStillReadingItsDiskVouchesForNothing) {
    site.crash(keeper(0));
    site.disk(keeper(0)).set_latency(10s);
    world.start(keeper(0));
    wipe(1);
    EXPECT_FALSE(still_saves());
}

TEST_F(Keepers, AWipedOneCountsBeforeItsHistoryIsBack) {
    world.on_send = [](NodeId from, NodeId, Frame frame) {
        return from != keeper(0) || frame.type != Fetch::type;
    };
    wipe(0);
    world.run_for(50ms);
    world.pause(keeper(1));
    EXPECT_TRUE(still_saves());
    world.on_send = nullptr;
    world.resume(keeper(1));
    EXPECT_TRUE(site.has_three_copies(journal));
}

TEST_F(Keepers, AForgottenFenceStillHolds) {
    world.pause(gateway(0));
    world.cut(ledger(0), keeper(2));
    world.cut(keeper(0), keeper(2));
    world.cut(keeper(1), keeper(2));
    ASSERT_TRUE(seals(1s));
    world.cut(keeper(1), gateway(0));
    world.heal(keeper(0), keeper(2));
    world.cut(keeper(1), keeper(0));
    wipe(0);
    world.resume(gateway(0));
    EXPECT_FALSE(still_saves());
    world.heal_all();
    EXPECT_FALSE(still_saves());
    EXPECT_TRUE(site.writing(0)->writer().sealed());
}

TEST_F(Keepers, AForgottenEntryIsUnknownNotAbsent) {
    world.isolate(keeper(2));
    world.run_for(100ms);
    world.kill(gateway(0));
    world.on_send = [](NodeId, NodeId to, Frame frame) {
        return to.role != Role::keeper || frame.type != Fetched::type;
    };
    wipe(0);
    world.heal_all();
    world.cut(ledger(0), keeper(1));
    EXPECT_FALSE(seals(1s));
    world.on_send = nullptr;
    EXPECT_TRUE(seals(1s));
    EXPECT_TRUE(site.reads_back(journal));
}

TEST_F(Keepers, AnAcknowledgementFromALostDiskDoesNotCount) {
    world.cut(gateway(0), keeper(1));
    world.cut(gateway(0), keeper(2));
    world.run_for(10ms);
    world.cut(gateway(0), keeper(0));
    wipe(0);
    world.run_for(50ms);
    world.cut(keeper(1), keeper(0));
    world.cut(keeper(1), keeper(2));
    world.heal(gateway(0), keeper(1));
    EXPECT_FALSE(site.advances(journal, 1s));
}

TEST_F(Keepers, OneLossCausesOneResendHoweverLateItIsReported) {
    std::size_t entries_sent = 0;
    world.on_send = [&](NodeId, NodeId to, Frame frame) {
        if (to != keeper(0) || frame.type != Append::type) return true;
        entries_sent += wire::decode<Append>(frame.body)->entries.size();
        return entries_sent > 1;
    };
    const Index before = site.writing(0)->appended();
    site.crash(keeper(1));
    world.set_network({.delay_min = 150ms, .delay_max = 150ms});
    world.run_for(2s);
    EXPECT_GT(site.witness.last_saved(journal), before + 100);
    EXPECT_LT(entries_sent, 2 * (site.writing(0)->appended() - before));
}

TEST_F(Keepers, ADistantReaderIsNotSentEverythingSeveralTimes) {
    world.run_for(10s);
    site.load.running = false;
    world.set_network({.delay_min = 80ms, .delay_max = 80ms});
    std::vector<Index> sent;
    world.on_send = [&](NodeId, NodeId to, Frame frame) {
        if (to.role != Role::tool || frame.type != Fetched::type) return true;
        sent.push_back(wire::decode<Fetched>(frame.body).value_or(Fetched{}).first);
        return true;
    };
    EXPECT_TRUE(site.reads_back(journal));
    const std::size_t batches = std::set(sent.begin(), sent.end()).size();
    EXPECT_GT(batches, 10U);
    EXPECT_LT(sent.size(), batches * 3 / 2);
}

TEST_F(Keepers, OneBurstOfLateRepliesDoesNotMakeAReaderSlowToAskAgain) {
    world.run_for(10s);
    site.load.running = false;
    std::map<Index, std::vector<Duration>> asked;
    world.on_send = [&](NodeId from, NodeId to, Frame frame) {
        if (from.role != Role::tool || frame.type != Fetch::type) return true;
        auto& times = asked[wire::decode<Fetch>(frame.body).value_or(Fetch{}).first];
        times.push_back(world.now());
        // The first batch is asked for many times, and all the replies come at once.
        if (asked.size() == 1 && times.size() <= 3)
            world.stall(to, from, times[0] + 1s - world.now());
        // The first request for the fourth is lost.
        return asked.size() != 4 || times.size() != 1;
    };
    EXPECT_TRUE(site.reads_back(journal));
    ASSERT_GT(asked.size(), 4U);
    EXPECT_GT(asked.begin()->second.size(), 10U);
    const std::vector<Duration>& fourth = std::next(asked.begin(), 3)->second;
    EXPECT_LT(fourth.at(1) - fourth.at(0), 200ms);
}

TEST_F(Keepers, FullDisksNeverAcknowledge) {
    site.disk(keeper(0)).set_full(true);
    EXPECT_TRUE(still_saves());
    site.disk(keeper(1)).set_full(true);
    EXPECT_FALSE(still_saves());
    EXPECT_TRUE(site.logged("No space left on device"));
    site.disk(keeper(0)).set_full(false);
    site.disk(keeper(1)).set_full(false);
    EXPECT_TRUE(still_saves());
    EXPECT_TRUE(site.has_three_copies(journal));
}

TEST_F(Keepers, DamageOnEveryDiskIsRepairedFromTheOthers) {
    world.run_for(3s);
    for (std::uint32_t index = 0; index < 3; ++index) {
        site.crash(keeper(index));
        for (int count = 0; count < 10; ++count) site.disk(keeper(index)).corrupt_byte();
        world.start(keeper(index));
    }
    EXPECT_TRUE(site.has_three_copies(journal));
    EXPECT_TRUE(site.logged("must come from another copy"));
}

TEST_F(Keepers, DamageThatNobodyReadsIsRepairedBeforeTheNextDiskHasAny) {
    world.run_for(1s);
    site.load.running = false;
    world.run_for(100ms);
    for (std::uint32_t index = 0; index < 3; ++index) {
        site.crash(keeper(index));
        MemoryDisk::Snapshot files = site.disk(keeper(index)).snapshot();
        Buffer& records = files.at("bulk-0000000000.log").written;
        std::fill_n(records.begin() + 1000, 20'000, 7);
        Buffer& tables = files.at("bulk-0000000001.log").written;
        std::fill(tables.end() - block_bytes, tables.end(), 7);
        files.erase("bulk-0000000002.log");
        site.disk(keeper(index)).rollback(files);
        world.start(keeper(index));
        world.run_for(10s);
    }
    EXPECT_TRUE(site.logged("bulk-0000000000.log is damaged; "));
    EXPECT_TRUE(site.logged("bulk-0000000001.log is damaged; "));
    EXPECT_TRUE(site.has_three_copies(journal));
}

TEST_F(Keepers, ScrubbingTakesLittleOfASlowDiskAndMendsWhatItCannotRead) {
    site.clear_log();
    world.run_for(2s);
    site.load.running = false;
    site.disk(keeper(0)).set_latency(50ms);
    int reads = 0;
    site.disk(keeper(0)).fail_when([&](const DiskRequest& job) {
        reads += job.shuns_cache ? 1 : 0;
        return job.file == "bulk-0000000000.log";
    });
    world.run_for(10s);
    EXPECT_GT(reads, 2);
    EXPECT_LE(reads * 50ms, 10000ms / 20);
    EXPECT_TRUE(site.logged("Can't read, and will try again"));
    EXPECT_TRUE(site.logged("Every copy is whole again"));
}

TEST_F(Keepers, DamageToTheOnlyCopyOfAnUnsavedEntryHoldsNobodyUp) {
    site.load.entry_bytes_max = 4000;
    for (const std::uint32_t index : {1, 2}) site.crash(keeper(index));
    world.run_for(1s);
    world.kill(gateway(0));
    site.crash(keeper(0));
    MemoryDisk::Snapshot files = site.disk(keeper(0)).snapshot();
    const auto is_summary = [](const auto& file) { return file.first.ends_with(".summary"); };
    std::next(std::find_if(files.rbegin(), files.rend(), is_summary))->second.written[100] ^= 1;
    site.disk(keeper(0)).rollback(files);
    for (const std::uint32_t index : {0, 1, 2}) world.start(keeper(index));
    world.run_for(100ms);
    EXPECT_TRUE(seals(1s));
    EXPECT_TRUE(site.logged("must come from another copy"));
    EXPECT_TRUE(site.has_three_copies(journal));
}

TEST_F(Keepers, AnIdleWriterLearnsOfTheSeal) {
    site.load.running = false;
    ASSERT_TRUE(seals(100ms));
    EXPECT_TRUE(world.run_until([&] { return site.writing(0)->writer().sealed(); }, 150ms));
    EXPECT_TRUE(site.list().at(0).sealed);
}

TEST_F(Keepers, AJournalNeverWrittenCanBeSealed) {
    world.isolate(gateway(0));
    site.restart(gateway(0));
    journal = site.incarnations.back();
    ASSERT_TRUE(seals(100ms));
    world.heal_all();
    EXPECT_FALSE(still_saves());
    EXPECT_TRUE(site.reads_back(journal));
}

TEST_F(Keepers, CopiedRunsAheadOfSlowDisks) {
    site.settings.answer_when = AnswerWhen::copied;
    for (std::uint32_t index = 0; index < 3; ++index) site.disk(keeper(index)).set_latency(1s);
    site.restart(gateway(0));
    world.run_for(20ms);
    EXPECT_GT(site.writing(0)->writer().copied(), 5U);
    EXPECT_EQ(site.writing(0)->writer().saved(), 0U);
}

TEST_F(Keepers, OneIsAddedWithoutAStop) {
    site.settings.topology.keepers = 4;
    site.add_keeper(3);
    site.add_gateway(2);
    EXPECT_TRUE(site.advances(site.incarnations.back(), 100ms));
    EXPECT_TRUE(site.has_three_copies(site.incarnations.back()));
    EXPECT_TRUE(still_saves());
}

TEST_F(Keepers, TheLargestEntriesAreSavedAndReadBack) {
    site.load = {.interval = 50ms, .entry_bytes_max = entry_bytes_max - 16};
    world.run_for(200ms);
    site.load.running = false;
    world.run_for(200ms);
    EXPECT_EQ(site.witness.last_saved(journal), site.writing(0)->appended());
    wipe(1);
    EXPECT_TRUE(site.has_three_copies(journal));
}

TEST_F(Keepers, DroppedEntriesFreeTheirFilesButKeepTheSeal) {
    world.run_for(5s);
    ASSERT_TRUE(seals(100ms));
    const std::size_t files = site.disk(keeper(0)).snapshot().size();
    site.crash(keeper(0));
    const Dropper& dropper = site.run_tool([&](Host& host) {
        return make_dropper(host, site.settings, incarnation_of(journal), index_max);
    });
    ASSERT_TRUE(world.run_until([&] { return dropper.done(); }, 100ms));
    world.start(keeper(0));
    world.run_for(200ms);
    for (std::uint32_t index = 0; index < 3; ++index) {
        EXPECT_LT(site.disk(keeper(index)).snapshot().size(), files / 3);
        site.restart(keeper(index));
    }
    wipe(1);

    const Index last = site.witness.last_saved(journal);
    site.witness.give_up(journal, last - 1);
    EXPECT_TRUE(site.has_three_copies(journal));
    EXPECT_EQ(site.list().at(0).dropped, last - 1);
    site.ledger_node(0)->seal(journal);
    EXPECT_TRUE(world.run_until([&] { return !site.ledger_node(0)->sealing(); }, 100ms));
    EXPECT_FALSE(still_saves());
}

TEST_F(Keepers, FilesOfAnotherVersionAreRefusedAndLeftAlone) {
    Buffer file = wire::encode(RecordHeader{.version = format_version + 1});
    const std::uint64_t checksum = XXH3_64bits(&file[8], file.size() - 8);
    std::memcpy(file.data(), &checksum, sizeof checksum);
    expect_refusal({{"bulk-0000000000.log", file}}, "bulk-0000000000.log has format version 2");
}

// Journal 99 has no keepers at all, and the other is placed on keepers 3 to 5.
TEST_F(Keepers, AnotherKeepersJournalsAreRefused) {
    for (const JournalId foreign : {JournalId{99}, journal_of(make_incarnation(3, 6, 0))}) {
        Buffer file;
        put_record(file, {.kind = RecordKind::state, .journal = foreign},
                   wire::encode(CopyState{.promised = 1, .saved = 5, .lineage = {{{1, 1}}, 5}}));
        expect_refusal({{"bulk-0000000000.log", file}},
                       fmt::format("holds journal {:x}, which is not this keeper's", raw(foreign)));
    }
}

TEST_F(Keepers, SummariesThatMakeNoSenseAreRefused) {
    const std::vector<Buffer> payloads{
        Buffer(40, 0xff), wire::encode(SegmentSummary{.rows = {{.journal = JournalId{99}}}}),
        wire::encode(SegmentSummary{.rows = {{.journal = journal}, {.journal = journal}}}),
        wire::encode(SegmentSummary{.rows = {{journal, 0, 0, {{{1, 1}, 1, 7, 3}}}}}),
        wire::encode(SegmentSummary{.states = {{journal, CopyState{}}}})};
    for (std::uint32_t number = 0; number < payloads.size(); ++number) {
        const std::string name = fmt::format("bulk-{:010}", number);
        Buffer summary;
        put_record(summary, {.kind = RecordKind::summary, .index = number}, payloads[number]);
        expect_refusal({{name + ".log", Buffer(block_bytes)}, {name + ".summary", summary}},
                       "Can't start: " + name + ".summary");
    }
}

TEST_F(Keepers, MalformedAppendsAreRejected) {
    const std::vector<AppendHeader> headers{
        {.journal = JournalId{99}, .epoch = 1, .first = 1},
        {.journal = journal, .epoch = 0, .first = 1},
        {.journal = journal, .epoch = 1, .first = 0},
        {.journal = journal, .epoch = 1, .saved = 5, .first = 5},
        {.journal = journal, .epoch = 2, .first = 1, .terms = {{2, 7}}},
        {.journal = journal, .epoch = 2, .first = 1, .terms = {{3, 1}}},
    };
    for (const auto& header : headers) world.host({}).send(keeper(0), Append{header});
    EXPECT_TRUE(still_saves());
    world.run_for(10ms);
    EXPECT_EQ(world.frames_rejected(), headers.size());
}

}  // namespace
}  // namespace headroom::journal
