// Which process is a node, without a file of process numbers that could go stale.
//
// A running node holds a lock on a file. The kernel drops it when the process ends, however it
// ends, and tells anyone who holds it.
#pragma once

#include <filesystem>

#include "base/descriptor.h"
#include "base/result.h"
#include "base/units.h"

namespace headroom::cluster {

// Keep the descriptor for the process's life, and never open the file again in it.
Result<Descriptor> take_node_lock(const std::filesystem::path& path);

// The file keeps this note from an operator's stop until the node next takes the lock.
void note_stop(const std::filesystem::path& path);
bool was_stopped(const std::filesystem::path& path);

class LockHolder {
public:
    static std::optional<LockHolder> find(const std::filesystem::path& path);

    [[nodiscard]] int pid() const { return pid_; }
    // It reaches the holder or nobody, even if the number has been reused since.
    Result<> signal(int number) const;
    [[nodiscard]] bool wait_ended(Duration timeout) const;

private:
    LockHolder(int pid, Descriptor process) : pid_(pid), process_(std::move(process)) {}

    int pid_;
    Descriptor process_;
};

}  // namespace headroom::cluster
