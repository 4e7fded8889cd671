// Looks at the cluster only when someone asks, and at most about once a second for all of them,
// since a shard's view of its accounts costs its leader time that it would spend on budgets.
#pragma once

#include <future>
#include <mutex>

#include "console/live_file.h"
#include "console/snapshot.h"
#include "directory/directory.h"

namespace headroom::console {

class Monitor {
public:
    Monitor(const LiveFile& live, operate::Session session);

    // For any thread. It waits for a new look if the last one is too old.
    std::shared_ptr<const Snapshot> latest();
    // So that whoever has just given a command sees its effect.
    void expire() { expired_ = true; }

private:
    struct EtcdMember {
        std::future<Result<directory::Listing>> asking;
        std::optional<bool> up;
    };

    void take_answer(EtcdMember& member, Duration wait);
    void look_at_directory(Snapshot& snapshot);
    void look_at_nodes(Snapshot& snapshot);
    void look_at_shards(Snapshot& snapshot);
    void look_at_credit(Snapshot& snapshot);

    const LiveFile& live_;
    std::mutex mutex_;
    operate::Session session_;
    std::set<NodeId> nodes_;
    std::vector<EtcdMember> etcd_;
    Instant etcd_due_;
    std::shared_ptr<const Snapshot> snapshot_ = std::make_shared<Snapshot>();
    Instant counted_at_;
    Instant fresh_until_;
    // Cleared before a look, so that a command which ends during that look expires it too.
    std::atomic<bool> expired_ = false;
};

}  // namespace headroom::console
