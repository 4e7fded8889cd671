#include "node/node_disk.h"

#include <sys/eventfd.h>

#include "config/founding.h"
#include "disk/file_disk.h"

namespace headroom::node {

Result<> with_disk(const config::ClusterFile& file, runtime::Loop& loop,
                   const std::function<void(journal::Disk&)>& run, std::uint64_t reserve_bytes) {
    const config::Path folder = file.disk_folder(loop.self());
    const auto is_old = config::predates_ids(file);
    if (!is_old) return tl::unexpected(is_old.error());
    const auto claim =
        loop.self().role == Role::keeper ? config::claim_keepers_folder : config::claim_folder;
    const auto opened = config::cluster_id(file).and_then([&](config::ClusterId cluster) {
        return claim(folder, cluster).and_then([&] {
            return disk::open_file_disk(folder, [&loop] { return loop.disk_delay(); },
                                        reserve_bytes, {cluster, *is_old});
        });
    });
    if (!opened) return tl::unexpected(opened.error());
    disk::FileDisk& disk = **opened;
    loop.watch(disk.wake_descriptor(), [&] {
        eventfd_t count = 0;
        eventfd_read(disk.wake_descriptor(), &count);
        if (disk.is_displaced()) loop.stop();
    });
    run(disk);
    if (!disk.is_displaced()) return {};
    return failure("{} was mounted over, unmounted or removed while this node ran; start it again",
                   folder.string());
}

}  // namespace headroom::node
