#include "cluster/node_lock.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/syscall.h>

namespace headroom::cluster {
namespace {

// Zero is a holder in another container.
std::optional<int> holder_of(const Descriptor& file) {
    struct flock lock {
        .l_type = F_WRLCK
    };
    if (fcntl(file.get(), F_GETLK, &lock) != 0 || lock.l_type == F_UNLCK) return std::nullopt;
    return lock.l_pid;
}

}  // namespace

Result<Descriptor> take_node_lock(const std::filesystem::path& path) {
    Descriptor file(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
    struct flock lock {
        .l_type = F_WRLCK
    };
    if (file && fcntl(file.get(), F_SETLK, &lock) == 0 && ftruncate(file.get(), 0) == 0)
        return file;
    const std::string cause = last_error();
    if (const auto holder = holder_of(file))
        return failure("it is already running, as process {}", *holder);
    return failure("{}: {}", path.string(), cause);
}

void note_stop(const std::filesystem::path& path) {
    std::error_code ignored;
    std::filesystem::resize_file(path, 1, ignored);
}

bool was_stopped(const std::filesystem::path& path) {
    std::error_code error;
    return std::filesystem::file_size(path, error) == 1 && !LockHolder::find(path);
}

std::optional<LockHolder> LockHolder::find(const std::filesystem::path& path) {
    const Descriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
    while (const auto pid = holder_of(file)) {
        Descriptor process(static_cast<int>(syscall(SYS_pidfd_open, *pid, 0)));
        // If it holds the lock still, the descriptor was opened on it and not on a successor.
        if (holder_of(file) == pid) return LockHolder(*pid, std::move(process));
    }
    return std::nullopt;
}

Result<> LockHolder::signal(int number) const {
    if (syscall(SYS_pidfd_send_signal, process_.get(), number, nullptr, 0) == 0 || errno == ESRCH) {
        return {};
    }
    return failure("can't signal process {}: {}", pid_, last_error());
}

bool LockHolder::wait_ended(Duration timeout) const {
    pollfd ended{process_.get(), POLLIN, 0};
    return poll(&ended, 1, static_cast<int>(std::max(timeout, Duration{}) / 1ms)) > 0;
}

}  // namespace headroom::cluster
