#pragma once

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

namespace headroom {

// Calls work(item, worker) for each item below `items`, lowest first. `worker` is below `threads`.
template <class Work>
void in_parallel(unsigned threads, std::size_t items, const Work& work) {
    std::atomic<std::size_t> next = 0;
    const auto serve = [&](unsigned worker) {
        for (std::size_t item = next++; item < items; item = next++) work(item, worker);
    };
    std::vector<std::jthread> others;
    for (unsigned worker = 1; worker < std::min<std::size_t>(threads, items); ++worker) {
        others.emplace_back(serve, worker);
    }
    serve(0);
}

// Calls work(item), on as many threads as the machine has cores.
template <class Work>
void on_all_cores(std::size_t items, const Work& work) {
    in_parallel(std::thread::hardware_concurrency(), items,
                [&](std::size_t item, unsigned /*worker*/) { work(item); });
}

}  // namespace headroom
