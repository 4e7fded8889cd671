#include "config/identity.h"

#include <fcntl.h>
#include <sys/file.h>

#include <charconv>

#include "base/system_failure.h"
#include "config/files.h"

namespace headroom::config {
namespace {

constexpr std::size_t cluster_digits = 16;

Path stamp_path(const Path& folder) { return folder / "cluster-id"; }

// Zero if the folder has no stamp.
Result<ClusterId> read_stamp(const Path& folder) {
    const Path path = stamp_path(folder);
    return is_present(path).and_then([&](bool present) -> Result<ClusterId> {
        if (!present) return 0;
        auto cluster = read_file(path, 4096).map(parse_cluster);
        if (cluster != ClusterId{0}) return cluster;
        return failure("{} is damaged; if the folder is this cluster's, delete that file",
                       path.string());
    });
}

Result<> write_stamp(const Path& folder, ClusterId cluster) {
    return replace_file(stamp_path(folder), cluster_text(cluster) + "\n", Readers::everyone);
}

bool is_in_use(const Path& ring) {
    const Descriptor file(open(ring.c_str(), O_RDONLY | O_CLOEXEC));
    return file && flock(file.get(), LOCK_SH | LOCK_NB) != 0;
}

}  // namespace

std::string cluster_text(ClusterId cluster) { return fmt::format("{:016x}", cluster); }

ClusterId parse_cluster(std::string_view text) {
    ClusterId cluster = 0;
    const char* end = std::from_chars(text.data(), text.data() + text.size(), cluster, 16).ptr;
    return end - text.data() == cluster_digits ? cluster : 0;
}

Result<bool> is_claimed(const Path& folder) { return is_present(stamp_path(folder)); }

Result<> claim_folder(const Path& folder, ClusterId cluster) {
    return read_stamp(folder).and_then([&](ClusterId stamped) -> Result<> {
        if (stamped == 0) {
            return write_stamp(folder, cluster).and_then([&] {
                return sync_path(folder.parent_path());
            });
        }
        if (stamped == cluster) return {};
        return failure(
            "{} holds the files of another cluster, {}, and this is {}; move the folder away, or "
            "put this cluster's in its place",
            folder.string(), cluster_text(stamped), cluster_text(cluster));
    });
}

Result<> claim_keepers_folder(const Path& folder, ClusterId cluster) {
    return read_stamp(folder).and_then([&](ClusterId stamped) -> Result<> {
        std::error_code error;
        for (std::filesystem::directory_iterator at(folder, error), end; !error && at != end;
             at.increment(error)) {
            if (stamped == 0 && at->path().extension() == ".log") return {};
        }
        if (error && error != std::errc::no_such_file_or_directory) {
            return failure("{}: {}", folder.string(), error.message());
        }
        return claim_folder(folder, cluster);
    });
}

Result<> claim_rings(const ClusterFile& file, ClusterId cluster) {
    const Path root = file.rings_root();
    return read_stamp(root).and_then([&](ClusterId stamped) -> Result<> {
        if (stamped == cluster) return {};
        return (stamped == 0 ? Result<>{} : set_rings_aside(file)).and_then([&] {
            return write_stamp(root, cluster);
        });
    });
}

Result<> set_rings_aside(const ClusterFile& file) {
    const Path root = file.rings_root();
    std::vector<Path> used;
    for (std::uint32_t gateway = 0; gateway < gateways_max; ++gateway) {
        const Path folder = file.gateway_ring_folder(gateway);
        const auto present = is_present(folder / "ring");
        if (!present) return tl::unexpected(present.error());
        if (!*present) continue;
        if (is_in_use(folder / "ring")) {
            return failure("another cluster's gateway is running on {}; name another ring_folder",
                           folder.string());
        }
        used.push_back(folder);
    }
    std::string aside = root / "of-another-cluster-XXXXXX";
    if (!used.empty() && mkdtemp(aside.data()) == nullptr) return system_failure(root);
    for (const Path& folder : used) {
        if (std::rename(folder.c_str(), (aside / folder.filename()).c_str()) != 0) {
            return system_failure(folder);
        }
    }
    if (unlink(stamp_path(root).c_str()) != 0 && errno != ENOENT) return system_failure(root);
    return {};
}

}  // namespace headroom::config
