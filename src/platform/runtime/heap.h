#pragma once

#include <cstddef>
#include <thread>

namespace headroom::runtime {

// Takes memory from the system now, on huge pages, and makes the heap keep it. The first touch of a
// page can cost a virtual machine tens of microseconds, which adds up to stalls while tables grow.
// It changes the whole process's allocator, so it is for nodes and not for the library.
void warm_heap(std::size_t bytes);

// The same on a thread of its own, for so much memory that the caller can't wait. The heap may be
// used meanwhile. Before Linux 5.14 it touches nothing.
[[nodiscard]] std::jthread warm_heap_behind(std::size_t bytes);
// The same for a large heap that may go on growing. It does so in large steps, and the thread warms
// each.
[[nodiscard]] std::jthread keep_heap_warm(std::size_t bytes);
// The same for the calling thread's own heap, which glibc makes for every thread but the first.
[[nodiscard]] std::jthread warm_own_heap(std::size_t bytes);

}  // namespace headroom::runtime
