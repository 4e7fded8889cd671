#include "node/node_disk.h"

#include <sys/eventfd.h>

#include "config/founding.h"
#include "disk/file_disk.h"

namespace headroom::node {

Result<> with_disk(const config::ClusterFile& file, runtime::Loop& loop,
                   const std::function<void(journal::Disk&)>& run, std::uint64_t reserve_bytes) {
    const config::Path folder = file.disk_folder(loop.self());
    const auto opened = config::cluster_id(file).and_then([&](config::ClusterId cluster) {
        return config::claim_folder(folder, cluster).and_then([&] {
            return disk::open_file_disk(
                folder, [&loop] { return loop.disk_delay(); }, reserve_bytes, cluster);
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
