// How many orders one exchange handles on one core, without sockets, and what splitting its hash
// tables does to the longest stop.
#include <map>
#include <random>

#include "base/split_map.h"
#include "protocol/exchange.h"
#include "venue/exchange.h"
#include "venue/script.h"

namespace headroom::venue {
namespace {

constexpr std::uint32_t accounts = 12'000;
constexpr std::uint32_t orders_per_tick = 750;  // 1.5M a second.
constexpr int ticks = 20'000;

template <class Work>
Duration time_of(Work&& work) {
    const auto start = std::chrono::steady_clock::now();
    work();
    return std::chrono::steady_clock::now() - start;
}

// Gateways and ledgers that receive everything.
struct Peers final : Host {
    void send_frame(NodeId /*to*/, Frame frame) override {
        dispatch<ReportBatch>(frame, [&](const ReportBatch& batch) {
            reports[batch.login] = batch.first + batch.reports.size();
        });
        dispatch<DropBatch>(frame, [&](const DropBatch& batch) {
            drops[batch.shard] = batch.first + batch.events.size();
        });
        dispatch<ExchangeView>(frame, [&](const ExchangeView& answer) { view = answer; });
    }
    void reject_frame() override { std::abort(); }
    std::uint64_t random() override { return dice(); }
    std::int64_t wall_ns() override { return 0; }
    void log(Severity /*severity*/, std::string_view /*text*/) override {}
    void trace(const Trace& /*event*/) override {}

    std::mt19937_64 dice{1};
    std::map<Incarnation, std::uint64_t> reports;
    std::map<std::uint32_t, std::uint64_t> drops;
    ExchangeView view;
};

void fill_batch(Peers& peers, OrderBatch& batch, std::uint32_t orders) {
    std::lognormal_distribution<double> life_us(12, 1.8);
    batch.reports_wanted = peers.reports[batch.login];
    batch.first += batch.requests.size();
    batch.requests.clear();
    for (std::uint64_t index = 0; index < orders; ++index) {
        const auto life = static_cast<std::uint64_t>(life_us(peers.dice));
        batch.requests.push_back({.serial = (batch.first + index) * 2 + 1,
                                  .venue_data = fill_after(life, peers.dice() % 20 == 0 ? 5 : 0),
                                  .account = static_cast<AccountId>(peers.dice() % accounts),
                                  .instrument = static_cast<InstrumentId>(peers.dice() % 2000),
                                  .quantity = 10});
    }
}

void load_exchange(std::uint32_t gateways) {
    Peers peers;
    const Settings settings{.additions_max = accounts};
    const auto exchange = make_exchange(peers, settings, Reference{});
    std::vector<OrderBatch> batches;
    for (std::uint32_t gateway = 0; gateway < gateways; ++gateway) {
        batches.push_back({make_incarnation(gateway, 3, 0)});
    }
    Instant now{1s};
    std::vector<Duration> costs;
    Duration total{};
    const auto tell = [&]<class Message>(const Message& message) {
        const Buffer bytes = wire::encode(message);
        return time_of([&] { exchange->on_message(now, {}, {Message::type, bytes}); });
    };
    for (int tick = 0; tick < ticks; ++tick, now += settings.tick) {
        Duration cost = time_of([&] { exchange->on_tick(now); });
        for (OrderBatch& batch : batches) {
            fill_batch(peers, batch, (orders_per_tick + gateways - 1) / gateways);
            cost += tell(batch);
        }
        for (std::uint32_t shard = 0; shard < settings.topology.shards; ++shard) {
            cost += tell(DropConfirm{shard, 1, peers.drops[shard]});
        }
        costs.push_back(cost);
        total += cost;
    }
    tell(ExchangeControl{});
    std::sort(costs.begin(), costs.end());
    fmt::print("{} logins: {:.2f}M orders per CPU second, {} open; tick p99 {} us, max {} us; ",
               gateways, static_cast<double>(peers.view.orders) / seconds_in(total) / 1e6,
               peers.view.open_orders, costs[ticks * 99 / 100] / 1us, costs.back() / 1us);
    fmt::print("closing one {} us; ", tell(CloseLogin{0, batches[0].login, UINT64_MAX}) / 1us);
    fmt::print("cancelling all {} ms\n",
               tell(ExchangeControl{.action = ExchangeAction::cancel_all}) / 1ms);
}

template <class Map>
void grow_table(std::string_view name) {
    Map map;
    Duration longest{};
    for (std::uint64_t key = 0; key < 2'000'000; ++key) {
        longest = std::max(longest, time_of([&] { map[key * 2] = 1; }));
    }
    fmt::print("{}: longest of 2M inserts {} us\n", name, longest / 1us);
}

}  // namespace
}  // namespace headroom::venue

int main() {
    using namespace headroom::venue;
    grow_table<boost::unordered_flat_map<std::uint64_t, std::uint32_t>>("one table");
    grow_table<headroom::SplitMap<std::uint32_t>>("split table");
    for (const std::uint32_t gateways : {1, 12, 60}) load_exchange(gateways);
}
