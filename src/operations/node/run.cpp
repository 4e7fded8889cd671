#include "node/run.h"

#include <fcntl.h>
#include <sys/resource.h>

#include <csignal>

#include "cluster/cpus.h"
#include "cluster/node_lock.h"
#include "cluster/provision.h"
#include "config/founding.h"
#include "node/etcd_member.h"
#include "node/roles.h"
#include "node/venue_role.h"

namespace headroom::node {
namespace {

// A ledger has up to two connections for each gateway, and the usual soft limit is 1,024.
void allow_many_descriptors() {
    rlimit limit{};
    if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
    // The kernel doubles its table of them as needed. Once there are threads, that stops the one
    // that accepts a caller for tens of milliseconds or more.
    const rlim_t expected = std::min<rlim_t>(limit.rlim_cur, 4 * gateways_max);
    const Descriptor high(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, static_cast<int>(expected) - 1));
}

Result<> confine(const std::vector<int>& cpus) {
    if (cluster::run_on(cpus)) return {};
    return failure("this machine has none of its CPUs");
}

// The full check of the reference files is for the first start, before they are pinned.
Result<Descriptor> prepare(config::ClusterFile& file) {
    return config::is_founded(file) ? config::found(file) : cluster::provision(file);
}

}  // namespace

Result<> run(config::ClusterFile file, const std::string& name) {
    const auto names = file.process_names();
    if (std::count(names.begin(), names.end(), name) == 0) {
        return failure(
            "{} has no node \"{}\"; names look like ledger:0, and [topology] has the counts",
            file.path.string(), name);
    }
    file.acts_as = runtime::parse_node(name);
    const auto port_claim = prepare(file);
    if (!port_claim) return tl::unexpected(port_claim.error());
    const auto lock = cluster::take_node_lock(file.lock_file(name));
    if (!lock) return failure("{}: {}", name, lock.error());
    allow_many_descriptors();
    // Past a limit on file size, a call should fail as on a full disk, and not end the process.
    std::signal(SIGXFSZ, SIG_IGN);
    return confine(file.cpus_of(name))
        .and_then([&] {
            const auto node = runtime::parse_node(name);
            if (node && is_adapter(file, *node)) return run_adapter(file, *node, *lock);
            if (node) return run_role(file, *node);
            const auto parts = runtime::split_numbered(name).value_or(runtime::NumberedName{});
            return run_etcd_member(file, parts.number);
        })
        .map_error([&](const std::string& error) { return name + ": " + error; });
}

}  // namespace headroom::node
