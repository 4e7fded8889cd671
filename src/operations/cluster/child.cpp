#include "cluster/child.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <array>
#include <csignal>
#include <deque>
#include <fstream>
#include <thread>

#include "base/descriptor.h"
#include "base/system_failure.h"
#include "cluster/cpus.h"
#include "runtime/clock.h"

namespace headroom::cluster {
namespace {

struct Plan {
    const Launch& launch;
    std::vector<char*> words;
    int input = -1;
    int output = -1;
    pid_t parent = getpid();
    int error = 0;
};

// It runs in the parent's memory until exec, so it makes system calls and nothing else.
//
// The child stays in our session on purpose. Linux shares CPU between sessions first, so a risk
// worker with a session of its own would take a full share in spite of its low priority.
int become_child(void* argument) {
    Plan& plan = *static_cast<Plan*>(argument);
    const Launch& launch = plan.launch;
    for (int number = 1; number < NSIG; ++number) std::signal(number, SIG_DFL);
    sigset_t none;
    sigemptyset(&none);
    const bool ready =
        (!launch.own_group || setpgid(0, 0) == 0) &&
        (!launch.dies_with_thread ||
         (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == plan.parent)) &&
        run_on(launch.cpus) && dup2(plan.input, STDIN_FILENO) >= 0 &&
        (plan.output < 0 ||
         (dup2(plan.output, STDOUT_FILENO) >= 0 && dup2(plan.output, STDERR_FILENO) >= 0)) &&
        (launch.socket < 0 ||
         (dup2(launch.socket, STDIN_FILENO) >= 0 && dup2(launch.socket, STDOUT_FILENO) >= 0)) &&
        sigprocmask(SIG_SETMASK, &none, nullptr) == 0;
    if (ready) {
        close_range(STDERR_FILENO + 1, ~0U, 0);
        execvp(plan.words.front(), plan.words.data());
    }
    plan.error = errno;
    return 127;
}

// posix_spawn can't tie a child's life to ours, and fork would copy the page tables of a bench
// that holds gigabytes, and then fault on every page that it writes.
pid_t launch_child(Plan& plan) {
    std::vector<std::max_align_t> stack((256 << 10) / sizeof(std::max_align_t));
    sigset_t all, before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
    // The sanitizers' own state can't be shared. A failure then shows only as the exit status.
    // The pipe closes once the child has tied its life to this thread, which must not end sooner.
    std::array<int, 2> ends{};
    const pid_t pid = pipe2(ends.data(), O_CLOEXEC) == 0 ? fork() : -1;
    if (pid == 0) _exit(become_child(&plan));
    if (ends[0] != ends[1]) {
        const Descriptor waited_on(ends[0]);
        close(ends[1]);
        for (char byte = 0; read(waited_on.get(), &byte, 1) > 0;) continue;
    }
#else
    const pid_t pid =
        clone(become_child, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK | SIGCHLD, &plan);
#endif
    if (pid < 0) plan.error = errno;
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
    return pid;
}

}  // namespace

Result<Child> Child::start(const Launch& launch) {
    const Descriptor input(open("/dev/null", O_RDONLY | O_CLOEXEC));
    Descriptor output;
    if (!launch.log.empty()) {
        output =
            Descriptor(open(launch.log.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
        if (!output) return system_failure(launch.log);
    }
    Plan plan{.launch = launch, .input = input.get(), .output = output.get()};
    for (const std::string& word : launch.command)
        plan.words.push_back(const_cast<char*>(word.c_str()));
    plan.words.push_back(nullptr);

    Child child;
    child.pid_ = std::max(launch_child(plan), 0);
    child.own_group_ = launch.own_group;
    if (plan.error == 0) return child;
    child.reap(0);
    return failure("can't run {}{}: {}", launch.command.front(),
                   launch.cpus.empty() ? "" : " on its CPUs",
                   std::generic_category().message(plan.error));
}

Child& Child::operator=(Child&& other) noexcept {
    std::swap(pid_, other.pid_);
    std::swap(own_group_, other.own_group_);
    std::swap(ending_, other.ending_);
    return *this;
}

std::optional<std::string> Child::ending() {
    reap(WNOHANG);
    if (pid_ != 0) return std::nullopt;
    return ending_;
}

void Child::signal(int number) const {
    if (pid_ == 0 || (own_group_ && ::kill(-pid_, number) == 0)) return;
    ::kill(pid_, number);
}

void Child::pause() const {
    if (pid_ == 0) return;
    signal(SIGSTOP);
    siginfo_t info{};
    waitid(P_PID, pid_, &info, WSTOPPED | WEXITED | WNOWAIT);
}

void Child::kill() {
    signal(SIGKILL);
    reap(0);
}

void Child::stop(Duration patience) {
    signal(SIGTERM);
    signal(SIGCONT);
    const Instant deadline = runtime::now() + patience;
    while (!ending() && runtime::now() < deadline) std::this_thread::sleep_for(2ms);
    kill();
}

void Child::reap(int options) {
    if (pid_ == 0) return;
    int status = 0;
    if (TEMP_FAILURE_RETRY(waitpid(pid_, &status, options)) == 0) return;
    pid_ = 0;
    ending_ = WIFSIGNALED(status) ? fmt::format("died of signal {}", WTERMSIG(status))
                                  : fmt::format("exited with status {}", WEXITSTATUS(status));
}

std::string log_tail(const std::filesystem::path& log) {
    constexpr std::size_t lines_max = 8;
    std::ifstream in(log, std::ios::ate);
    in.seekg(std::max<std::streamoff>(0, in.tellg() - std::streamoff{8192}));
    std::deque<std::string> lines;
    for (std::string line; std::getline(in, line);) {
        lines.push_back(line);
        if (lines.size() > lines_max) lines.pop_front();
    }
    std::string tail;
    for (const std::string& line : lines) tail += "\n    " + line;
    return tail;
}

}  // namespace headroom::cluster
