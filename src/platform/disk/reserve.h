// Room that a keeper holds back, as a file of zeros, for the day that its disk is full.
//
// A threshold of free space would not do, as other programs ignore it. Only the ledger's log may
// draw on the file. So orders stop first, while operators' commands and fills are still saved.
#pragma once

#include <filesystem>
#include <mutex>

namespace headroom::disk {

// Safe for any thread.
class Reserve {
public:
    static constexpr std::string_view file_name = "reserve";

    // A twentieth of the file system, if that is less than `bytes_max`.
    Reserve(const std::filesystem::path& folder, std::uint64_t bytes_max);

    // Brings the file up to its size, unless that would take more than half of the free space.
    void refill();
    // False if there was nothing left to give.
    bool release(std::uint64_t bytes);

private:
    std::filesystem::path folder_;
    std::uint64_t bytes_max_;
    std::mutex mutex_;
};

}  // namespace headroom::disk
