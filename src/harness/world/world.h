// Nodes, their clocks and the network between them, in one thread on simulated time.
//
// The same seed and the same calls always give the same run. Handlers take no time. Each node sees
// only its own clock, which has its own origin and may run at its own rate; World::now() is the
// true time, which only the test can see.
#pragma once

#include <fmt/core.h>

#include <cstdio>
#include <functional>
#include <map>
#include <memory>
#include <queue>
#include <string>
#include <vector>

#include "protocol/names.h"
#include "protocol/node.h"
#include "world/random.h"

namespace headroom::sim {

// What every wall clock reads at the world's start.
inline constexpr std::int64_t wall_origin_ns = 1'700'000'000'000'000'000;

struct Network {
    Duration delay_min = 50us;
    Duration delay_max = 500us;
    // The chance, for each message, that its connection breaks: it is lost, and so is all that
    // follows it that way for up to `loss_time_max`.
    double loss_chance = 0;
    Duration loss_time_max = 20ms;
    // The ledgers stand with the keepers and risk workers, this round trip from everything else.
    Duration centre_trip{};
    // Node N of each role stands in site N modulo 3, this round trip from the other two.
    Duration site_trip{};

    [[nodiscard]] Duration added_delay(NodeId from, NodeId to) const;
};

class World {
public:
    // Called at each start. What must outlive a kill, such as a disk, belongs to the caller.
    using Factory = std::function<std::unique_ptr<Node>(Host&)>;

    explicit World(std::uint64_t seed, Network network = {});
    ~World();
    World(const World&) = delete;
    World& operator=(const World&) = delete;

    // Adds a node and starts it.
    void add(NodeId id, Factory factory);
    [[nodiscard]] std::vector<NodeId> nodes() const;
    // Null while the node is down.
    [[nodiscard]] Node* node(NodeId id);
    [[nodiscard]] bool running(NodeId id) const;  // Up, and not paused.
    // It outlives the node. A node that was never added gets one too, and can send through it.
    [[nodiscard]] Host& host(NodeId id);

    // Each does nothing if the node is in that state already. Messages wait for a paused node.
    void kill(NodeId id);
    void start(NodeId id);
    void pause(NodeId id);
    void resume(NodeId id);
    // As resume(), for a node that was waiting for a core and so reads its messages first.
    void give_turn(NodeId id);
    // Tells `to`, after the messages in flight, that its connection with `from` has ended.
    void hang_up(NodeId from, NodeId to);
    // Asks for an on_tick, as a disk completion does.
    void wake(NodeId id, Duration delay = {});

    [[nodiscard]] Instant clock(NodeId id);
    // The true time at which the node's clock showed `instant`, in this boot or an earlier one.
    [[nodiscard]] Duration true_time(NodeId id, Instant instant);
    // With 0.01 the clock gains 10 ms each second. It does not jump.
    void set_drift(NodeId id, double drift);
    // Pauses the node with its clock, as a hypervisor may. Both go on at resume().
    void freeze(NodeId id);
    // Gives the clock a new origin, as a reboot does. Only while the node is down.
    void reset_clock(NodeId id);

    [[nodiscard]] const Network& network() const { return network_; }
    void set_network(Network network) { network_ = network; }
    // Loses what goes this one way, including what is in flight.
    void cut(NodeId from, NodeId to);
    [[nodiscard]] bool is_cut(NodeId from, NodeId to) { return link(from, to).cut; }
    void isolate(NodeId id);  // From all others, both ways.
    // Holds what goes this one way, and then delivers it all, as TCP does after an outage.
    void stall(NodeId from, NodeId to, Duration time);
    // Adds to the way of all that it sends to others. Only zero ends that.
    void slow_down(NodeId id, Duration delay);
    void heal(NodeId from, NodeId to);
    void heal(NodeId id);
    void heal_all();

    [[nodiscard]] Duration now() const { return now_; }
    [[nodiscard]] Random& random() { return random_; }
    void after(Duration delay, std::function<void()> action);
    void run_for(Duration time);
    // Tests `done` after every event. False if it is still false after `timeout`.
    [[nodiscard]] bool run_until(const std::function<bool()>& done, Duration timeout);

    // Writes every log line and trace, and all that narrate() is given, with the true time.
    void narrate_to(std::FILE* file) { narration_ = file; }
    template <class... Args>
    void narrate(fmt::format_string<Args...> format, Args&&... args) {
        if (narration_ == nullptr) return;
        fmt::print(narration_, "{:11.6f} {}\n", seconds_in(now_),
                   fmt::format(format, std::forward<Args>(args)...));
        std::fflush(narration_);  // A broken invariant may come next.
    }

    [[nodiscard]] std::uint64_t events() const { return events_run_; }
    [[nodiscard]] std::uint64_t frames_rejected() const { return frames_rejected_; }
    // A hash of every delivery so far, to show that a seed repeats.
    [[nodiscard]] std::uint64_t fingerprint() const { return fingerprint_; }

    std::function<void(NodeId, Severity, std::string_view)> on_log;
    std::function<void(NodeId, const Trace&)> on_trace;
    // Sees each message as it is sent, and drops it by returning false.
    std::function<bool(NodeId from, NodeId to, Frame)> on_send;

private:
    class Machine;
    struct Link {
        bool cut = false;
        Duration added{};
        Duration losing_until{};
        Duration last_arrival{};
    };
    struct Packet {
        std::uint32_t from = 0;
        std::uint32_t to = 0;
        MessageType type = 0;
        Buffer body;
    };
    enum class EventKind : std::uint32_t { packet, tick, wake, action };
    struct Event {
        Duration time{};
        std::uint64_t order = 0;
        EventKind kind{};
        std::uint32_t subject = 0;  // A packet, a machine or an action.

        bool operator<(const Event& other) const {
            return time != other.time ? time > other.time : order > other.order;
        }
    };

    Machine& machine(NodeId id);
    Link& link(NodeId from, NodeId to);
    void schedule(Duration time, EventKind kind, std::uint32_t subject);
    void schedule_tick(Machine& target, Duration time);
    void transmit(Machine& sender, NodeId to, Frame frame);
    void arrive(std::uint32_t packet);
    void deliver(std::uint32_t packet);
    void tick(Machine& target);
    bool step(Duration end);

    Random random_;
    Network network_;
    std::FILE* narration_ = nullptr;
    Duration now_{};
    std::priority_queue<Event> queue_;
    std::uint64_t events_scheduled_ = 0;
    std::uint64_t events_run_ = 0;
    std::uint64_t frames_rejected_ = 0;
    std::uint64_t fingerprint_ = 0;
    std::vector<std::unique_ptr<Machine>> machines_;
    std::map<NodeId, std::uint32_t> numbers_;
    std::vector<Packet> packets_;  // Slots are reused, and so are their buffers.
    std::vector<std::uint32_t> free_packets_;
    std::vector<std::function<void()>> actions_;
    std::vector<std::uint32_t> free_actions_;
};

}  // namespace headroom::sim
