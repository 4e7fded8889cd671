// The journal::Disk of a real node: a folder, and one thread for each lane. Any may start a job.
#pragma once

#include <filesystem>
#include <functional>

#include "base/result.h"
#include "base/units.h"
#include "journal/disk.h"

namespace headroom::disk {

class FileDisk : public journal::Disk {
public:
    // A non-blocking eventfd, readable once a job has finished. Read it, then tick the node.
    [[nodiscard]] virtual int wake_descriptor() const = 0;
    // A job has found that the path no longer leads to the folder that was locked, as when a disk
    // is mounted over it. Such jobs fail, and the node must start again.
    [[nodiscard]] virtual bool is_displaced() const = 0;
};

// Called from the disk's threads: how long to hold each job back, to rehearse a slow disk.
using Delay = std::function<Duration()>;

// Creates the folder if need be, and locks it against other processes. With `reserve_bytes`,
// see reserve.h.
Result<std::unique_ptr<FileDisk>> open_file_disk(const std::filesystem::path& folder,
                                                 Delay delay = {}, std::uint64_t reserve_bytes = 0,
                                                 journal::Owner owner = {});

}  // namespace headroom::disk
