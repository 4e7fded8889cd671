#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <condition_variable>
#include <ctime>
#include <deque>
#include <mutex>
#include <thread>
#include <utility>

#include "risk/executor.h"

namespace headroom::risk {
namespace {

// A slot waits half of this for its next run: a quarter of a percent of the shortest one.
constexpr Duration poll_interval = 1ms;

Duration thread_cpu_time() {
    timespec time{};
    clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
    return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

// On Linux both calls affect only this thread. The first is for sandboxes that refuse the second.
void give_way_to_other_threads() {
    setpriority(PRIO_PROCESS, gettid(), 19);
    const sched_param none{};
    sched_setscheduler(0, SCHED_IDLE, &none);
}

class ThreadExecutor final : public Executor {
public:
    explicit ThreadExecutor(std::uint32_t threads) {
        for (std::uint32_t index = 0; index < threads; ++index) {
            threads_.emplace_back([this](const std::stop_token& stop) { serve(stop); });
        }
    }

    [[nodiscard]] std::uint32_t slots() const override { return threads_.size(); }

    void start(Instant /*now*/, std::uint64_t ticket, Task task) override {
        {
            const std::lock_guard lock(mutex_);
            started_.emplace_back(ticket, std::move(task.portfolio));
        }
        has_work_.notify_one();
    }

    std::vector<FinishedRun> take_finished(Instant /*now*/) override {
        // The holder may be a thread that gets no CPU for long, and heartbeats must go on.
        const std::unique_lock lock(mutex_, std::try_to_lock);
        if (!lock) return {};
        return std::exchange(finished_, {});
    }

    [[nodiscard]] Instant next_poll(Instant now) const override { return now + poll_interval; }

private:
    void serve(const std::stop_token& stop) {
        give_way_to_other_threads();
        std::unique_lock lock(mutex_);
        while (has_work_.wait(lock, stop, [this] { return !started_.empty(); })) {
            const auto [ticket, portfolio] = std::move(started_.front());
            started_.pop_front();
            lock.unlock();
            const Duration before = thread_cpu_time();
            model::Outcome outcome = model::run(portfolio);
            const Duration cpu = thread_cpu_time() - before;
            lock.lock();
            finished_.push_back({ticket, cpu, std::move(outcome)});
        }
    }

    std::mutex mutex_;
    std::condition_variable_any has_work_;
    std::deque<std::pair<std::uint64_t, model::Portfolio>> started_;
    std::vector<FinishedRun> finished_;
    std::vector<std::jthread> threads_;  // Last, so that they end before what they use.
};

}  // namespace

std::unique_ptr<Executor> make_thread_executor(std::uint32_t threads) {
    return std::make_unique<ThreadExecutor>(threads);
}

}  // namespace headroom::risk
