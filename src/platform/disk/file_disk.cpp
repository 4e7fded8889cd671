#include "disk/file_disk.h"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <array>
#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "base/system_failure.h"
#include "disk/files.h"
#include "disk/folders.h"
#include "disk/lock.h"

namespace headroom::disk {

namespace {

using journal::Job;

// Runs one lane's jobs in order. Those not begun when it is destroyed are dropped.
class Worker {
public:
    Worker(const std::filesystem::path& folder, int folder_descriptor, Reserve& reserve, int wake,
           Delay delay)
        : files_(folder, folder_descriptor, reserve),
          wake_(wake),
          delay_(std::move(delay)),
          thread_([this] { run(); }) {}

    ~Worker() {
        {
            const std::lock_guard lock(mutex_);
            stopping_ = true;
        }
        changed_.notify_one();
        thread_.join();
    }

    [[nodiscard]] bool is_displaced() const { return files_.is_displaced(); }

    void push(Job job) {
        {
            const std::lock_guard lock(mutex_);
            jobs_.push_back(std::move(job));
        }
        changed_.notify_one();
    }

private:
    void run() {
        while (const Job job = pop()) {
            if (delay_) std::this_thread::sleep_for(delay_());
            if (auto result = files_.perform(*job); !result) job->error = result.error();
            job->finished.store(true, std::memory_order_release);
            eventfd_write(wake_, 1);
        }
    }

    Job pop() {
        std::unique_lock lock(mutex_);
        changed_.wait(lock, [this] { return stopping_ || !jobs_.empty(); });
        if (stopping_) return nullptr;
        Job job = std::move(jobs_.front());
        jobs_.pop_front();
        return job;
    }

    Files files_;
    int wake_;
    Delay delay_;
    std::mutex mutex_;
    std::condition_variable changed_;
    std::deque<Job> jobs_;
    bool stopping_ = false;
    std::thread thread_;
};

class ThreadedDisk final : public FileDisk {
public:
    ThreadedDisk(std::filesystem::path folder, Descriptor locked, Descriptor wake, Delay delay,
                 std::uint64_t reserve_bytes, journal::Owner owner)
        : folder_(std::move(folder)),
          locked_(std::move(locked)),
          wake_(std::move(wake)),
          delay_(std::move(delay)),
          reserve_(folder_, reserve_bytes),
          owner_(owner) {}

    Job start(journal::DiskRequest request) override {
        const std::lock_guard lock(mutex_);
        auto& worker = workers_.at(raw(request.lane));
        if (!worker)
            worker =
                std::make_unique<Worker>(folder_, locked_.get(), reserve_, wake_.get(), delay_);
        auto job = std::make_shared<journal::DiskJob>(std::move(request));
        worker->push(job);
        return job;
    }

    [[nodiscard]] int wake_descriptor() const override { return wake_.get(); }
    [[nodiscard]] journal::Room room() const override { return reserve_.room(); }
    [[nodiscard]] journal::Owner owner() const override { return owner_; }
    [[nodiscard]] bool is_displaced() const override {
        const std::lock_guard lock(mutex_);
        return std::ranges::any_of(workers_,
                                   [](const auto& each) { return each && each->is_displaced(); });
    }

private:
    std::filesystem::path folder_;
    Descriptor locked_;
    Descriptor wake_;
    Delay delay_;
    Reserve reserve_;
    journal::Owner owner_;
    mutable std::mutex mutex_;
    std::array<std::unique_ptr<Worker>, journal::lane_count> workers_;
};

}  // namespace

Result<std::unique_ptr<FileDisk>> open_file_disk(const std::filesystem::path& folder, Delay delay,
                                                 std::uint64_t reserve_bytes,
                                                 journal::Owner owner) {
    if (auto created = create_folder(folder); !created) {
        return tl::unexpected(created.error());
    }
    Descriptor locked(open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
    if (!locked) return system_failure(folder);
    if (!lock_as_successor(locked.get())) {
        return failure("{}: another process is using this folder", folder.string());
    }
    if (auto settled = settle(folder, locked.get()); !settled) {
        return tl::unexpected(settled.error());
    }
    Descriptor wake(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC));
    if (!wake) return system_failure("eventfd");
    return std::make_unique<ThreadedDisk>(folder, std::move(locked), std::move(wake),
                                          std::move(delay), reserve_bytes, owner);
}

}  // namespace headroom::disk
