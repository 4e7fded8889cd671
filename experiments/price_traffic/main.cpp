// What one of 60 gateways receives from two relays of a feed of 500,000 ticks a second, how old its
// prices are, and what taking them costs it, on links of several speeds.
#include "prices/client.h"
#include "prices/protocol.h"
#include "prices/relay.h"
#include "venue/feed.h"
#include "world/world.h"

namespace headroom::prices {
namespace {

// Like a gateway's agent, it reads once a turn, and other work has filled its nearer caches since.
struct Subscriber final : Node {
    struct Arrived {
        NodeId from;
        MessageType type = 0;
        Buffer body;
    };

    Subscriber(Host& host, const Settings& settings, const Reference& reference)
        : client(host, settings, reference.opening_prices()), turn(settings.gateway_tick()) {}

    void on_message(Instant /*now*/, NodeId from, Frame frame) override {
        ++messages;
        bytes += frame.body.size();
        arrived.push_back({from, frame.type, Buffer(frame.body.begin(), frame.body.end())});
    }

    Instant on_tick(Instant now) override {
        if (now < turn_at) return turn_at;
        for (std::size_t at = 0; at < other_work.size(); at += 64) ++other_work[at];
        const auto start = std::chrono::steady_clock::now();
        for (const Arrived& each : arrived)
            client.on_message(now, each.from, {each.type, each.body});
        client.take_changed(changed);
        cost += std::chrono::steady_clock::now() - start;
        client.on_tick(now);
        arrived.clear();
        ages.push_back(now - client.complete_at());
        return turn_at = now + turn;
    }

    Client client;
    Duration turn;
    Instant turn_at;
    std::vector<Arrived> arrived;
    std::vector<InstrumentId> changed;
    Buffer other_work = Buffer(8 << 20);
    std::size_t messages = 0;
    std::size_t bytes = 0;
    Duration cost{};
    std::vector<Duration> ages;
};

void measure(std::uint32_t names, Duration round_trip) {
    constexpr int seconds = 4;
    constexpr NodeId gateway{Role::gateway, 0};
    const Settings settings{.topology = {.gateways = 60}};
    Reference reference;
    for (std::uint32_t id = 0; id < names; ++id) {
        const Contract contract{.scan_range = 0.1, .opening_price = price_near(100)};
        reference.add({std::to_string(id), "all", contract}).value();
    }
    sim::World world(1, {.delay_min = round_trip / 2, .delay_max = round_trip / 2});
    world.add({Role::feed, 0}, [&](Host& host) {
        return venue::make_feed(host, settings, reference,
                                venue::make_random_walk(reference, 1, 500'000));
    });
    for (const std::uint32_t index : {0, 1}) {
        world.add({Role::prices, index}, [&](Host& host) { return make_relay(host, settings); });
    }
    world.add(gateway,
              [&](Host& host) { return std::make_unique<Subscriber>(host, settings, reference); });
    world.run_for(seconds * 1s);
    auto& seen = *static_cast<Subscriber*>(world.node(gateway));
    std::ranges::sort(seen.ages);
    fmt::print(
        "{} names, round trip {} us: {} messages/s, {} kB/s, proven {} us old, {} us of CPU a "
        "second\n",
        names, round_trip / 1us, seen.messages / seconds, seen.bytes / seconds / 1000,
        seen.ages[seen.ages.size() / 2] / 1us, seen.cost / 1us / seconds);
}

}  // namespace
}  // namespace headroom::prices

int main() {
    using namespace std::chrono_literals;
    for (const std::uint32_t names : {200, 2000}) {
        for (const auto trip : {100us, 3000us, 12'000us}) headroom::prices::measure(names, trip);
    }
}
