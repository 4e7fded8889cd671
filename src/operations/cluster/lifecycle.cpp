#include "cluster/lifecycle.h"

#include <fcntl.h>
#include <sys/file.h>

#include <boost/algorithm/string/replace.hpp>
#include <csignal>

#include "base/system_failure.h"
#include "cluster/children.h"
#include "cluster/keepers.h"
#include "cluster/node_lock.h"
#include "cluster/probes.h"
#include "cluster/provision.h"
#include "cluster/rolling.h"
#include "config/files.h"
#include "config/free_ports.h"
#include "config/node_keys.h"
#include "config/terms.h"
#include "disk/lock.h"
#include "runtime/clock.h"
#include "runtime/keyring.h"

namespace headroom::cluster {
namespace {

using Names = std::vector<std::string>;

Result<Names> select(const config::ClusterFile& file, Names names, const Selection& selection) {
    for (const Names& choices : {selection.only, selection.except}) {
        for (const std::string& choice : choices) {
            const auto chosen = [&](const std::string& name) { return is_chosen({choice}, name); };
            if (std::any_of(names.begin(), names.end(), chosen)) continue;
            return failure("{} has no node or role \"{}\"", file.path.string(), choice);
        }
    }
    if (!selection.host.empty()) {
        std::erase_if(names,
                      [&](const auto& name) { return file.host_of(name) != selection.host; });
        if (names.empty())
            return failure("{} has no node on \"{}\"", file.path.string(), selection.host);
    }
    std::erase_if(names, [&](const std::string& name) {
        return is_chosen(selection.except, name) ||
               (!selection.only.empty() && !is_chosen(selection.only, name));
    });
    return names;
}

// One `up` at a time looks for missing nodes and starts them. Of two that started the same node,
// one would fail, and stop nodes that the other counts on.
Result<> start_missing(const config::ClusterFile& file, Names names, Children& started,
                       Duration timeout) {
    const Descriptor turn(open(file.run_folder().c_str(), O_RDONLY | O_CLOEXEC));
    if (!turn || flock(turn.get(), LOCK_EX) != 0) return system_failure(file.run_folder());
    std::erase_if(names, [&](const auto& name) {
        return started.contains(name) || LockHolder::find(file.lock_file(name)).has_value();
    });
    if (!names.empty() && names.size() < file.process_names().size()) {
        if (auto welcome = config::check_welcome(file); !welcome) return welcome;
    }
    for (const std::string& name : names) {
        const auto free =
            disk::outwait_predecessor([&] { return config::check_ports_free(file, name); });
        if (!free) {
            return failure("{}; check its host and base_port in {}", free.error(),
                           file.path.string());
        }
    }
    for (const std::string& name : names) {
        Launch launch = node_launch(file, own_program(), name);
        launch.dies_with_thread = false;
        auto child = Child::start(launch);
        if (!child) return tl::unexpected(child.error());
        started[name] = std::move(*child);
    }
    return wait_for(file, started, timeout, [&]() -> Result<> {
        for (const std::string& name : names) {
            if (!LockHolder::find(file.lock_file(name))) return failure("{} has not started", name);
        }
        return {};
    });
}

// A part of a cluster can't open by itself, so then it is enough that its nodes answer, and that
// its gateways listen. It stops waiting if the keepers find a loss, and puts that in `loss`.
Result<> wait_ready(const config::ClusterFile& file, const Names& names, Children& started,
                    Duration timeout, const std::function<void()>& repair, Result<>& loss) {
    std::vector<NodeId> nodes, gateways;
    for (const std::string& name : names) {
        const auto node = runtime::parse_node(name);
        if (node) nodes.push_back(*node);
        if (node && node->role == Role::gateway) gateways.push_back(*node);
    }
    const auto all = file.process_names();
    const bool is_whole = std::all_of(all.begin(), all.end(), [&](const std::string& name) {
        return is_chosen(names, name) || is_chosen({"gateway", "console", "etcd"}, name);
    });
    // Trading needs no directory, so members that were running already may be as they are.
    std::vector<std::uint32_t> members;
    for (std::uint32_t member = 0; member < file.etcd_members; ++member) {
        if (started.contains(config::etcd_name(member))) members.push_back(member);
    }
    auto client = connect(file);
    if (!client) return tl::unexpected(client.error());
    return wait_for(file, started, timeout, [&] {
        auto answering = check_answering(*client, nodes).and_then([&] {
            return check_directory(file, members);
        });
        // A node that has just been killed may still have held its lock at the first look.
        if (!answering)
            return start_missing(file, names, started, timeout).and_then([&] { return answering; });
        if (!is_whole) return check_taking_clients(file, started);
        if (loss = check_no_loss(*client, file); !loss) return Result<>{};
        if (auto open = check_taking_clients(file, started); !open) return open;
        return check_opened(*client, file).and_then([&] {
            // A firm's feed can start only once the cluster is founded. The caller tells of it.
            if (file.feeds == 0 && !check_own_feed(*client, file)) return Result<>{};
            return check_ready(*client, gateways).or_else([&](const std::string&) { repair(); });
        });
    });
}

// Each worker has its own copy of a firm's program, so each is tried, on an empty portfolio.
Result<> check_model(const config::ClusterFile& file, const Children& started, Duration timeout) {
    if (file.risk_model == model::Source::built_in) return {};
    auto client = connect(file);
    if (!client) return tl::unexpected(client.error());
    for (const NodeId worker : file.nodes(Role::risk)) {
        const std::string name = node_name(worker);
        if (!started.contains(name)) continue;
        if (const auto outcome = ask_worker(*client, worker, {}, {}, timeout); !outcome) {
            const config::Path log = file.log_file(name);
            return failure("{}; {} ends:{}", outcome.error(), log.string(), log_tail(log));
        }
    }
    return {};
}

// By the lock files and not the topology, which may have been edited since the nodes started.
Names started_here(const config::ClusterFile& file) {
    Names names = file.process_names();
    std::error_code ignored;
    for (const auto& entry : std::filesystem::directory_iterator(file.run_folder(), ignored)) {
        std::string name = entry.path().stem();
        std::replace(name.begin(), name.end(), '-', ':');
        if (entry.path() == file.lock_file(name) && !is_chosen(names, name)) names.push_back(name);
    }
    return names;
}

Result<std::size_t> stop_together(const config::ClusterFile& file, const Names& names) {
    std::vector<LockHolder> holders;
    for (const std::string& name : names) {
        auto holder = LockHolder::find(file.lock_file(name));
        if (!holder) continue;
        const auto told = holder->signal(SIGTERM).and_then([&] { return holder->signal(SIGCONT); });
        if (!told) return failure("{}: {}", name, told.error());
        holders.push_back(std::move(*holder));
    }
    const Instant deadline = runtime::now() + stop_patience;
    for (const LockHolder& holder : holders) {
        if (holder.wait_ended(deadline - runtime::now())) continue;
        if (!holder.signal(SIGKILL) || !holder.wait_ended(stop_patience)) {
            return failure("process {} would not end", holder.pid());
        }
    }
    return holders.size();
}

// A node that we started in its place would no longer be watched.
bool is_systemd_service(const LockHolder& holder) {
    const auto groups = config::read_file(fmt::format("/proc/{}/cgroup", holder.pid()));
    return groups && groups->find("/headroom@") != std::string::npos;
}

bool would_be_shut_out(const config::ClusterFile& file, const std::string& name) {
    const auto node = runtime::parse_node(name);
    const auto revoked = runtime::read_revocations(config::revoked_folder(file));
    if (!node || !revoked || revoked->empty()) return false;
    const auto key = config::key_for(file, *node);
    return key && std::ranges::any_of(*revoked, [&](const runtime::Revocation& each) {
               return each.holder == node && each.covers(key->certificate);
           });
}

void leave_out_revoked(const config::ClusterFile& file, Names& names) {
    std::erase_if(names, [&](const std::string& name) {
        if (!would_be_shut_out(file, name)) return false;
        fmt::print(
            stderr,
            "warning: {0} is left out, as its key is revoked; see `headroom key issue {0}`\n",
            name);
        return true;
    });
}

Result<> restart_by(const std::string& command, const config::ClusterFile& file,
                    const std::string& name, Duration timeout) {
    const auto before = LockHolder::find(file.lock_file(name));
    const std::string line = boost::replace_all_copy(command, "{}", name);
    auto shell = Child::start({.command = {"sh", "-c", line}, .own_group = false});
    if (!shell) return tl::unexpected(shell.error());
    Children none;
    auto ended = wait_for(file, none, timeout, [&] {
        return shell->ending() ? Result<>{} : failure("`{}` has not ended", line);
    });
    if (!ended) return ended;
    if (shell->ending() != "exited with status 0")
        return failure("`{}` {}", line, shell->ending().value_or(""));
    if (before && !before->wait_ended(stop_patience))
        return failure("`{}` has not restarted it", line);
    return {};
}

}  // namespace

Result<std::size_t> up(config::ClusterFile& file, const Selection& selection, Duration timeout,
                       const std::function<void()>& repair) {
    if (selection.host.empty() && selection.only.empty() && !file.is_on_one_machine()) {
        const auto all = file.process_names();
        const auto elsewhere = [&](const auto& name) {
            return file.host_of(name) != file.host_of(all.front());
        };
        if (std::any_of(all.begin(), all.end(), elsewhere)) {
            return failure("{} spans several hosts: say which this is with --host",
                           file.path.string());
        }
    }
    auto names = select(file, file.process_names(), selection);
    if (!names) return tl::unexpected(names.error());
    leave_out_revoked(file, *names);
    const auto port_claim = provision(file);
    if (!port_claim) return tl::unexpected(port_claim.error());
    Children started;
    Result<> loss;
    const Result<> ready =
        start_missing(file, *names, started, timeout)
            .and_then([&] { return wait_ready(file, *names, started, timeout, repair, loss); })
            .and_then([&] { return check_model(file, started, timeout); });
    for (auto& [name, child] : started) ready ? child.release() : child.stop(stop_patience);
    if (ready && !loss) return failure("the nodes are running, but {}", loss.error());
    return ready.map([&] { return started.size(); });
}

Result<std::size_t> down(const config::ClusterFile& file, const Selection& selection) {
    auto rest = select(file, started_here(file), selection);
    if (!rest) return tl::unexpected(rest.error());
    // Gateways go first and adapters next, while their last records can still be saved.
    Names gateways, adapters;
    for (const std::string& name : *rest) {
        if (is_chosen({"gateway"}, name)) gateways.push_back(name);
        if (is_chosen({"exchange", "standby"}, name)) adapters.push_back(name);
    }
    std::erase_if(adapters,
                  [&](const auto& name) { return !LockHolder::find(file.lock_file(name)); });
    std::size_t count = 0;
    for (const Names& group : {gateways, adapters, *rest}) {
        const auto stopped = stop_together(file, group);
        if (!stopped) return tl::unexpected(stopped.error());
        count += *stopped;
    }
    for (const std::string& name : adapters) note_stop(file.lock_file(name));
    return count;
}

Result<std::size_t> restart(config::ClusterFile& file, const Selection& selection,
                            const std::string& command, Duration timeout) {
    auto chosen = select(file, file.process_names(), selection);
    if (!chosen) return tl::unexpected(chosen.error());
    leave_out_revoked(file, *chosen);
    Names names;
    for (const std::string& name : *chosen) {
        const auto holder = LockHolder::find(file.lock_file(name));
        if (!holder) continue;
        if (command.empty() && is_systemd_service(*holder))
            return failure("systemd runs {}: add --with 'systemctl restart headroom@{{}}'", name);
        names.push_back(name);
    }
    if (names.empty()) return failure("there is nothing to restart on this machine");
    // So a file that no node could start with is found before any has stopped.
    if (auto claim = provision(file); !claim) return tl::unexpected(claim.error());
    const Restarter restarter{
        .on_begin = [](const std::string&) {},
        .restart = [&](const std::string& name) -> Result<> {
            if (!command.empty()) return restart_by(command, file, name, timeout);
            return stop_together(file, {name})
                .and_then([&](std::size_t) { return up(file, {.only = {name}}, timeout); })
                .map([](std::size_t) {});
        },
        .on_back =
            [](const std::string& name) {
                fmt::print("{} is back\n", name);
                std::fflush(stdout);
            }};
    return roll(file, names, restarter, timeout).map([&] { return names.size(); });
}

}  // namespace headroom::cluster
