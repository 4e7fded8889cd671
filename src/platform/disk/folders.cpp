#include "disk/folders.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/descriptor.h"
#include "base/system_failure.h"

namespace headroom::disk {

Result<> sync_path(const std::filesystem::path& path) {
    const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    if (!file || fsync(file.get()) != 0) return system_failure(path);
    return {};
}

Result<> create_folder(const std::filesystem::path& folder) {
    std::error_code error;
    const std::filesystem::path whole = std::filesystem::absolute(folder, error);
    if (error) return failure("{}: {}", folder.string(), error.message());
    if (std::filesystem::is_directory(whole, error) || !whole.has_relative_path()) return {};
    if (auto parent = create_folder(whole.parent_path()); !parent) return parent;
    std::filesystem::create_directory(whole, error);
    if (error) return failure("{}: {}", folder.string(), error.message());
    return sync_path(whole.parent_path());
}

Result<> sync_folder(const std::filesystem::path& folder) {
    std::error_code error;
    for (const auto& entry : std::filesystem::directory_iterator(folder, error)) {
        if (auto synced = sync_path(entry.path()); !synced) return synced;
    }
    if (error) return failure("{}: {}", folder.string(), error.message());
    return sync_path(folder);
}

}  // namespace headroom::disk
