#include "config/files.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>

#include "base/descriptor.h"
#include "base/system_failure.h"

namespace headroom::config {
namespace {

namespace fs = std::filesystem;

fs::path folder_of(const fs::path& path) { return fs::absolute(path).parent_path(); }

enum class IfPresent : std::uint8_t { replace, keep };

bool give_name(const std::string& draft, const fs::path& path, IfPresent if_present) {
    if (if_present == IfPresent::replace) return rename(draft.c_str(), path.c_str()) == 0;
    return (link(draft.c_str(), path.c_str()) == 0 || errno == EEXIST) &&
           unlink(draft.c_str()) == 0;
}

Result<> write_whole(const fs::path& path, std::string_view contents, Readers readers,
                     IfPresent if_present) {
    if (auto created = create_folder(folder_of(path)); !created) return created;
    std::string draft = path.string() + ".XXXXXX";
    const Descriptor file(mkostemp(draft.data(), O_CLOEXEC));
    if (!file) return system_failure(path);
    while (!contents.empty()) {
        const ssize_t count = write(file.get(), contents.data(), contents.size());
        if (count < 0) break;
        contents.remove_prefix(count);
    }
    if (!contents.empty() || fchmod(file.get(), readers == Readers::owner ? 0600 : 0644) != 0 ||
        fsync(file.get()) != 0 || !give_name(draft, path, if_present)) {
        auto error = system_failure(path);
        unlink(draft.c_str());
        return error;
    }
    return sync_path(folder_of(path));
}

}  // namespace

Result<bool> is_present(const fs::path& path) {
    struct stat status {};
    if (lstat(path.c_str(), &status) == 0) return true;
    if (errno == ENOENT || errno == ENOTDIR) return false;
    return system_failure(path);
}

Result<std::string> read_file(const fs::path& path, std::size_t bytes_max) {
    const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file) return system_failure(path);
    std::string contents;
    std::array<char, 1 << 16> block;
    while (const ssize_t count = read(file.get(), block.data(), block.size())) {
        if (count < 0) return system_failure(path);
        contents.append(block.data(), count);
        if (contents.size() > bytes_max) {
            return failure("{}: is larger than {} bytes", path.string(), bytes_max);
        }
    }
    return contents;
}

Result<> replace_file(const fs::path& path, std::string_view contents, Readers readers) {
    return write_whole(path, contents, readers, IfPresent::replace);
}

Result<> create_file(const fs::path& path, std::string_view contents, Readers readers) {
    return write_whole(path, contents, readers, IfPresent::keep);
}

Result<> create_private_folder(const fs::path& folder) {
    const fs::path plain = folder.has_filename() ? folder : folder.parent_path();
    if (auto created = create_folder(folder_of(plain)); !created) return created;
    struct stat link {
    }, target{};
    const bool is_new = mkdir(plain.c_str(), 0700) == 0;
    if ((!is_new && errno != EEXIST) || lstat(plain.c_str(), &link) != 0 ||
        stat(plain.c_str(), &target) != 0) {
        return system_failure(plain);
    }
    if (auto synced = is_new ? sync_path(folder_of(plain)) : Result<>{}; !synced) return synced;
    if (!S_ISDIR(target.st_mode)) return failure("{}: is not a folder", plain.string());
    for (const uid_t owner : {link.st_uid, target.st_uid}) {
        if (owner != geteuid() && owner != 0) {
            return failure("{}: belongs to another user", plain.string());
        }
    }
    return {};
}

}  // namespace headroom::config
