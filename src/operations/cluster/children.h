// The nodes of one cluster that this process has started, by name.
#pragma once

#include <functional>

#include "cluster/child.h"
#include "config/cluster_file.h"

namespace headroom::cluster {

// A node that is told to stop is killed after this long.
inline constexpr Duration stop_patience = 10s;

// `headroom node NAME FILE`, with the node's log and CPUs.
Launch node_launch(const config::ClusterFile& file, const config::Path& program,
                   const std::string& name);
config::Path own_program();

// Whether `choices` has the name or its role: both "gateway:1" and "gateway" choose gateway:1.
bool is_chosen(const std::vector<std::string>& choices, const std::string& name);

using Children = std::map<std::string, Child>;

// Fails, quoting its log, if one has ended. Take a child out of the map before ending it.
Result<> check_running(const config::ClusterFile& file, Children& children);

// Tells whoever waits what is still missing, on standard error, after a few seconds and then now
// and again.
class Reminder {
public:
    Reminder();
    void on_missing(std::string_view what);

private:
    Instant began_;
    Duration due_after_ = 5s;
};

// Repeats `attempt`, which should take a moment, until it succeeds. It gives up at once if a child
// ends, and with the last error when the time is up.
Result<> wait_for(const config::ClusterFile& file, Children& children, Duration timeout,
                  const std::function<Result<>()>& attempt);

}  // namespace headroom::cluster
