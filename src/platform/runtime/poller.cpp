#include "runtime/poller.h"

#include <poll.h>

#include <array>

namespace headroom::runtime {

bool Poller::add(int descriptor, std::uint32_t events, Pollable& target) {
    epoll_event event{events, {&target}};
    return epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0;
}

void Poller::change(int descriptor, std::uint32_t events, Pollable& target) {
    epoll_event event{events, {&target}};
    epoll_ctl(epoll_.get(), EPOLL_CTL_MOD, descriptor, &event);
}

// Closing is not enough: a forked child may still hold the descriptor.
void Poller::remove(int descriptor) { epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, descriptor, nullptr); }

void Poller::poll(Duration timeout) {
    const std::int64_t wait_ns = std::max(timeout, Duration{}).count();
    const timespec wait{wait_ns / 1'000'000'000, wait_ns % 1'000'000'000};
    // The kernel rotates its ready list, so a limit on the batch starves nobody.
    std::array<epoll_event, 128> events;
    int count = 0;
    if (has_fine_timeouts_) {
        count = epoll_pwait2(epoll_.get(), events.data(), events.size(), &wait, nullptr);
        // Kernels before 5.11 lack the call, and older container profiles refuse it.
        if (count < 0 && errno != EINTR) has_fine_timeouts_ = false;
    } else if (pollfd own{epoll_.get(), POLLIN, 0}; ppoll(&own, 1, &wait, nullptr) > 0) {
        count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
    }
    for (int i = 0; i < count; ++i) {
        static_cast<Pollable*>(events[i].data.ptr)->on_ready(events[i].events);
    }
}

}  // namespace headroom::runtime
