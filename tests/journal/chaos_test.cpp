// Random faults of every kind, in rounds. In each round one keeper's disk may be lost any number of
// times, and anything else may happen to anyone. Then all is healed, and the site must recover.
//
// HEADROOM_SEEDS=N and HEADROOM_FIRST_SEED=S choose the runs; HEADROOM_NARRATE=1 tells the story.
#include <set>

#include "journal/site.h"

namespace headroom::journal {
namespace {

class Chaos {
public:
    Chaos(std::uint64_t seed, std::uint32_t copies)
        : site_(seed, {.gateways = 2,
                       .keepers = seed % 4 == 0 ? copies + 2 : copies,
                       .shards = 2,
                       .ledger_keepers = copies,
                       .copies = copies}),
          world_(site_.world),
          nodes_(world_.nodes()) {
        site_.load.interval = 4ms;
    }

    void run() {
        constexpr int rounds = 3;
        for (int round = 1; round <= rounds && !testing::Test::HasFailure(); ++round) {
            unlucky_ = keeper(below(site_.settings.topology.keepers));
            also_unlucky_ = keeper((unlucky_.index + 1) % site_.settings.topology.keepers);
            // Damage that nobody reads stays, so no other disk may be lost after it.
            may_corrupt_ = round == rounds;
            snapshot_ = site_.disk(unlucky_).snapshot();
            world_.set_network({.delay_max = below(2) == 0 ? 500us : 8ms,
                                .loss_chance = below(2) == 0 ? 0 : 0.003});
            const Duration gap_max = below(2) == 0 ? 40ms : 300ms;
            for (const Duration end = world_.now() + 3s; world_.now() < end;) {
                strike();
                world_.run_for(time_below(gap_max));
            }
            heal();
            expect_progress();
            expect_every_entry_three_times();
        }
        EXPECT_EQ(world_.frames_rejected(), 0U);
    }

private:
    std::uint32_t below(std::size_t bound) { return world_.host({}).random() % bound; }
    Duration time_below(Duration bound) { return Duration(below(bound.count())); }
    NodeId any_node() { return nodes_[below(nodes_.size())]; }
    void later(std::function<void()> undo) {
        world_.after(time_below(below(2) == 0 ? 50ms : longest_fault), std::move(undo));
    }

    void strike() {
        const NodeId node = any_node();
        const NodeId other = any_node();
        const std::uint32_t fault = below(16);
        world_.narrate("fault {} on {} and {}", fault, node_name(node), node_name(other));
        switch (fault) {
            case 0:
                site_.crash(node);
                return later([this, node] { world_.start(node); });
            case 1:
                world_.pause(node);
                return later([this, node] { world_.resume(node); });
            case 2:
                world_.isolate(node);
                return later([this, node] { world_.heal(node); });
            case 3:
            case 4:
                world_.cut(node, other);
                return later([this, node, other] { world_.heal(node, other); });
            case 5:
                return world_.stall(node, other, time_below(longest_fault));
            case 6:
                site_.disk(node).set_full(true);
                return later([this, node] { site_.disk(node).set_full(false); });
            case 7:
                site_.disk(node).set_latency(time_below(100ms));
                return later([this, node] { site_.disk(node).set_latency(200us); });
            case 8:
            case 9:
                return seal(site_.incarnations[site_.incarnations.size() - 1 - below(2)]);
            case 10:
                return cut_power();
            case 11:
                return lose_disk(ledger(below(3)));
            case 12:
                return drop_half(site_.incarnations[below(site_.incarnations.size())]);
            case 13:
                return resign(below(3), below(2));
            case 14:
                return lose_disk(site_.settings.topology.copies == 5 ? also_unlucky_ : unlucky_);
            default:
                return lose_disk(unlucky_);
        }
    }

    void seal(JournalId journal) {
        seals_begun_.insert(journal);
        for (std::uint32_t index = 0; index < 3; ++index) {
            LedgerNode* node = site_.ledger_node(index);
            if (node != nullptr && below(2) == 0) node->seal(journal);
        }
        const NodeId writer = gateway(gateway_of(incarnation_of(journal)));
        later([this, writer] { site_.restart(writer); });
    }

    void resign(std::uint32_t index, std::uint32_t shard) {
        if (!world_.running(ledger(index))) return;
        site_.ledger_node(index)->shard(shard).replica().resign(world_.clock(ledger(index)));
    }

    void drop_half(JournalId journal) {
        const Index last = site_.witness.last_saved(journal) / 2;
        site_.witness.give_up(journal, last);
        site_.run_tool([&](Host& host) {
            return make_dropper(host, site_.settings, incarnation_of(journal), last);
        });
        later([this, tool = site_.last_tool()] { world_.kill(tool); });
    }

    void cut_power() {
        if (below(3) != 0) return;
        for (const NodeId node : nodes_) {
            site_.crash(node);
            later([this, node] { world_.start(node); });
        }
    }

    void lose_disk(NodeId node) {
        MemoryDisk& disk = site_.disk(node);
        const std::uint32_t how = below(4);
        if (how == 0 && node == unlucky_) return void(snapshot_ = disk.snapshot());
        if (how == 1 && may_corrupt_) {
            for (int count = 0; count < 5; ++count) disk.corrupt_byte();
            return;
        }
        site_.crash(node);
        disk.rollback(how == 2 || node != unlucky_ ? MemoryDisk::Snapshot{} : snapshot_);
        world_.after(time_below(10ms), [this, node] { world_.start(node); });
    }

    void heal() {
        world_.run_for(longest_fault);
        world_.narrate("healed");
        world_.set_network({});
        world_.run_for(longest_fault);
    }

    void expect_progress() {
        for (std::uint32_t shard = 0; shard < site_.settings.topology.shards; ++shard) {
            EXPECT_TRUE(site_.advances(journal_of_shard(shard), 3s)) << "shard " << shard;
        }
        std::vector<JournalId> dead = site_.incarnations;
        for (std::uint32_t index = 0; index < site_.settings.topology.gateways; ++index) {
            if (site_.writing(index)->writer().sealed()) site_.restart(gateway(index));
            std::erase(dead, site_.writing(index)->journal());
            EXPECT_TRUE(site_.advances(site_.writing(index)->journal(), 1s));
        }
        for (const JournalId journal : dead) {
            // The tail of a half-sealed journal is undecided until a sealer finishes.
            if (!seals_begun_.contains(journal)) {
                EXPECT_TRUE(site_.reads_back(journal)) << "before the seal: " << raw(journal);
            }
            site_.ledger_node(below(3))->seal(journal);
        }
        const auto all_sealed = [&] {
            return !site_.ledger_node(0)->sealing() && !site_.ledger_node(1)->sealing() &&
                   !site_.ledger_node(2)->sealing();
        };
        EXPECT_TRUE(world_.run_until(all_sealed, 2s));
    }

    void expect_every_entry_three_times() {
        site_.load.running = false;
        world_.run_for(100ms);
        for (const auto& [journal, entries] : site_.witness.entries()) {
            EXPECT_TRUE(site_.reads_back(journal)) << "journal " << raw(journal);
            EXPECT_TRUE(site_.has_three_copies(journal)) << "journal " << raw(journal);
        }
        world_.run_for(20ms);
        for (std::uint32_t shard = 0; shard < site_.settings.topology.shards; ++shard) {
            const std::uint64_t digest = site_.ledger_node(0)->shard(shard).digest();
            EXPECT_EQ(site_.ledger_node(1)->shard(shard).digest(), digest);
            EXPECT_EQ(site_.ledger_node(2)->shard(shard).digest(), digest);
        }
        site_.load.running = true;
    }

    static constexpr Duration longest_fault = 700ms;

    Site site_;
    sim::World& world_;
    std::vector<NodeId> nodes_;
    std::set<JournalId> seals_begun_;
    NodeId unlucky_;
    NodeId also_unlucky_;  // With five copies.
    MemoryDisk::Snapshot snapshot_;
    bool may_corrupt_ = false;
};

TEST(JournalChaos, NothingSavedIsLostOrChangedAndProgressResumes) {
    for_each_seed(25, [](std::uint64_t seed) { Chaos(seed, 3).run(); });
}

TEST(JournalChaos, FiveCopiesOutlastTwoLostDisks) {
    for_each_seed(8, [](std::uint64_t seed) { Chaos(seed, 5).run(); });
}

}  // namespace
}  // namespace headroom::journal
