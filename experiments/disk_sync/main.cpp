// Times the ways to append to a log and sync it. They take turns, so noise falls on all alike.
//
//   experiment_disk_sync FOLDER
#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <filesystem>
#include <vector>

#include "base/invariant.h"

namespace {

enum class Room { growing, allocated, zeroed };

struct Way {
    const char* name;
    Room room;
    int flags;
};
constexpr std::array ways{
    Way{"buffered, growing file", Room::growing, 0},
    Way{"buffered, fallocate", Room::allocated, 0},
    Way{"buffered, zeros written first", Room::zeroed, 0},
    Way{"direct, growing file", Room::growing, O_DIRECT},
    Way{"direct, fallocate", Room::allocated, O_DIRECT},
    Way{"direct, zeros written first", Room::zeroed, O_DIRECT},
};
constexpr std::size_t writes = 1000;
alignas(4096) std::array<char, 64 << 10> data;

int prepare(const std::filesystem::path& path, const Way& way, std::size_t size) {
    const int file = open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | way.flags, 0600);
    INVARIANT(file >= 0);
    if (way.room == Room::allocated) INVARIANT(fallocate(file, 0, 0, size * writes) == 0);
    for (std::size_t at = 0; way.room == Room::zeroed && at < size * writes; at += data.size()) {
        INVARIANT(pwrite(file, data.data(), data.size(), at) > 0);
    }
    INVARIANT(fsync(file) == 0);
    return file;
}

void measure(const std::filesystem::path& folder, std::size_t size) {
    std::array<int, ways.size()> files{};
    std::array<std::vector<double>, ways.size()> micros;
    const auto path = [&](std::size_t way) { return folder / fmt::format("disk-sync-{}", way); };
    for (std::size_t way = 0; way < ways.size(); ++way) {
        files[way] = prepare(path(way), ways[way], size);
    }
    for (std::size_t at = 0; at < size * writes; at += size) {
        for (std::size_t way = 0; way < ways.size(); ++way) {
            const auto start = std::chrono::steady_clock::now();
            INVARIANT(pwrite(files[way], data.data(), size, at) > 0);
            INVARIANT(fdatasync(files[way]) == 0);
            micros[way].push_back((std::chrono::steady_clock::now() - start).count() * 1e-3);
        }
    }
    for (std::size_t way = 0; way < ways.size(); ++way) {
        std::sort(micros[way].begin(), micros[way].end());
        fmt::print("{:2} KiB  {:30} median {:5.0f} us  p99 {:6.0f} us\n", size >> 10,
                   ways[way].name, micros[way][writes / 2], micros[way][writes * 99 / 100]);
        close(files[way]);
        std::filesystem::remove(path(way));
    }
}

}  // namespace

int main(int argc, char** argv) {
    if (argc != 2) {
        fmt::print(stderr, "usage: experiment_disk_sync FOLDER\n");
        return 2;
    }
    measure(argv[1], 4 << 10);
    measure(argv[1], data.size());
}
