// What the clients of one Gateway object sent and got back.
#pragma once

#include "history/history.h"

namespace headroom::history {

struct Timing {
    std::int64_t intended_ns = 0;
    std::int64_t called_ns = 0;
    std::int64_t answered_ns = 0;
};

// What the exchange will do with the order if it is approved. The ideal checker replays it.
struct Script {
    std::uint32_t life_us = 0;
    std::int32_t fill_quantity = 0;
};

class ClientLog {
public:
    // Within `orders_max`, and a mark for every eight orders, recording makes no system call.
    ClientLog(Recorder& recorder, std::uint32_t gateway, std::size_t orders_max = 64,
              std::uint64_t writer = 0);

    // Call it once for each scheduled order, retry and amend, in the order of the answers. For a
    // dead or paused gateway pass Answer{}, and the intended time three times.
    void answered(const Order& order, const Answer& answer, Timing timing, Script script);

    // As Listener::on_acknowledged.
    void acknowledged(std::int64_t time_ns, std::uint64_t serial);
    // As Listener::on_restart.
    void restarted(Incarnation incarnation);

    [[nodiscard]] std::uint64_t size() const { return orders_.size(); }

private:
    std::uint64_t writer_;
    Log<OrderRecord> orders_;
    Log<Mark> marks_;
    bool has_routed_ = false;
    Incarnation incarnation_{};
};

}  // namespace headroom::history
