#include "cluster/rig.h"
#include "directory/member.h"

namespace headroom::cluster {
namespace {

using AddedKeeper = ClusterTest;

TEST_F(AddedKeeper, IsLeftOutOfAGatewaysJournalsUntilItRuns) {
    config::ClusterFile file{.etcd_members = 0};
    file.settings.topology.keepers = 4;
    create(file);
    const auto keepers_used = [&] {
        return must(directory::Member::join(cluster_->file(), {Role::gateway, 0}))
            ->settings()
            .topology.keepers;
    };
    start({"keeper:0"});
    EXPECT_TRUE(eventually([&] { return keepers_used() == 3; }));
    start({"keeper:3"});
    EXPECT_TRUE(eventually([&] { return keepers_used() == 4; }));
}

}  // namespace
}  // namespace headroom::cluster
