#include "console/monitor.h"

#include "cluster/roll_call.h"
#include "cluster/setups.h"
#include "runtime/clock.h"

namespace headroom::console {
namespace {

constexpr Duration fresh_for = 900ms;
constexpr Duration rest_per_account = 10us;
constexpr Duration patience = 400ms;
constexpr Duration etcd_every = 5s;

}  // namespace

Monitor::Monitor(const LiveFile& live, operate::Session session)
    : live_(live), session_(std::move(session)), etcd_(session_.file().etcd_members) {
    for (const NodeId node : cluster::all_nodes(session_.file())) {
        if (node != cluster::spare_feed) nodes_.insert(node);
    }
}

void Monitor::take_answer(EtcdMember& member, Duration wait) {
    if (!member.asking.valid() || member.asking.wait_for(wait) != std::future_status::ready) return;
    const auto listing = member.asking.get();
    member.up = listing.has_value();
    for (const auto& [node, entry] : listing.value_or(directory::Listing{}).entries) {
        if (nodes_.insert(node).second) session_.client().loop().set_address(node, entry.address);
    }
}

// etcd may take seconds to fail, so an answer that is not there yet waits for the next look. An old
// failure says nothing of the present, so a member that was down is asked again at each.
void Monitor::look_at_directory(Snapshot& snapshot) {
    const Instant now = runtime::now();
    const bool due = now >= etcd_due_;
    if (due) etcd_due_ = now + etcd_every;
    if (due && !nodes_.contains(cluster::spare_feed) &&
        cluster::expects_spare_feed(session_.file()))
        nodes_.insert(cluster::spare_feed);
    for (std::uint32_t index = 0; index < etcd_.size(); ++index) {
        EtcdMember& member = etcd_[index];
        take_answer(member, {});
        if ((due || member.up != true) && !member.asking.valid()) {
            member.asking = std::async(std::launch::async, [file = session_.file(), index] {
                return directory::Directory::open(file, index)
                    .and_then(&directory::Directory::list);
            });
        }
    }
    for (std::uint32_t index = 0; index < etcd_.size(); ++index) {
        EtcdMember& member = etcd_[index];
        take_answer(member, member.up == true ? 20ms : now + patience - runtime::now());
        if (member.up) snapshot.nodes.push_back({config::etcd_name(index), *member.up});
    }
}

void Monitor::look_at_nodes(Snapshot& snapshot) {
    std::erase_if(nodes_, [in_use = session_.exchanges()](NodeId node) {
        return (node.role == Role::exchange || node.role == Role::standby) &&
               std::ranges::count(in_use, node.index, &NodeId::index) == 0;
    });
    const auto call = cluster::RollCall::take(session_.client(), session_.file(),
                                              {nodes_.begin(), nodes_.end()}, patience);
    counted_at_ = call.gateways_asked_at;
    snapshot.links = call.links;
    for (const NodeId node : nodes_) {
        const bool up = call.pongs.contains(node);
        const runtime::Pong said = up ? call.pongs.at(node) : runtime::Pong{};
        NodeHealth health{node_name(node), up, said.uptime, said.disk, said.certificate_end_s};
        if (call.keepers.contains(node))
            health.awaits_consent = !call.keepers.at(node).loss.empty();
        if (node.role == Role::gateway) {
            snapshot.gateways[node.index] = std::nullopt;
        } else if (up && call.state_of(node) != "up") {
            health.trouble = call.state_of(node);
        }
        snapshot.nodes.push_back(std::move(health));
    }
    for (const auto& [node, view] : call.gateways) snapshot.gateways[node.index] = view;
}

void Monitor::look_at_shards(Snapshot& snapshot) {
    bool has_prices = false;
    for (std::uint32_t index = 0; index < session_.shards(); ++index) {
        Shard& shard = snapshot.shards.emplace_back();
        auto reply = session_.look({.shard = index, .with_accounts = 1, .with_marks = !has_prices},
                                   patience);
        if (!reply) continue;
        session_.learn_moves(index, patience);
        shard = {reply->from, std::move(reply->message), session_.commands_lacking(index)};
        if (!std::exchange(has_prices, true)) snapshot.prices = {*session_.reference(), shard.view};
        snapshot.doubted.insert(shard.view.in_doubt.begin(), shard.view.in_doubt.end());
    }
    snapshot.shards.front().commands_lacking += session_.unfinished_kills().size();
    snapshot.reference = session_.reference();
    snapshot.placement = session_.placement();
    snapshot.actions = actions_of(session_, 0);
}

void Monitor::look_at_credit(Snapshot& snapshot) {
    if (snapshot.shards[credit_home].leader) {
        if (auto view = operate::look_at_credit(session_, patience)) {
            snapshot.credit = std::move(*view);
            return;
        }
    }
    snapshot.credit = snapshot_->credit;
    snapshot.credit.is_whole = 0;
}

std::shared_ptr<const Snapshot> Monitor::latest() {
    const std::lock_guard lock(mutex_);
    if (!expired_.exchange(false) && runtime::now() < fresh_until_) return snapshot_;
    live_.renew(session_);
    const Instant began = runtime::now();
    const Instant counted_before = counted_at_;
    auto snapshot =
        std::make_shared<Snapshot>(Snapshot{.wall_ns = runtime::wall_ns(),
                                            .levels = Levels::of(session_.file()),
                                            .is_shadow = session_.file().settings.shadow});
    look_at_directory(*snapshot);
    look_at_nodes(*snapshot);
    look_at_shards(*snapshot);
    look_at_credit(*snapshot);
    snapshot->derive(*snapshot_, counted_at_ - counted_before);
    snapshot_ = std::move(snapshot);
    // A look at a large firm is real work for its leaders.
    const Duration took = runtime::now() - began;
    const Duration rest =
        std::min<Duration>(4 * took, std::ssize(snapshot_->accounts) * rest_per_account);
    fresh_until_ = began + took + std::max(fresh_for, rest);
    return snapshot_;
}

}  // namespace headroom::console
