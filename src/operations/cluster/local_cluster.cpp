#include "cluster/local_cluster.h"

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_future.hpp>
#include <csignal>
#include <set>

#include "cluster/children.h"
#include "cluster/probes.h"
#include "cluster/provision.h"

namespace headroom::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view leader_name = "ledger:leader";

// Leaves `to` as a copy of `from`, or missing if that is.
Result<> mirror(const fs::path& from, const fs::path& to) {
    std::error_code error;
    fs::remove_all(to, error);
    if (!error && fs::exists(from, error)) fs::copy(from, to, fs::copy_options::recursive, error);
    if (error) return failure("can't replace {}: {}", to.string(), error.message());
    return {};
}

class ChildCluster final : public LocalCluster {
public:
    ChildCluster(config::ClusterFile file, LocalOptions options, Descriptor port_claim,
                 runtime::Client client)
        : file_(std::move(file)),
          options_(std::move(options)),
          port_claim_(std::move(port_claim)),
          client_(std::move(client)) {}

    ~ChildCluster() override {
        for (const auto& [name, child] : children_) child.signal(SIGKILL);
        children_.clear();
        std::error_code ignored;
        for (const NodeId gateway : file_.nodes(Role::gateway)) {
            fs::remove_all(file_.gateway_ring_folder(gateway.index), ignored);
        }
        fs::remove(file_.rings_root(), ignored);
    }

    [[nodiscard]] const config::ClusterFile& file() const override { return file_; }
    runtime::Client& client() override { return client_; }

    Result<> start_all(const std::vector<std::string>& except_roles) override {
        for (const std::string& name : file_.process_names()) {
            if (is_chosen(except_roles, name)) continue;
            if (options_.is_part && file_.host_of(name) != file_.host) continue;
            if (auto started = start(name); !started) return started;
        }
        return {};
    }

    Result<> wait_opened(Duration timeout) override {
        return wait_for(file_, children_, timeout, [&] { return check_opened(client_, file_); });
    }

    Result<> wait_gateways_ready(Duration timeout) override {
        return wait_for(file_, children_, timeout, [&] {
            return check_taking_clients(file_, children_).and_then([&] {
                return check_ready(client_, file_.nodes(Role::gateway));
            });
        });
    }

    Result<NodeId> leader(std::uint32_t shard, Duration timeout) override {
        return ask_shard(client_, file_, {.shard = shard, .brief = 1}, timeout)
            .map([](const auto& reply) { return reply.from; });
    }

    Result<ShardView> view(const ShardQuery& query, Duration timeout) override {
        return ask_shard(client_, file_, query, timeout).map([](auto&& reply) {
            return std::move(reply.message);
        });
    }

    Result<> start(std::string_view node) override {
        return resolve_last_hit(node).and_then([&](const std::string& name) -> Result<> {
            if (pid(name) != 0) return {};
            return launch(name).map([&](Child child) { children_[name] = std::move(child); });
        });
    }

    Result<> kill(std::string_view node) override {
        return resolve(node).map([&](const std::string& name) { take(name).kill(); });
    }

    Result<> stop(std::string_view node) override {
        return resolve(node).map([&](const std::string& name) { take(name).stop(stop_patience); });
    }

    Result<> pause(std::string_view node) override {
        return resolve(node).map([&](const std::string& name) {
            if (!children_.contains(name)) return;
            children_[name].pause();
            paused_.insert(name);
        });
    }

    Result<> resume(std::string_view node) override {
        return resolve_last_hit(node).map([&](const std::string& name) {
            if (paused_.erase(name) != 0) children_[name].signal(SIGCONT);
        });
    }

    Result<> cut(std::string_view node) override {
        return resolve(node).and_then([&](const std::string& name) {
            return is_etcd(name) ? pause(name) : inject(name, {.cut_in = true, .cut_out = true});
        });
    }

    Result<> inject(std::string_view node, const runtime::Faults& faults) override {
        return resolve(node).and_then([&](const std::string& name) -> Result<> {
            if (is_etcd(name)) return failure("{} has no fault hooks", name);
            return runtime::FaultFile::open(file_.fault_file(name)).map([&](const auto& hooks) {
                hooks->write(faults);
            });
        });
    }

    Result<> heal(std::string_view node) override {
        return resolve_last_hit(node).and_then([&](const std::string& name) {
            return is_etcd(name) ? resume(name) : inject(name, {});
        });
    }

    Result<> wipe(std::string_view node) override {
        return resolve(node).and_then(
            [&](const std::string& name) { return lose_machine(name, {}); });
    }

    Result<> snapshot(std::string_view node) override {
        return resolve(node).and_then([&](const std::string& name) -> Result<> {
            if (is_etcd(name)) return {};
            const bool was_paused = paused_.contains(name);
            return pause(name).and_then([&] {
                Result<> copied = mirror(file_.disk_folder(name), snapshot_folder(name));
                return (was_paused ? Result<>{} : resume(name)).and_then([&] { return copied; });
            });
        });
    }

    Result<> rollback(std::string_view node) override {
        return resolve(node).and_then(
            [&](const std::string& name) { return lose_machine(name, snapshot_folder(name)); });
    }

    Result<std::string> resolve(std::string_view node) override {
        if (node == leader_name) {
            return leader(0, 2s).map([&](NodeId id) { return last_hit_ = node_name(id); });
        }
        const auto parts = runtime::split_numbered(node);
        if (!parts) return failure("\"{}\" is not a node's name, such as keeper:0", node);
        const auto role = parse_role(parts->name);
        if (role == Role::standby && file_.standby_address(parts->number)) return std::string(node);
        const std::uint32_t count = parts->name == "etcd" ? file_.etcd_members
                                    : role                ? file_.count(*role)
                                                          : 0;
        if (count == 0) return failure("the cluster has no {} nodes", parts->name);
        return fmt::format("{}:{}", parts->name, parts->number % count);
    }

    int pid(std::string_view node) override {
        const auto found = children_.find(resolve(node).value_or(""));
        return found == children_.end() || found->second.ending() ? 0 : found->second.pid();
    }

    Result<> check_children() override { return check_running(file_, children_); }

private:
    static bool is_etcd(const std::string& name) { return config::role_of(name) == "etcd"; }

    Result<std::string> resolve_last_hit(std::string_view node) {
        return node == leader_name && !last_hit_.empty() ? last_hit_ : resolve(node);
    }

    // A child dies with the thread that started it, and the caller's thread may be short-lived.
    Result<Child> launch(const std::string& name) {
        Launch launch = node_launch(file_, options_.program, name);
        if (options_.command) {
            if (auto command = options_.command(name); !command.empty()) launch.command = command;
        }
        if (options_.way_in) {
            const auto words = options_.way_in(name);
            launch.command.insert(launch.command.begin(), words.begin(), words.end());
        }
        paused_.erase(name);
        return boost::asio::post(parent_thread_,
                                 boost::asio::use_future([&] { return Child::start(launch); }))
            .get();
    }

    Child take(const std::string& name) {
        paused_.erase(name);
        auto entry = children_.extract(name);
        return entry ? std::move(entry.mapped()) : Child{};
    }

    // An etcd member throws its disk away at every start, so there is nothing to do to it.
    Result<> lose_machine(const std::string& name, const fs::path& new_disk) {
        take(name).kill();
        const auto node = runtime::parse_node(name);
        if (!node) return {};
        if (node->role == Role::gateway) {
            if (auto emptied = mirror({}, file_.gateway_ring_folder(node->index)); !emptied)
                return emptied;
        }
        return mirror(new_disk, file_.disk_folder(name));
    }

    [[nodiscard]] fs::path snapshot_folder(const std::string& name) const {
        return file_.disk_folder(name).string() + ".snapshot";
    }

    config::ClusterFile file_;
    LocalOptions options_;
    Descriptor port_claim_;
    runtime::Client client_;
    boost::asio::thread_pool parent_thread_{1};
    Children children_;
    std::set<std::string> paused_;
    std::string last_hit_;
};

}  // namespace

Result<std::unique_ptr<LocalCluster>> LocalCluster::create(config::ClusterFile file,
                                                           const config::Path& folder,
                                                           LocalOptions options) {
    if (options.program.empty()) options.program = own_program().parent_path() / "headroom";
    file.fault_hooks = true;
    // Going through the text checks the values, and makes the paths absolute.
    auto checked = config::parse(config::to_toml(file), folder / "cluster.toml");
    if (!checked) return tl::unexpected(checked.error());
    if (!options.is_part && !options.way_in && !checked->is_on_one_machine()) {
        return failure("a local cluster listens only on loopback");
    }
    auto claim = provision(*checked);
    if (!claim) return tl::unexpected(claim.error());
    auto client = config::save(*checked, checked->path).and_then([&] { return connect(*checked); });
    if (!client) return tl::unexpected(client.error());
    return std::make_unique<ChildCluster>(std::move(*checked), std::move(options),
                                          std::move(*claim), std::move(*client));
}

}  // namespace headroom::cluster
