#include "node/venue_role.h"

#include <fcntl.h>

#include "base/system_failure.h"
#include "fix_venue/link.h"

namespace headroom::node {

bool is_adapter(const config::ClusterFile& file, NodeId node) {
    const auto found = file.placements.find(node_name(node));
    return found != file.placements.end() && found->second.is_adapter();
}

Result<> run_adapter(const config::ClusterFile& file, NodeId self, const Descriptor& lock) {
    const config::Placement& placement = file.placements.at(node_name(self));
    const config::Path folder = file.path.parent_path();
    if (placement.venue_file.empty()) {
        const std::string script = "exec " + placement.command + " \"$1\" \"$2\"";
        if (fcntl(lock.get(), F_SETFD, 0) == 0 && chdir(folder.c_str()) == 0) {
            execl("/bin/sh", "sh", "-c", script.c_str(), "sh", file.path.c_str(),
                  std::to_string(self.index).c_str(), nullptr);
        }
        return failure("can't run its command: {}", last_error());
    }
    return fix_venue::load_venue_file(folder / placement.venue_file).map([&](const auto& venue) {
        adapter::Adapter adapter({file.path, self.index});
        fix_venue::run_link(adapter, venue);
    });
}

}  // namespace headroom::node
