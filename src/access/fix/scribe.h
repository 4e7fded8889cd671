// A thread that waits for a disk, so that the check's thread never does.
#pragma once

#include <condition_variable>
#include <functional>
#include <future>
#include <thread>

namespace headroom::fix {

using DiskJob = std::packaged_task<int()>;  // It gives an error number.
// Stands in for a Scribe where a test decides when the disk is done.
using DiskJobRunner = std::function<void(DiskJob)>;

// It takes one job at a time, and has no thread before the first, as most sessions are idle.
class Scribe {
public:
    void run(DiskJob job) {
        if (!thread_.joinable()) {
            thread_ = std::jthread([this](const std::stop_token& stop) { work(stop); });
        }
        {
            const std::scoped_lock lock(mutex_);
            job_ = std::move(job);
        }
        wake_.notify_one();
    }

private:
    void work(const std::stop_token& stop) {
        for (;;) {
            std::unique_lock lock(mutex_);
            if (!wake_.wait(lock, stop, [this] { return job_.valid(); })) return;
            DiskJob job = std::move(job_);
            lock.unlock();
            job();
        }
    }

    std::mutex mutex_;
    std::condition_variable_any wake_;
    DiskJob job_;
    std::jthread thread_;
};

}  // namespace headroom::fix
