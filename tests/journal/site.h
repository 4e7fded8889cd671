// Keepers, ledgers and gateways on simulated time, each with a disk in memory.
#pragma once

#include "journal/keeper.h"
#include "journal/memory_disk.h"
#include "journal/users.h"
#include "world/world.h"

namespace headroom::journal {

constexpr NodeId keeper(std::uint32_t index) { return {Role::keeper, index}; }
constexpr NodeId ledger(std::uint32_t index) { return {Role::ledger, index}; }
constexpr NodeId gateway(std::uint32_t index) { return {Role::gateway, index}; }

// HEADROOM_SEEDS=N and HEADROOM_FIRST_SEED=S choose other seeds. It stops at a failure.
void for_each_seed(std::uint64_t count, const std::function<void(std::uint64_t)>& run);

class Site {
public:
    Site(std::uint64_t seed, const Topology& topology, KeeperSizes sizes = {64 << 10, 256 << 10});

    void add_keeper(std::uint32_t index);
    void add_gateway(std::uint32_t index);
    // A kill, after which unsynced writes are lost or torn.
    void crash(NodeId node);
    void restart(NodeId node);

    [[nodiscard]] MemoryDisk& disk(NodeId node);
    // These two are null while the node is down.
    [[nodiscard]] WritingNode* writing(std::uint32_t index);
    [[nodiscard]] LedgerNode* ledger_node(std::uint32_t index);
    [[nodiscard]] std::optional<std::uint32_t> leader(std::uint32_t shard);

    // Whether the journal gains a saved entry within the time.
    [[nodiscard]] bool advances(JournalId journal, Duration timeout);
    // Whether a reader gets every entry that the witness knows, and gets to the end.
    [[nodiscard]] bool reads_back(JournalId journal);
    // The same from each of its keepers alone, but for entries only just saved.
    [[nodiscard]] bool has_three_copies(JournalId journal);
    [[nodiscard]] std::vector<JournalInfo> list();
    [[nodiscard]] bool logged(std::string_view part) const;
    void clear_log() { log_.clear(); }

    // Runs a Reader, a Lister or the like on a new tool node.
    template <class Make>
    auto& run_tool(Make make) {
        using Part = typename decltype(make(world.host({})))::element_type;
        Part* part = nullptr;
        world.add({Role::tool, ++tools_}, [&](Host& host) {
            auto made = make(host);
            part = made.get();
            return std::make_unique<ToolNode<Part>>(std::move(made));
        });
        return *part;
    }
    [[nodiscard]] NodeId last_tool() const { return {Role::tool, tools_}; }

    Settings settings;
    Load load;
    Witness witness;
    std::vector<JournalId> incarnations;

private:
    bool read_from(JournalId journal, std::optional<NodeId> only);

    std::uint64_t seed_;
    KeeperSizes sizes_;
    std::map<NodeId, MemoryDisk> disks_;
    std::vector<std::string> log_;
    std::uint32_t tools_ = 0;

public:
    sim::World world;  // Last, since its nodes refer to all of the above.
};

}  // namespace headroom::journal
