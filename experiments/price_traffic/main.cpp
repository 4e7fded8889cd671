// What a feed of 500,000 ticks a second costs itself, a relay and one of 60 gateways, what that
// gateway receives, and how old its prices are. Every turn begins with cold caches.
#include <random>

#include "gateway/market.h"
#include "prices/relay.h"
#include "venue/feed.h"
#include "world/world.h"

namespace headroom::prices {
namespace {

constexpr int seconds = 2;
constexpr Duration tick_gap = 2us;

struct Shape {
    std::uint32_t stocks = 0;
    std::uint32_t options_each =
        0;  // Listed after their stock. A tenth of all ticks are for those.
    Duration round_trip{};
};

// A stock's share of the ticks falls with its rank, and most leave it at the same cent or the next.
class Ticks final : public venue::TickSource {
public:
    explicit Ticks(Shape shape) {
        std::mt19937 dice(shape.stocks);
        for (Tick& tick : all_) {
            const double rank =
                3 * std::pow(shape.stocks / 3.0 + 1, std::generate_canonical<double, 32>(dice)) - 3;
            const std::uint32_t stock = static_cast<std::uint32_t>(rank) * (1 + shape.options_each);
            const double bounce = 0.01 * static_cast<double>(dice() % 3);
            tick = {InstrumentId{stock}, 0, price_near(100 + bounce)};
            if (shape.options_each == 0 || dice() % 10 != 0) continue;
            const auto option = static_cast<std::uint32_t>(stock + 1 + dice() % shape.options_each);
            tick = {InstrumentId{option}, 0, price_near(0.3 + bounce / 10)};
        }
    }

    Instant take_due(Instant now, std::vector<Tick>& ticks) override {
        for (due_ = std::max(due_, now - 10ms); due_ <= now; due_ += tick_gap)
            ticks.push_back(all_[taken_++ % all_.size()]);
        return due_;
    }

private:
    std::vector<Tick> all_ = std::vector<Tick>((1 + seconds) * 1s / tick_gap);
    std::size_t taken_ = 0;
    Instant due_;
};

class Stopwatch {
public:
    void chill() {
        for (std::size_t at = 0; at < other_work_.size(); at += 64) ++other_work_[at];
    }
    void time(auto work) {
        const auto start = std::chrono::steady_clock::now();
        work();
        turn_ += std::chrono::steady_clock::now() - start;
    }
    void end_turn() { turns_.push_back(std::exchange(turn_, {})); }
    // For each second. Turns of over a millisecond were held up by the host, and are left out.
    [[nodiscard]] double cost_ms() const {
        Duration sum{};
        for (const Duration turn : turns_) sum += turn < 1ms ? turn : Duration{};
        return 1e3 * seconds_in(sum) / seconds;
    }
    void reset() { turns_.clear(); }

private:
    Buffer other_work_ = Buffer(3 << 20);
    Duration turn_{};
    std::vector<Duration> turns_;
};

struct Timed final : Node {
    Timed(std::unique_ptr<Node> node, Stopwatch& watch) : node(std::move(node)), watch(watch) {}
    void on_message(Instant now, NodeId from, Frame frame) override {
        watch.time([&] { node->on_message(now, from, frame); });
    }
    Instant on_tick(Instant now) override {
        Instant next;
        watch.time([&] { next = node->on_tick(now); });
        watch.end_turn();
        return next;
    }

    std::unique_ptr<Node> node;
    Stopwatch& watch;
};

// A gateway's prices alone. It reads once a turn, and its shards' words are a turn old.
struct Subscriber final : Node {
    struct Arrived {
        NodeId from;
        MessageType type = 0;
        Buffer body;
    };

    Subscriber(Host& host, const Settings& settings, const Reference& reference)
        : board(settings.topology, model::stand_in, 1,
                reference.instruments().size() + settings.additions_max),
          market(host, settings, reference, board),
          turn(settings.gateway_tick()) {}

    void on_message(Instant /*now*/, NodeId from, Frame frame) override {
        ++messages;
        bytes += frame.body.size();
        arrived.push_back({from, frame.type, Buffer(frame.body.begin(), frame.body.end())});
    }

    Instant on_tick(Instant now) override {
        if (now < turn_at) return turn_at;
        for (std::uint32_t shard = 0; shard < board.shards.size(); ++shard)
            market.guard().moments().on_word(shard,
                                             Vouched::for_all({market.place(), market.place()}));
        watch.chill();
        watch.time([&] {
            for (const Arrived& each : arrived)
                market.on_message(now, each.from, {each.type, each.body});
            market.on_tick(now);
        });
        watch.end_turn();
        arrived.clear();
        ages.push_back(now + Settings{}.blind_max - board.prices_until.load());
        return turn_at = now + turn;
    }

    gateway::Board board;
    gateway::Market market;
    Duration turn;
    Instant turn_at;
    std::vector<Arrived> arrived;
    std::size_t messages = 0;
    std::size_t bytes = 0;
    Stopwatch watch;
    std::vector<Duration> ages;
};

Reference list(Shape shape) {
    Reference reference;
    for (std::uint32_t stock = 0; stock < shape.stocks; ++stock) {
        Contract contract{.scan_range = 0.1, .opening_price = price_near(100)};
        contract.underlying = reference.add({std::to_string(stock), "all", contract}).value();
        contract.kind = InstrumentKind::call;
        contract.expiry_days = 30;
        contract.volatility = 0.3;
        for (std::uint32_t option = 0; option < shape.options_each; ++option) {
            contract.strike = 50 + option;
            reference.add({fmt::format("{}-{}", stock, option), "all", contract}).value();
        }
    }
    return reference;
}

void measure(Shape shape) {
    constexpr NodeId gateway{Role::gateway, 0};
    const Settings settings{.topology = {.gateways = 60}};
    const Reference reference = list(shape);
    Stopwatch feed;
    Stopwatch relays;
    sim::World world(1, {.delay_min = shape.round_trip / 2, .delay_max = shape.round_trip / 2});
    world.add({Role::feed, 0}, [&](Host& host) {
        return std::make_unique<Timed>(
            venue::make_feed(host, settings, reference, std::make_unique<Ticks>(shape)), feed);
    });
    for (const std::uint32_t index : {0, 1}) {
        world.add({Role::prices, index}, [&](Host& host) {
            return std::make_unique<Timed>(make_relay(host, settings), relays);
        });
    }
    world.add(gateway,
              [&](Host& host) { return std::make_unique<Subscriber>(host, settings, reference); });
    world.run_for(1s);
    auto& seen = *static_cast<Subscriber*>(world.node(gateway));
    for (Stopwatch* watch : {&feed, &relays, &seen.watch}) watch->reset();
    seen.messages = seen.bytes = 0;
    seen.ages.clear();
    world.run_for(seconds * 1s);
    std::ranges::sort(seen.ages);
    fmt::print(
        "{} stocks, {} options, round trip {} us: {} messages/s, {} kB/s, proven {} us old; ms of "
        "CPU a "
        "second: gateway {:.2f}, relay {:.1f}, feed {:.1f}\n",
        shape.stocks, shape.stocks * shape.options_each, shape.round_trip / 1us,
        seen.messages / seconds, seen.bytes / seconds / 1000, seen.ages[seen.ages.size() / 2] / 1us,
        seen.watch.cost_ms(), relays.cost_ms() / 2, feed.cost_ms());
}

}  // namespace
}  // namespace headroom::prices

int main() {
    using namespace std::chrono_literals;
    for (const auto trip : {100us, 3000us, 20'000us}) headroom::prices::measure({3000, 0, trip});
    headroom::prices::measure({8000, 120, 100us});
}
