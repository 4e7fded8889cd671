// The driver's own threads, for the parts of a run that stand outside the cluster.
#pragma once

#include <functional>
#include <list>
#include <mutex>
#include <thread>

#include "base/result.h"
#include "bench/cores.h"

namespace headroom::bench {

struct Chore {
    std::function<void()> turn;  // It never waits, and may throw.
    // A thread with no core of its own sleeps until one of these two, or for a millisecond.
    std::function<int()> descriptor;
    std::function<std::int64_t()> due_ns = [] { return INT64_MAX; };
};

class Crew {
public:
    explicit Crew(const char* name) : name_(name) {}

    // One thread does them all in turn. It spins, unless `cpu` is any_cpu.
    void start(std::vector<Chore> chores, int cpu);
    void stop() { threads_.clear(); }
    // Fails once a chore has thrown.
    Result<> check();

private:
    const char* name_;  // Of its threads.
    std::mutex mutex_;
    Result<> outcome_;
    std::list<std::jthread> threads_;
};

}  // namespace headroom::bench
