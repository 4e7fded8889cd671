// The blocking system calls behind each kind of disk job.
#pragma once

#include <filesystem>
#include <utility>

#include "base/descriptor.h"
#include "base/result.h"
#include "disk/reserve.h"
#include "journal/disk.h"

namespace headroom::disk {

// Syncs what a killed process left unsynced, since its successor will vouch for all that it reads,
// and removes unfinished replacements.
Result<> settle(const std::filesystem::path& folder, int folder_descriptor);

// For one thread.
class Files {
public:
    Files(std::filesystem::path folder, int folder_descriptor, Reserve& reserve)
        : folder_(std::move(folder)), folder_descriptor_(folder_descriptor), reserve_(reserve) {}

    Result<> perform(journal::DiskJob& job);
    // For any thread. See FileDisk::is_displaced().
    [[nodiscard]] bool is_displaced() const { return displaced_; }

private:
    Result<> check_place();
    Result<> act(journal::DiskJob& job);
    Result<> write(const journal::DiskJob& job);
    Result<> reserve(const journal::DiskJob& job);
    Result<> replace(const journal::DiskJob& job);
    Result<> remove(const journal::DiskJob& job);
    Result<> read(journal::DiskJob& job);
    Result<> gather(journal::DiskJob& job);
    Result<> list(journal::DiskJob& job);
    Result<> sync_folder();

    std::filesystem::path folder_;
    int folder_descriptor_;
    Reserve& reserve_;
    std::atomic<bool> displaced_{false};
    // A lane writes to one file for a long time, so that file stays open.
    std::string written_name_;
    Descriptor written_;
    Buffer staging_;
};

}  // namespace headroom::disk
