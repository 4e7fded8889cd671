#pragma once

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

namespace headroom::workload {

// Calls task(0) to task(count - 1), on as many threads as the machine has cores.
template <class Task>
void in_parallel(std::size_t count, const Task& task) {
    std::atomic<std::size_t> next = 0;
    std::vector<std::jthread> threads(
        std::min<std::size_t>(count, std::max(1U, std::thread::hardware_concurrency())));
    for (std::jthread& thread : threads) {
        thread = std::jthread([&] {
            for (std::size_t index = next++; index < count; index = next++) task(index);
        });
    }
}

}  // namespace headroom::workload
