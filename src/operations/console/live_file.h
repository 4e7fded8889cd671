// The console's cluster file, with the nodes that the directory has shown to be added since.
#pragma once

#include <mutex>

#include "operate/session.h"

namespace headroom::console {

// For any thread.
class LiveFile {
public:
    explicit LiveFile(const operate::Session& first)
        : file_(first.file()), founding_(first.reference()) {}

    void set_topology(const Topology& topology);
    [[nodiscard]] config::ClusterFile get() const;
    [[nodiscard]] const std::shared_ptr<const Reference>& founding() const { return founding_; }
    [[nodiscard]] Result<operate::Session> open_session() const;
    // Replaces a session that was opened before a node was added.
    void renew(operate::Session& session) const;

private:
    mutable std::mutex mutex_;
    config::ClusterFile file_;
    const std::shared_ptr<const Reference> founding_;
};

}  // namespace headroom::console
