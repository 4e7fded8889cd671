#include "directory/member.h"

#include <condition_variable>

#include "config/sites.h"
#include "directory/directory.h"
#include "protocol/operator.h"
#include "runtime/client.h"
#include "runtime/ping.h"
#include "runtime/quiet_thread.h"
#include "runtime/setup.h"

namespace headroom::directory {
namespace {

constexpr Duration poll_period_min = 1s;
constexpr Duration leader_query_timeout = 50ms;
constexpr Duration keeper_patience = 500ms;
constexpr int failures_before_warning = 10;

// However many gateways there are, together they ask about 60 times a second.
Duration poll_period(const config::ClusterFile& file, NodeId self) {
    if (self.role != Role::gateway) return poll_period_min;
    return std::max(poll_period_min, poll_period_min * file.count(Role::gateway) / 60);
}

// Runs on the background thread, and reaches the node only through Loop's thread-safe calls.
class Registrar {
public:
    Registrar(const config::ClusterFile& file, runtime::Loop& loop, Topology& live_topology)
        : file_(file),
          loop_(loop),
          live_topology_(live_topology),
          own_{file.address(loop.self())} {}

    void poll() {
        if (file_.etcd_members == 0) return;
        note_leadership();
        report(exchange());
    }

private:
    // It asks as any tool would, so the ledger needs to know nothing of the directory.
    void note_leadership() {
        const NodeId self = loop_.self();
        if (self.role != Role::ledger) return;
        if (!client_) {
            auto opened = config::loop_options(file_, {}).and_then(runtime::Client::open);
            if (!opened) return;
            client_ = std::move(*opened);
        }
        for (std::uint32_t shard = 0; shard < file_.settings.topology.shards; ++shard) {
            const auto replicas = file_.replicas(shard);
            if (std::count(replicas.begin(), replicas.end(), self) == 0) continue;
            const auto reply = client_->ask<ShardView>(
                {self}, ShardQuery{.shard = shard, .brief = 1}, leader_query_timeout);
            if (reply) own_.epochs[reply->message.shard] = reply->message.epoch;
        }
    }

    // The usual round is one small read. The whole list is fetched only when it has changed.
    Result<> exchange() {
        if (!directory_) {
            auto opened = Directory::open(file_, loop_.self().index);
            if (!opened) return tl::unexpected(opened.error());
            directory_ = std::move(*opened);
        }
        auto seen = directory_->list_only(loop_.self());
        if (!seen) return tl::unexpected(seen.error());
        if (seen->entries[loop_.self()] != own_) {
            if (auto published = directory_->publish(loop_.self(), own_); !published)
                return published;
        } else if (seen->revision == revision_) {
            return {};
        }
        return directory_->list().map([this](const Listing& listing) { learn(listing); });
    }

    // Posted tasks run in order, so a new node has its address before it is counted.
    void learn(const Listing& listing) {
        revision_ = listing.revision;
        for (const auto& [node, entry] : listing.entries) {
            if (std::exchange(addresses_[node], entry.address) != entry.address) {
                loop_.set_address(node, entry.address);
            }
        }
        loop_.post([listing, &topology = live_topology_, role = loop_.self().role] {
            listing.grow(topology, role);
        });
    }

    void report(const Result<>& outcome) {
        if (outcome) {
            if (std::exchange(failures_, 0) < failures_before_warning) return;
            loop_.log(Severity::info, "the directory is back");
        } else if (++failures_ == failures_before_warning) {
            loop_.log(Severity::warning, "going on without the directory: " + outcome.error());
        }
    }

    config::ClusterFile file_;
    runtime::Loop& loop_;
    Topology& live_topology_;
    Entry own_;
    std::optional<Directory> directory_;
    std::optional<runtime::Client> client_;
    std::map<NodeId, runtime::Address> addresses_;
    std::int64_t revision_ = 0;
    int failures_ = 0;
};

// With no directory, a running node never learns of a keeper that was added, and could neither
// seal nor read a journal there.
std::uint32_t keepers_known_to_all(runtime::Client& client, const config::ClusterFile& file) {
    std::vector<NodeId> readers;
    for (const Role role : {Role::ledger, Role::keeper, Role::archiver, Role::console})
        std::ranges::copy(file.nodes(role), std::back_inserter(readers));
    std::uint32_t known = file.settings.topology.keepers;
    for (const auto& [node, setup] :
         client.ask_each<runtime::SetupView>(readers, runtime::SetupQuery{}, keeper_patience))
        known = std::min(known, setup.keepers);
    return std::max(known, file.settings.topology.ledger_keepers);
}

// Keepers count for a journal only once they have heard from its third, and one that is being added
// may never have run. So a gateway leaves a silent one out, until the directory lists it. If none
// answers, the cluster is only starting.
Settings settings_for(const config::ClusterFile& file, NodeId self) {
    Settings settings = file.settings;
    settings.keeper_sites = config::number_keeper_sites(file);
    Topology& topology = settings.topology;
    if (self.role != Role::gateway || topology.keepers == topology.ledger_keepers) return settings;
    auto client = config::loop_options(file, {}).and_then(runtime::Client::open);
    if (!client) return settings;
    if (file.etcd_members == 0) topology.keepers = keepers_known_to_all(*client, file);
    const auto pongs =
        client->ask_each<runtime::Pong>(file.nodes(Role::keeper), runtime::Ping{}, keeper_patience);
    for (std::uint32_t index = topology.keepers;
         !pongs.empty() && index-- > topology.ledger_keepers;) {
        if (!pongs.contains({Role::keeper, index})) topology.keepers = index;
    }
    return settings;
}

class RegisteredMember final : public Member {
public:
    RegisteredMember(const config::ClusterFile& file, const Settings& settings,
                     std::unique_ptr<runtime::Loop> loop)
        : settings_(settings), loop_(std::move(loop)) {
        thread_ = runtime::start_quiet_thread(
            [this, file](const std::stop_token& stop) { run(file, stop); });
    }

    runtime::Loop& loop() override { return *loop_; }
    [[nodiscard]] const Settings& settings() const override { return settings_; }

private:
    void run(const config::ClusterFile& file, const std::stop_token& stop) {
        pthread_setname_np(pthread_self(), "hr-directory");
        Registrar registrar(file, *loop_, settings_.topology);
        std::mutex mutex;
        std::unique_lock lock(mutex);
        std::condition_variable_any sleeper;
        while (!stop.stop_requested()) {
            registrar.poll();
            sleeper.wait_for(lock, stop, poll_period(file, loop_->self()), [] { return false; });
        }
    }

    Settings settings_;
    std::unique_ptr<runtime::Loop> loop_;
    std::jthread thread_;
};

}  // namespace

Result<std::unique_ptr<Member>> Member::join(const config::ClusterFile& file, NodeId self) {
    auto options = config::loop_options(file, self);
    if (!options) return tl::unexpected(options.error());
    const Settings settings = settings_for(file, self);
    // It takes a restart to use those that it has left out.
    if (file.etcd_members == 0)
        options->terms["[topology] keepers"] = std::to_string(settings.topology.keepers);
    auto loop = runtime::Loop::open(std::move(*options));
    if (!loop) return tl::unexpected(loop.error());
    return std::make_unique<RegisteredMember>(file, settings, std::move(*loop));
}

Result<std::unique_ptr<Member>> Member::stand_in(const config::ClusterFile& file, NodeId self) {
    auto loop = config::loop_options(file, self).and_then([&](runtime::LoopOptions options) {
        options.addresses[self] = options.standbys.at(self);
        if (file.fault_hooks)
            options.fault_file = file.fault_file(node_name({Role::standby, self.index}));
        return runtime::Loop::open(std::move(options));
    });
    if (!loop) return tl::unexpected(loop.error());
    return std::make_unique<RegisteredMember>(file, settings_for(file, self), std::move(*loop));
}

}  // namespace headroom::directory
