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

Result<> wait_for(const config::ClusterFile& file, Children& children, Duration timeout,
                  const std::function<Result<>()>& attempt) {
    const Instant deadline = runtime::now() + timeout;
    while (true) {
        const Result<> outcome = attempt();
        if (auto running = check_running(file, children); !running || outcome) return running;
        if (runtime::now() >= deadline) {
            return failure("after {:g} s, {}; the logs are in {}", seconds_in(timeout),
                           outcome.error(), (file.data_folder / "logs").string());
        }
        std::this_thread::sleep_for(20ms);
    }
}

}  // namespace headroom::cluster
