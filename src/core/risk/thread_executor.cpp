#include <pthread.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <condition_variable>
#include <ctime>
#include <deque>
#include <map>
#include <mutex>
#include <thread>
#include <utility>

#include "risk/executor.h"

namespace headroom::risk {
namespace {

// A slot waits half of this for its next run: a quarter of a percent of the shortest one.
constexpr Duration poll_interval = 1ms;
// Threads that have work for so long, and get less than this for each run, are starved. At peak
// load they get over twice as much.
constexpr Duration starving_time = 1s;
constexpr Duration starved_cpu_max = 50ms;
constexpr Duration idle_rest = 100ms;

Duration cpu_time(clockid_t clock) {
    timespec time{};
    clock_gettime(clock, &time);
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
        std::vector<clockid_t> clocks(threads);
        for (clockid_t& clock : clocks) {
            threads_.emplace_back([this](const std::stop_token& stop) { serve(stop); });
            pthread_getcpuclockid(threads_.back().native_handle(), &clock);
        }
        rescuer_ =
            std::jthread([this, clocks](const std::stop_token& stop) { rescue(stop, clocks); });
    }

    [[nodiscard]] std::uint32_t slots() const override { return threads_.size(); }

    void start(Instant /*now*/, std::uint64_t ticket, Task task) override {
        {
            const std::lock_guard lock(mutex_);
            unfinished_[ticket] = std::make_shared<model::Portfolio>(std::move(task.portfolio));
            waiting_.push_back(ticket);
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
    using Lock = std::unique_lock<std::mutex>;

    void serve(const std::stop_token& stop) {
        give_way_to_other_threads();
        Lock lock(mutex_);
        while (has_work_.wait(lock, stop, [this] { return !waiting_.empty(); }))
            run(lock, waiting_.front());
    }

    // On a host with no idle core, those threads get next to nothing, and an account that can't
    // trade without a run would stay stopped. They can't regain their priority, so this thread,
    // which keeps its own, then does the oldest run over.
    void rescue(const std::stop_token& stop, const std::vector<clockid_t>& clocks) {
        const auto served = [&] {
            Duration sum{};
            for (const clockid_t clock : clocks) sum += cpu_time(clock);
            return sum;
        };
        std::condition_variable_any rest;
        for (Lock lock(mutex_); !stop.stop_requested();) {
            const auto runs = std::ssize(unfinished_);
            const Duration before = served();
            rest.wait_for(lock, stop, runs != 0 ? starving_time : idle_rest, [] { return false; });
            const bool is_starved = served() - before < runs * starved_cpu_max;
            if (is_starved && !unfinished_.empty() && !stop.stop_requested())
                run(lock, unfinished_.begin()->first);
        }
    }

    // Whichever thread ends it first counts.
    void run(Lock& lock, std::uint64_t ticket) {
        std::erase(waiting_, ticket);
        const auto portfolio = unfinished_.at(ticket);
        lock.unlock();
        const Duration before = cpu_time(CLOCK_THREAD_CPUTIME_ID);
        model::Outcome outcome = model::run(*portfolio);
        const Duration cpu = cpu_time(CLOCK_THREAD_CPUTIME_ID) - before;
        lock.lock();
        if (unfinished_.erase(ticket) != 0) finished_.push_back({ticket, cpu, std::move(outcome)});
    }

    std::mutex mutex_;
    std::condition_variable_any has_work_;
    std::map<std::uint64_t, std::shared_ptr<const model::Portfolio>> unfinished_;  // By ticket.
    std::deque<std::uint64_t> waiting_;  // Those that no thread has begun.
    std::vector<FinishedRun> finished_;
    // Last, so that they end before what they use.
    std::vector<std::jthread> threads_;
    std::jthread rescuer_;
};

}  // namespace

std::unique_ptr<Executor> make_thread_executor(std::uint32_t threads) {
    return std::make_unique<ThreadExecutor>(threads);
}

}  // namespace headroom::risk
