#include "console/live_file.h"

namespace headroom::console {

void LiveFile::set_topology(const Topology& topology) {
    const std::lock_guard lock(mutex_);
    file_.settings.topology = topology;
}

config::ClusterFile LiveFile::get() const {
    const std::lock_guard lock(mutex_);
    return file_;
}

Result<operate::Session> LiveFile::open_session() const {
    return operate::Session::open(get(), founding_);
}

void LiveFile::renew(operate::Session& session) const {
    if (session.file().process_names() == get().process_names()) return;
    if (auto fresh = open_session()) session = std::move(*fresh);
}

}  // namespace headroom::console
