#include "journal/site.h"

#include <cstdlib>

#include "simulation/disk_node.h"

namespace headroom::journal {

void for_each_seed(std::uint64_t count, const std::function<void(std::uint64_t)>& run) {
    const auto setting = [](const char* name, std::uint64_t otherwise) -> std::uint64_t {
        const char* text = std::getenv(name);
        return text == nullptr ? otherwise : std::strtoull(text, nullptr, 10);
    };
    const std::uint64_t first = setting("HEADROOM_FIRST_SEED", 1);
    const std::uint64_t end = first + setting("HEADROOM_SEEDS", count);
    for (std::uint64_t seed = first; seed < end && !testing::Test::HasFailure(); ++seed) {
        SCOPED_TRACE(fmt::format("HEADROOM_FIRST_SEED={}", seed));
        run(seed);
    }
}

Site::Site(std::uint64_t seed, const Topology& topology, KeeperSizes sizes)
    : settings{.topology = topology}, seed_(seed), sizes_(sizes), world(seed) {
    if (std::getenv("HEADROOM_NARRATE") != nullptr) world.narrate_to(stdout);
    world.on_log = [this](NodeId, Severity, std::string_view text) { log_.emplace_back(text); };
    for (std::uint32_t index = 0; index < topology.keepers; ++index) add_keeper(index);
    for (std::uint32_t index = 0; index < topology.gateways; ++index) add_gateway(index);
    for (std::uint32_t index = 0; index < topology.ledgers; ++index) {
        world.add(ledger(index), [this, index](Host& host) {
            MemoryDisk& own = disk(ledger(index));
            return std::make_unique<sim::DiskNode>(
                own, std::make_unique<LedgerNode>(host, own, settings, index, load, witness));
        });
    }
}

void Site::add_keeper(std::uint32_t index) {
    world.add(keeper(index), [this, index](Host& host) {
        MemoryDisk& own = disk(keeper(index));
        return std::make_unique<sim::DiskNode>(own,
                                               make_keeper(host, own, settings, index, sizes_));
    });
}

void Site::add_gateway(std::uint32_t index) {
    world.add(gateway(index), [this, index](Host& host) {
        const auto incarnation = new_incarnation(host, settings, index);
        incarnations.push_back(journal_of(incarnation));
        return std::make_unique<WritingNode>(host, settings, incarnation, load, witness);
    });
}

void Site::crash(NodeId node) {
    world.kill(node);
    disk(node).power_loss();
}

void Site::restart(NodeId node) {
    crash(node);
    world.start(node);
}

MemoryDisk& Site::disk(NodeId node) {
    return disks_.try_emplace(node, seed_ + disks_.size()).first->second;
}

WritingNode* Site::writing(std::uint32_t index) {
    return static_cast<WritingNode*>(world.node(gateway(index)));
}

LedgerNode* Site::ledger_node(std::uint32_t index) {
    auto* node = static_cast<sim::DiskNode*>(world.node(ledger(index)));
    return node == nullptr ? nullptr : static_cast<LedgerNode*>(&node->inner());
}

std::optional<std::uint32_t> Site::leader(std::uint32_t shard) {
    for (std::uint32_t index = 0; index < settings.topology.ledgers; ++index) {
        if (world.running(ledger(index)) && ledger_node(index)->shard(shard).leading()) {
            return index;
        }
    }
    return std::nullopt;
}

bool Site::advances(JournalId journal, Duration timeout) {
    const Index before = witness.last_saved(journal);
    return world.run_until([&] { return witness.last_saved(journal) > before; }, timeout);
}

bool Site::reads_back(JournalId journal) { return read_from(journal, std::nullopt); }

bool Site::has_three_copies(JournalId journal) {
    const Placement placement(settings.topology, journal);
    for (std::size_t copy = 0; copy < placement.copies(); ++copy) {
        if (!read_from(journal, placement.keeper(copy))) return false;
    }
    return true;
}

bool Site::read_from(JournalId journal, std::optional<NodeId> only) {
    Witness::Entries owed = witness.owed(journal);
    Reader& reader = run_tool([&](Host& host) { return make_reader(host, settings, journal); });
    for (std::uint32_t index = 0; only && index < settings.topology.keepers; ++index) {
        if (keeper(index) != *only) world.cut(last_tool(), keeper(index));
    }
    const auto finished = [&] {
        while (const auto entry = reader.next()) {
            witness.saved(journal, entry->index, entry->bytes);
            owed.erase(entry->index);
        }
        return only ? owed.empty() : reader.at_end();
    };
    const bool ended = world.run_until(finished, 20s);
    world.kill(last_tool());
    return ended && owed.empty();
}

std::vector<JournalInfo> Site::list() {
    const Lister& lister = run_tool([&](Host& host) { return make_lister(host, settings); });
    EXPECT_TRUE(world.run_until([&] { return lister.done(); }, 1s));
    auto journals = lister.journals();
    world.kill(last_tool());
    return journals;
}

bool Site::logged(std::string_view part) const {
    return std::any_of(log_.begin(), log_.end(),
                       [&](const std::string& line) { return line.find(part) != line.npos; });
}

}  // namespace headroom::journal
