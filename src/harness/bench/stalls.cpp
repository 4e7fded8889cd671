#include "bench/stalls.h"

#include <csignal>
#include <fstream>

#include "runtime/clock.h"

namespace headroom::bench {
namespace {

constexpr Duration machine_stall_min = 10ms;
constexpr double machine_stall_spread = 10;  // The longest over the shortest.

// The line is "id (name) state ...".
bool is_paused(int pid) {
    std::string line;
    std::getline(std::ifstream(fmt::format("/proc/{}/stat", pid)), line);
    return line.find(") T ") != std::string::npos;
}

// A player tells this from the end of a fault's pause by the way that it was sent.
void end_stall(int pid) { sigqueue(pid, SIGCONT, {}); }

}  // namespace

Stalls::Stalls(cluster::LocalCluster& cluster, MockNetwork& network, double per_s,
               std::uint64_t seed)
    : cluster_(cluster), network_(network), per_s_(per_s), dice_(seed) {}

void Stalls::let_loose() {
    hold_off();
    std::vector<Victim> victims;
    for (const std::string& name : cluster_.file().process_names()) {
        if (const int pid = cluster_.pid(name); pid != 0 && !is_paused(pid))
            victims.push_back({&network_.tunnel_of(name), pid});
    }
    thread_ = std::jthread([this, victims](const std::stop_token& stop) mutable {
        run(stop, victims);
        for (const Victim& victim : victims) {
            if (victim.is_stopped) end_stall(victim.pid);
        }
    });
}

void Stalls::run(const std::stop_token& stop, std::vector<Victim>& victims) {
    const auto calm = [&] {
        return Duration(std::llround(1e9 * std::exponential_distribution(per_s_)(dice_)));
    };
    std::multimap<Instant, Victim*> changes;
    for (Victim& victim : victims) changes.emplace(runtime::now() + calm(), &victim);
    std::mutex mutex;
    std::unique_lock lock(mutex);
    std::condition_variable_any never;
    while (!changes.empty()) {
        auto change = changes.extract(changes.begin());
        never.wait_for(lock, stop, change.key() - runtime::now(), [] { return false; });
        if (stop.stop_requested()) return;
        Victim& victim = *change.mapped();
        const Instant now = runtime::now();
        victim.is_stopped = !victim.is_stopped;
        if (victim.is_stopped) {
            const double times =
                std::pow(machine_stall_spread, std::uniform_real_distribution()(dice_));
            const auto length = std::chrono::round<Duration>(machine_stall_min * times);
            kill(victim.pid, SIGSTOP);
            victim.tunnel->stall(now, length);
            change.key() = now + length;
        } else {
            end_stall(victim.pid);
            change.key() = now + calm();
        }
        changes.insert(std::move(change));
    }
}

}  // namespace headroom::bench
