#include "fix_venue/restore_mark.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>

#include "config/files.h"

namespace headroom::fix_venue {
namespace {

// Empty if there is no such file.
std::string identity_of(const std::filesystem::path& path) {
    struct statx facts {};
    if (statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &facts) != 0) return {};
    const statx_timestamp born =
        (facts.stx_mask & STATX_BTIME) != 0 ? facts.stx_btime : statx_timestamp{};
    return fmt::format("{}/{}.{}", facts.stx_ino, born.tv_sec, born.tv_nsec);
}

}  // namespace

std::int64_t when_restored(const std::filesystem::path& folder, std::int64_t now_s) {
    const std::filesystem::path path = folder / "restored";
    std::string identity;
    std::int64_t restored_s = 0;
    if (std::ifstream(path) >> identity >> restored_s && identity != identity_of(path))
        restored_s = now_s;
    // It is a new file at each start, or a restore that copies only what differs would leave it.
    const std::filesystem::path next = folder / "restored.new";
    if (!config::create_folder(folder)) return restored_s;
    std::error_code error;
    std::filesystem::remove(next, error);
    std::ofstream out(next);
    out << identity_of(next) << ' ' << restored_s << ' ' << now_s << '\n' << std::flush;
    if (out && config::sync_path(next)) std::filesystem::rename(next, path, error);
    return restored_s;
}

}  // namespace headroom::fix_venue
