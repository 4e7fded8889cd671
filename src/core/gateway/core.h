// A whole gateway without its threads, sockets and clock.
//
// The caller runs checker() on the check thread, and runs the Core itself, as a Node, on the agent
// thread. The simulator runs both on one.
#pragma once

#include "gateway/checker.h"
#include "gateway/life.h"
#include "gateway/login_list.h"

namespace headroom::gateway {

struct CoreOptions {
    std::uint32_t index = 0;
    bool own_exchange_connection = false;
    bool deliver_reports = true;
    // Its turns are due on a grid of the machine's clock, so that agents on one core share a
    // timer's interrupt and seldom interrupt each other.
    bool shares_timers = false;
    const model::Model* model = &model::stand_in;
    Courier* courier = nullptr;  // For the check thread to reach lenders by.
};

class Core final : public Node {
public:
    // `settings` must outlive it. `clock` is for the check thread, and tells the Node's time.
    Core(Host& host, const Settings& settings, Reference reference, Ring ring, Clock clock,
         CoreOptions options);

    void on_message(Instant now, NodeId from, Frame frame) override;
    Instant on_tick(Instant now) override;
    // Between ticks, for an agent that spins. From then on no request waits for others to join it.
    void send_orders(Instant now);

    [[nodiscard]] Checker& checker() { return checker_; }
    // Once both threads have stopped: leaves the cancels that no exchange has confirmed in the
    // ring, for the next process, and then the count of any denials that found no room.
    void bequeath_cancels();
    // From any thread.
    [[nodiscard]] LoginList& logins() { return logins_; }
    [[nodiscard]] std::uint64_t routed_serial() const { return around_.routed_serial.load(); }
    [[nodiscard]] std::uint64_t passed_serial() const { return around_.passed_serial.load(); }
    [[nodiscard]] const Board& board() const { return board_; }
    [[nodiscard]] std::shared_ptr<const Reference> reference() const { return market_.reference(); }
    [[nodiscard]] bool is_latest(const Reference& kept) const { return market_.is_latest(kept); }

private:
    // A question about open orders waits until the agent has read all that was approved before it.
    struct Waiting {
        std::uint64_t position = 0;  // In the ring.
        std::function<void(Instant)> answer;
    };

    std::unique_ptr<Life> begin_life();
    void wake();
    void answer_once_read(Instant now, std::function<void(Instant)> answer);

    const std::uint32_t index_;
    Board board_;
    Market market_;
    Surroundings around_;
    std::unique_ptr<Life> life_;
    const Duration grid_;
    Instant flush_due_;
    bool is_awake_ = false;
    std::deque<Waiting> questions_;
    LoginList logins_;
    ReportQueue reports_;
    alignas(64) Checker checker_;
};

}  // namespace headroom::gateway
