#include "bench/cpu_meter.h"

#include <fmt/core.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <optional>
#include <sstream>
#include <utility>

namespace headroom::bench {
namespace {

struct Thread {
    int id = 0;
    std::string name;
    double seconds = 0;
};

// The line is "id (name) ...", and the 12th and 13th fields after the name are its CPU time.
std::optional<Thread> read_thread(const std::filesystem::path& folder) {
    std::ifstream file(folder / "stat");
    std::string line;
    if (!std::getline(file, line)) return std::nullopt;
    const std::size_t name_begin = line.find('(') + 1;
    const std::size_t name_end = line.rfind(')');
    std::istringstream fields(line.substr(name_end + 1));
    std::string skipped;
    for (int field = 0; field < 11; ++field) fields >> skipped;
    double user = 0;
    double system = 0;
    if (!(fields >> user >> system)) return std::nullopt;
    return Thread{std::stoi(line), line.substr(name_begin, name_end - name_begin),
                  (user + system) / static_cast<double>(sysconf(_SC_CLK_TCK))};
}

// A player checks on its main thread, so whatever other threads the library starts are the agent's.
std::string key_of(std::string_view role, const Thread& thread, int pid) {
    if (role == "gateway") return thread.id == pid ? "checks" : "agents";
    if (role == "ledger") return thread.name == "hr-lender" ? "lenders" : "leaders";
    if (role == "prices") return "relays";
    const bool is_plural = role == "keeper" || role == "exchange";
    return fmt::format("{}{}", role, is_plural ? "s" : "");
}

}  // namespace

void CpuMeter::read(std::string_view node, int pid) {
    const std::string_view role = node.substr(0, node.find(':'));
    std::error_code gone;
    for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", pid), gone), end;
         task != end; task.increment(gone)) {
        const auto thread = read_thread(task->path());
        if (!thread) continue;
        const double before = std::exchange(seconds_by_thread_[thread->id], thread->seconds);
        // Less than before means that a new thread has an old one's number.
        seconds_[key_of(role, *thread, pid)] +=
            thread->seconds - (before <= thread->seconds ? before : 0);
    }
}

CoresUsed CpuMeter::cores_over(double seconds) const {
    CoresUsed cores = seconds_;
    for (auto& [key, used] : cores) used /= seconds;
    return cores;
}

}  // namespace headroom::bench
