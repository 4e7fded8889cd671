// The measurements behind journal/transport.md: what coalescing saves, how exact the timers are,
// and how soon a link works again after a partition, beside a plain TCP connection.
#include "runtime/rig.h"

namespace headroom::runtime {
namespace {

using support::must;

struct Counter final : Node {
    void on_message(Instant /*now*/, NodeId /*from*/, Frame /*frame*/) override { ++count; }
    Instant on_tick(Instant /*now*/) override { return Instant::max(); }
    std::atomic<std::uint64_t> count = 0;
};

LoopOptions over_tcp(const Rig& rig) {
    LoopOptions options = rig.options(left_id);
    options.dial_nearby = false;
    return options;
}

void measure_rate(std::uint64_t frames_per_send) {
    const Rig rig;
    Counter received, idle;
    const auto left = must(Loop::open(over_tcp(rig)));
    const auto right = must(Loop::open(rig.options(right_id)));
    const std::jthread receiver([&] { right->run(received); });
    const Buffer body(100);
    const Instant start = now();
    for (std::uint64_t sent = 0; now() - start < 1s; left->turn(idle, {})) {
        if (sent - received.count > 100'000) continue;
        for (std::uint64_t i = 0; i < frames_per_send; ++i) left->send_frame(right_id, {1, body});
        sent += frames_per_send;
    }
    fmt::print("{:>3} frames a send: {:.2f}M frames/s\n", frames_per_send, received.count * 1e-6);
    right->stop();
}

void measure_timers() {
    struct Ticker final : Node {
        void on_message(Instant /*now*/, NodeId /*from*/, Frame /*frame*/) override {}
        Instant on_tick(Instant now) override {
            if (due != Instant{}) lateness.push_back(now - due);
            if (lateness.size() == 2000) loop->stop();
            return due = now + 500us;
        }
        std::unique_ptr<Loop> loop = must(Loop::open({}));
        std::vector<Duration> lateness;
        Instant due;
    } ticker;
    ticker.loop->run(ticker);
    std::sort(ticker.lateness.begin(), ticker.lateness.end());
    fmt::print("a 500 us timer is late by {} us (p50), {} us (p99)\n", ticker.lateness[1000] / 1us,
               ticker.lateness[1980] / 1us);
}

// Calls `send` every millisecond through a partition, and times the first arrival after it.
template <class Send, class Arrived>
Duration recovery(const Port& port, Duration partition, Send send, Arrived arrived) {
    lose_packets(port, [](int) { return true; });
    for (const Instant end = now() + partition; now() < end; std::this_thread::sleep_for(1ms))
        send();
    lose_packets(port, [](int) { return false; });
    const Instant healed = now();
    support::eventually([&] { return send(), arrived(); });
    return now() - healed;
}

Duration plain_recovery(Duration partition) {
    const Port port;
    const Descriptor listener = must(listen_on(port.address()));
    const Descriptor sender = begin_dial(must(resolve(port.address())));
    Descriptor receiver;
    support::eventually([&] { return bool(receiver = accept_from(listener.get())); });
    char byte = 0;
    return recovery(
        port, partition, [&] { send(sender.get(), &byte, 1, MSG_NOSIGNAL); },
        [&] { return recv(receiver.get(), &byte, 1, 0) > 0; });
}

Duration loop_recovery(Duration partition) {
    const Rig rig;
    Peer left(over_tcp(rig)), right(rig.options(right_id));
    left.send(right_id, {});
    right.wait_for(1);
    return recovery(
        rig.right_port, partition, [&] { left.send(right_id, {}); },
        [&] { return right.numbers().size() > 1; });
}

}  // namespace
}  // namespace headroom::runtime

int main() {
    using namespace headroom;
    for (const int frames_per_send : {1, 8, 64}) runtime::measure_rate(frames_per_send);
    runtime::measure_timers();
    for (const Duration partition : {100ms, 500ms, 1000ms, 2000ms, 4000ms}) {
        fmt::print("after a partition of {} ms: plain TCP {} ms, the loop {} ms\n", partition / 1ms,
                   runtime::plain_recovery(partition) / 1ms,
                   runtime::loop_recovery(partition) / 1ms);
    }
}
