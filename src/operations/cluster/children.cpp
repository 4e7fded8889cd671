#include "cluster/children.h"

#include <thread>

#include "runtime/clock.h"

namespace headroom::cluster {

Launch node_launch(const config::ClusterFile& file, const config::Path& program,
                   const std::string& name) {
    return {{program, "node", name, file.path}, file.log_file(name), file.cpus_of(name)};
}

config::Path own_program() { return std::filesystem::read_symlink("/proc/self/exe"); }

bool is_chosen(const std::vector<std::string>& choices, const std::string& name) {
    return std::any_of(choices.begin(), choices.end(), [&](const std::string& choice) {
        return choice == name || choice == config::role_of(name);
    });
}

Result<> check_running(const config::ClusterFile& file, Children& children) {
    for (auto& [name, child] : children) {
        if (const auto ending = child.ending()) {
            const config::Path log = file.log_file(name);
            return failure("{} {}; {} ends:{}", name, *ending, log.string(), log_tail(log));
        }
    }
    return {};
}

Reminder::Reminder() : began_(runtime::now()) {}

void Reminder::on_missing(std::string_view what) {
    const Duration waited = runtime::now() - began_;
    if (waited < due_after_) return;
    due_after_ = waited + std::min<Duration>(waited, 30s);
    fmt::print(stderr, "Still waiting after {} s: {}\n", waited / 1s, what);
}

Result<> wait_for(const config::ClusterFile& file, Children& children, Duration timeout,
                  const std::function<Result<>()>& attempt) {
    const Instant deadline = runtime::now() + timeout;
    for (Reminder reminder;;) {
        const Result<> outcome = attempt();
        if (auto running = check_running(file, children); !running || outcome) return running;
        if (runtime::now() >= deadline) {
            return failure("after {:g} s, {}; the logs are in {}", seconds_in(timeout),
                           outcome.error(), (file.data_folder / "logs").string());
        }
        reminder.on_missing(outcome.error());
        std::this_thread::sleep_for(20ms);
    }
}

}  // namespace headroom::cluster
