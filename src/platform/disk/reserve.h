// Room that a keeper holds back, as a file of zeros, for the day that its disk is full.
//
// A threshold of free space would not do, as other programs ignore it. Once a write has drawn on
// the file, the keeper takes no more orders, so it lasts for fills and operators' commands. See
// journal/rationing.h. An archiver has one for its checkpoints.
#pragma once

#include <atomic>
#include <filesystem>
#include <mutex>

#include "journal/disk.h"

namespace headroom::disk {

// Safe for any thread.
class Reserve {
public:
    static constexpr std::string_view file_name = "reserve";

    // A twentieth of the file system, if that is less than `bytes_max`.
    Reserve(const std::filesystem::path& folder, std::uint64_t bytes_max);

    // Brings the file up to its size, if as much again would still be free.
    void refill();
    // False if there was nothing left to give. The last eighth is only for the urgent lane.
    bool release(std::uint64_t bytes, journal::Lane lane);
    // What a write has left unused of that must not go to another program.
    void take_back();
    [[nodiscard]] journal::Room room() const { return room_; }

private:
    [[nodiscard]] std::uint64_t held() const;
    void grow_to(std::uint64_t bytes);
    void note_room();

    std::filesystem::path folder_;
    std::uint64_t bytes_max_;
    std::uint64_t wanted_ = 0;
    std::mutex mutex_;
    std::atomic<journal::Room> room_{journal::Room::ample};
};

}  // namespace headroom::disk
