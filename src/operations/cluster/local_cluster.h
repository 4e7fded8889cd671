// A real cluster of child processes on this machine, with faults, for the bench and for tests.
//
// Nodes are named as in faults.csv: "keeper:1", "etcd:0". The index is taken modulo the number of
// such nodes. "ledger:leader" is the leader of shard 0 or, for start, resume and heal, the node
// that the name last hit. Children die with this process. One thread at a time may use the object.
#pragma once

#include <functional>

#include "config/cluster_file.h"
#include "protocol/operator.h"
#include "runtime/client.h"
#include "runtime/faults.h"

namespace headroom::cluster {

struct LocalOptions {
    // The `headroom` program. Empty: the one beside the running program.
    config::Path program;
    // Gives a node's command line, or nothing for the usual `headroom node NAME FILE`.
    std::function<std::vector<std::string>(const std::string& name)> command;
    // The cluster spans several machines, and this object starts only the nodes on the file's
    // `host`.
    bool is_part = false;
    // Gives words to go before a node's command line, which put it where its host's address is.
    // The hosts then need not be loopback.
    std::function<std::vector<std::string>(const std::string& name)> way_in{};
};

class LocalCluster {
public:
    // Picks free ports, creates the secret, and writes FOLDER/cluster.toml, with fault hooks on.
    // Relative paths in `file` start at `folder`; the reference files must be there already.
    static Result<std::unique_ptr<LocalCluster>> create(config::ClusterFile file,
                                                        const config::Path& folder,
                                                        LocalOptions options = {});
    // Kills every child and removes the rings. The folder stays.
    virtual ~LocalCluster() = default;

    [[nodiscard]] virtual const config::ClusterFile& file() const = 0;
    virtual runtime::Client& client() = 0;

    // Starts all that is not running, except the roles named, such as {"gateway", "feed"}.
    virtual Result<> start_all(const std::vector<std::string>& except_roles = {}) = 0;
    // Until every shard has a leader that has done its opening runs. If a child exits by itself,
    // both waits fail at once and quote the end of its log.
    virtual Result<> wait_opened(Duration timeout) = 0;
    // Until every gateway is ready, and those that are children take clients.
    virtual Result<> wait_gateways_ready(Duration timeout) = 0;
    virtual Result<NodeId> leader(std::uint32_t shard, Duration timeout = 2s) = 0;
    virtual Result<ShardView> view(const ShardQuery& query, Duration timeout = 2s) = 0;

    // Each of these does nothing if the node is in that state already.
    virtual Result<> start(std::string_view node) = 0;
    virtual Result<> kill(std::string_view node) = 0;  // SIGKILL, and waits until it is gone.
    virtual Result<> stop(std::string_view node) = 0;  // SIGTERM first.
    virtual Result<> pause(std::string_view node) = 0;
    virtual Result<> resume(std::string_view node) = 0;
    // etcd has no hooks, so a cut pauses that member until it is healed.
    virtual Result<> cut(std::string_view node) = 0;
    virtual Result<> inject(std::string_view node, const runtime::Faults& faults) = 0;
    virtual Result<> heal(std::string_view node) = 0;  // Ends a cut and all injected faults.
    virtual Result<> wipe(std::string_view node) = 0;  // Kills it; empties its disk and its rings.
    // Copies its disk, pausing it meanwhile.
    virtual Result<> snapshot(std::string_view node) = 0;
    // Kills it and puts the last snapshot back. With none, the older disk is the empty one.
    virtual Result<> rollback(std::string_view node) = 0;

    // The plain name behind "ledger:leader" or an index past the end.
    virtual Result<std::string> resolve(std::string_view node) = 0;
    virtual int pid(std::string_view node) = 0;  // Zero if it is not running.
    // Fails, quoting its log, if a child has ended that was not told to.
    virtual Result<> check_children() = 0;
};

}  // namespace headroom::cluster
