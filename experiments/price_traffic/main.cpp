// What one subscriber receives from two relays of a calm feed of 500,000 ticks a second, against
// taking the feed's own messages from both.
#include "prices/client.h"
#include "prices/protocol.h"
#include "prices/relay.h"
#include "venue/feed.h"
#include "world/world.h"

namespace headroom::prices {
namespace {

struct Subscriber final : Node {
    Subscriber(Host& host, const Settings& settings, const Reference& reference)
        : client(host, settings, reference.opening_prices()) {}

    void on_message(Instant now, NodeId from, Frame frame) override {
        const auto start = std::chrono::steady_clock::now();
        client.on_message(now, from, frame);
        client.take_changed(changed);
        cost += std::chrono::steady_clock::now() - start;
    }
    Instant on_tick(Instant now) override { return client.on_tick(now); }

    Client client;
    std::vector<InstrumentId> changed;
    Duration cost{};
};

void measure(std::uint32_t names) {
    constexpr int seconds = 10;
    constexpr NodeId subscriber{Role::gateway, 0};
    const Settings settings;
    Reference reference;
    for (std::uint32_t id = 0; id < names; ++id) {
        const Contract contract{.scan_range = 0.1, .opening_price = price_near(100)};
        reference.add({std::to_string(id), "all", contract}).value();
    }
    sim::World world(1);
    world.add({Role::feed, 0}, [&](Host& host) {
        return venue::make_feed(host, settings, reference,
                                venue::make_random_walk(reference, 1, 500'000));
    });
    for (const std::uint32_t index : {0, 1}) {
        world.add({Role::prices, index}, [&](Host& host) { return make_relay(host, settings); });
    }
    world.add(subscriber,
              [&](Host& host) { return std::make_unique<Subscriber>(host, settings, reference); });
    std::map<Role, std::pair<std::size_t, std::size_t>> received;
    world.on_send = [&](NodeId /*from*/, NodeId to, Frame frame) {
        if (frame.type == Ping::type) return true;
        ++received[to.role].first;
        received[to.role].second += frame.body.size();
        return true;
    };
    world.run_for(seconds * 1s);
    for (const auto& [role, traffic] : received) {
        fmt::print("{} names, {}: {} messages/s, {} kB/s\n", names,
                   role == Role::prices ? "full feed" : "conflated", traffic.first / seconds,
                   traffic.second / seconds / 1000);
    }
    const Duration cost = static_cast<Subscriber*>(world.node(subscriber))->cost;
    fmt::print("client: {} us of CPU a second\n", cost / 1us / seconds);
}

}  // namespace
}  // namespace headroom::prices

int main() {
    for (const std::uint32_t names : {200, 2000}) headroom::prices::measure(names);
}
