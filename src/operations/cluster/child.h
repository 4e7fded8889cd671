// A process that this one started.
#pragma once

#include <filesystem>
#include <vector>

#include "base/result.h"
#include "base/units.h"

namespace headroom::cluster {

struct Launch {
    std::vector<std::string> command;  // The first word is looked up in PATH.
    std::filesystem::path log;         // Output is appended here. Empty: where ours goes.
    std::vector<int> cpus;
    // Signals then reach what the child has started too, and a terminal's Ctrl-C reaches neither.
    bool own_group = true;
    // The kernel kills the child when the *thread* that started it ends.
    bool dies_with_thread = true;
    int socket = -1;  // If set, its standard input and output.
};

// An unreaped child's number can't be reused, so its signals never reach a stranger.
class Child {
public:
    static Result<Child> start(const Launch& launch);
    Child() = default;
    Child(Child&& other) noexcept { *this = std::move(other); }
    Child& operator=(Child&& other) noexcept;
    ~Child() { kill(); }

    [[nodiscard]] int pid() const { return pid_; }  // Zero once it is known to have ended.
    // How it ended, such as "exited with status 1", or nothing while it runs.
    std::optional<std::string> ending();
    void signal(int number) const;
    void pause() const;  // Returns once it has stopped.
    void kill();
    void stop(Duration patience);  // SIGTERM, and SIGKILL when patience runs out.
    void release() { pid_ = 0; }   // Leaves it running.

private:
    void reap(int options);

    int pid_ = 0;
    bool own_group_ = false;
    std::string ending_ = "is not running";
};

// The last few lines of a log, indented, to follow an error message.
std::string log_tail(const std::filesystem::path& log);

}  // namespace headroom::cluster
