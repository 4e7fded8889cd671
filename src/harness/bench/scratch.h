// A run's temporary folders. They are removed however the run ends, by SIGKILL too.
#pragma once

#include <filesystem>
#include <vector>

namespace headroom::bench {

class Scratch {
public:
    // Call it before starting any thread. An empty `disk_parent` means $TMPDIR, or else /var/tmp,
    // since /tmp is often memory, where a sync costs nothing. Throws std::runtime_error.
    Scratch(std::filesystem::path disk_parent, std::uint64_t bulk_bytes);
    ~Scratch();
    Scratch(const Scratch&) = delete;
    Scratch& operator=(const Scratch&) = delete;

    // For the nodes' own data.
    [[nodiscard]] const std::filesystem::path& disk() const { return folders_.front(); }
    // For schedules, rings and the history: in memory if they fit, so as not to compete with the
    // keepers for the disk.
    [[nodiscard]] const std::filesystem::path& bulk() const { return folders_.back(); }

private:
    void start_janitor();

    std::vector<std::filesystem::path> folders_;
    int lifeline_ = -1;  // The janitor process cleans up when this pipe closes.
    int janitor_ = 0;
};

// MemAvailable or MemTotal, from /proc/meminfo.
std::uint64_t memory_bytes(std::string_view key);

}  // namespace headroom::bench
