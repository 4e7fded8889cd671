#include "bench/scratch.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <thread>

namespace headroom::bench {
namespace {

namespace fs = std::filesystem;

fs::path make_folder(const fs::path& parent) {
    std::string name = fs::absolute(parent) / "headroom-bench-XXXXXX";
    if (mkdtemp(name.data()) == nullptr) {
        throw std::system_error(errno, std::generic_category(),
                                "can't make a folder in " + parent.string());
    }
    return name;
}

std::uint64_t free_bytes(const fs::path& folder) {
    std::error_code error;
    const fs::space_info space = fs::space(folder, error);
    return error ? 0 : space.available;
}

bool is_named_by_a_process(const fs::path& folder) {
    std::error_code error;
    for (fs::directory_iterator at("/proc", error), end; !error && at != end; at.increment(error)) {
        std::string words;
        std::getline(std::ifstream(at->path() / "cmdline"), words);
        if (words.find(folder.string()) != std::string::npos) return true;
    }
    return false;
}

// After a kill the nodes are still dying, and may add a file or make their folder again.
void remove_patiently(const fs::path& folder) {
    for (int attempt = 0; attempt < 50; ++attempt) {
        const bool in_use = is_named_by_a_process(folder);
        std::error_code error;
        fs::remove_all(folder, error);
        if (!error && !in_use) return;
        std::this_thread::sleep_for(std::chrono::milliseconds(100));
    }
}

}  // namespace

std::uint64_t memory_bytes(std::string_view key) {
    std::ifstream lines("/proc/meminfo");
    for (std::string line; std::getline(lines, line);) {
        if (line.starts_with(key)) return std::stoull(line.substr(key.size() + 1)) * 1024;
    }
    return 0;
}

Scratch::Scratch(fs::path disk_parent, std::uint64_t bulk_bytes) {
    if (disk_parent.empty()) {
        const char* chosen = std::getenv("TMPDIR");
        disk_parent = chosen != nullptr && *chosen != '\0' ? chosen : "/var/tmp";
    }
    const fs::path memory = "/dev/shm";
    const bool fits_memory =
        bulk_bytes < std::min(free_bytes(memory), memory_bytes("MemAvailable") / 4 * 3);
    if (!fits_memory && fs::exists(disk_parent) && bulk_bytes > free_bytes(disk_parent)) {
        throw std::runtime_error(fmt::format(
            "this run needs about {} MiB, which fit neither in {} nor in {}; try a smaller one",
            bulk_bytes >> 20, memory.string(), disk_parent.string()));
    }
    folders_.push_back(make_folder(disk_parent));
    if (fits_memory) folders_.push_back(make_folder(memory));
    start_janitor();
}

void Scratch::start_janitor() {
    std::array<int, 2> ends{};
    if (pipe2(ends.data(), O_CLOEXEC) != 0 || (janitor_ = fork()) < 0) {
        throw std::system_error(errno, std::generic_category(), "can't start a process");
    }
    if (janitor_ != 0) {
        close(ends[0]);
        lifeline_ = ends[1];
        return;
    }
    // Ctrl-C, and a kill of the driver's whole group, must miss it.
    setsid();
    close(ends[1]);
    char nothing = 0;
    while (read(ends[0], &nothing, 1) < 0 && errno == EINTR) {
    }
    for (const fs::path& folder : folders_) remove_patiently(folder);
    _exit(0);
}

Scratch::~Scratch() {
    close(lifeline_);
    waitpid(janitor_, nullptr, 0);
}

}  // namespace headroom::bench
