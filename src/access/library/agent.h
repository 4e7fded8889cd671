// Runs a gateway's agent, on a thread of its own.
#pragma once

#include <atomic>
#include <optional>
#include <thread>

#include "gateway/core.h"
#include "runtime/loop.h"

namespace headroom::library {

class Agent {
public:
    Agent(runtime::Loop& loop, gateway::Core& core, const Settings& settings);
    ~Agent();
    Agent(const Agent&) = delete;
    Agent& operator=(const Agent&) = delete;

    Result<> spin(std::optional<int> cpu);

private:
    void run();

    runtime::Loop& loop_;
    gateway::Core& core_;
    // Otherwise it wakes once a tick, and not for every message.
    const bool do_answers_wait_;
    std::atomic<bool> spins_ = false;
    std::atomic<bool> is_stopping_ = false;
    std::thread thread_;
};

}  // namespace headroom::library
