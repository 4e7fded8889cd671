// epoll, with timeouts finer than a millisecond.
#pragma once

#include <sys/epoll.h>

#include "base/descriptor.h"
#include "base/units.h"

namespace headroom::runtime {

class Pollable {
public:
    virtual ~Pollable() = default;
    virtual void on_ready(std::uint32_t events) = 0;
};

class Poller {
public:
    [[nodiscard]] bool is_open() const { return static_cast<bool>(epoll_); }
    [[nodiscard]] bool add(int descriptor, std::uint32_t events, Pollable& target);
    void change(int descriptor, std::uint32_t events, Pollable& target);
    void remove(int descriptor);
    // Calls each target that is ready once. A target must outlive the call, even if it is removed.
    void poll(Duration timeout);

private:
    Descriptor epoll_{epoll_create1(EPOLL_CLOEXEC)};
    bool has_fine_timeouts_ = true;
};

}  // namespace headroom::runtime
