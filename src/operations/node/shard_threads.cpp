#include "node/shard_threads.h"

#include <set>

#include "node/leader_cores.h"
#include "runtime/heap.h"
#include "runtime/inner_loop.h"
#include "runtime/quiet_thread.h"

namespace headroom::node {
namespace {

class ShardThreads final : public ledger::Crew {
public:
    ShardThreads(runtime::Loop& loop, ShardThreadOptions options)
        : loop_(loop), options_(std::move(options)) {}

    ~ShardThreads() override {
        for (auto& [shard, member] : members_) member.loop->stop();
    }

    void hire(std::uint32_t shard, Maker make) override {
        Member& member = members_[shard];
        member.loop = loop_.open_inner();
        member.thread =
            runtime::start_quiet_thread([this, shard, &loop = *member.loop,
                                         make = std::move(make)] { run(shard, loop, make); });
    }

    void pass(Instant /*now*/, std::uint32_t shard, NodeId from, Frame frame) override {
        runtime::InnerLoop& loop = *members_.at(shard).loop;
        if (from == ledger::the_front || !loop.is_swamped()) loop.pass(from, frame);
    }

    Instant on_tick(Instant /*now*/, const Listener& listener) override {
        const meter::Job job("front");
        for (auto& each : members_) {
            each.second.loop->exchange([&](NodeId to, Frame frame) {
                to == ledger::the_front ? listener(each.first, frame) : loop_.send_frame(to, frame);
            });
        }
        return Instant::max();
    }

    [[nodiscard]] bool has_threads() const override { return true; }

private:
    struct Member {
        std::unique_ptr<runtime::InnerLoop> loop;
        std::jthread thread;
    };

    void run(std::uint32_t shard, runtime::InnerLoop& loop, const Maker& make) const {
        pthread_setname_np(pthread_self(), fmt::format("hr-shard-{}", shard).c_str());
        const std::jthread warming = runtime::warm_own_heap(options_.heap_bytes);
        const std::unique_ptr<Node> inner = make(loop);
        OnLeaderCores node(loop, *inner, options_.leader_cpus);
        loop.run(node, options_.gather);
    }

    runtime::Loop& loop_;
    const ShardThreadOptions options_;
    std::map<std::uint32_t, Member> members_;
};

}  // namespace

bool wants_shard_threads(const config::ClusterFile& file, std::uint32_t ledger,
                         const std::vector<int>& cpus) {
    const Topology& topology = file.settings.topology;
    const std::string own = file.host_of(node_name({Role::ledger, ledger}));
    const auto is_here = [&](NodeId node) { return file.host_of(node_name(node)) == own; };
    if (file.shared_memory && std::ranges::all_of(file.nodes(Role::gateway), is_here) &&
        topology.shards <= topology.ledgers)
        return false;
    std::size_t leaders = 0;
    for (std::uint32_t shard = 0; shard < topology.shards; ++shard)
        leaders += is_here(file.replicas(shard).front()) ? 1 : 0;
    std::set<int> cores(cpus.begin(), cpus.end());
    for (const int cpu : file.cpus_of("leader")) cores.insert(cpu);
    // Leaders take what cores they find, and would starve their own fronts and keepers.
    constexpr std::size_t other_cores = 2;
    return cores.size() >= std::max<std::size_t>(leaders * 3 / 4, 1) + other_cores;
}

std::unique_ptr<ledger::Crew> make_shard_threads(runtime::Loop& loop, ShardThreadOptions options) {
    return std::make_unique<ShardThreads>(loop, std::move(options));
}

}  // namespace headroom::node
