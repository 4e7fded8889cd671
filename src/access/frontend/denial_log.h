// Puts the denials that never reach the check into the gateway's records. While the gateway's
// queue is full, as when the keepers are away, they wait here.
#pragma once

#include <deque>

#include "base/units.h"
#include "frontend/backend.h"
#include "gateway/omissions.h"

namespace headroom::frontend {

class DenialLog {
public:
    // About 150 MB. A journal that saves nothing can't be waited for without end.
    static constexpr std::size_t waiting_max = 1 << 18;
    // No connection has this number. It gives ids to the orders that were denied before they had
    // one.
    static constexpr std::uint32_t no_connection = UINT32_MAX;

    explicit DenialLog(Backend& backend)
        : backend_(backend), omissions_(backend.connections_max()) {}

    void add(Order order, Reason reason, Labels labels);
    // False if some must wait on.
    bool flush();

private:
    struct Denial {
        Order order;
        Reason reason = Reason::none;
        Labels labels;
        Instant at;
    };

    Order with_id(Order order);
    bool record_one(const Denial& denial);

    Backend& backend_;
    std::deque<Denial> waiting_;
    std::uint64_t sequence_ = 0;
    gateway::Omissions<Denial> omissions_;
};

}  // namespace headroom::frontend
