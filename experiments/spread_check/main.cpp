// How long the check takes from an iron condor's first leg to its last answer, beside one option.
// The tests' desk stands in for the agent. With `moving`, each order meets a new price.
#include <fmt/format.h>

#include "gateway/desk.h"
#include "headroom/spread.h"

namespace {

using namespace headroom;
using namespace headroom::gateway;

constexpr std::size_t rounds = 200'000;

std::vector<Order> list_condor(Desk& desk) {
    std::vector<Order> legs;
    for (const double strike : {90, 95, 105, 110}) {
        const Contract option{.kind = strike < 100 ? InstrumentKind::put : InstrumentKind::call,
                              .scan_range = 0.1,
                              .strike = strike,
                              .expiry_days = 30,
                              .volatility = 0.3};
        const auto id = desk.reference.add(Instrument{fmt::format("O{}", strike), "tools", option});
        legs.push_back({.instrument = id.value(),
                        .side = std::abs(strike - 100) < 10 ? Side::sell : Side::buy,
                        .quantity = 1,
                        .price = price_near(1)});
    }
    return legs;
}

bool measure(std::size_t leg_count, bool is_full, bool is_moving) {
    Desk desk(AnswerWhen::recorded, 1 << 16, /*instruments=*/5);
    std::vector<Order> legs = list_condor(desk);
    desk.guard.extend(desk.reference, desk.reference.opening_prices());
    for (const Order& leg : legs) {
        desk.board.instruments[raw(leg.instrument)].restricted = 0;
        desk.board.instruments[raw(leg.instrument)].exchange = 0;
    }
    Gaps gaps;
    gaps.fill(1000);
    gaps.slopes.fill(1000);
    desk.board.gap_line(Desk::account).publish(gaps, [] {});
    legs.resize(leg_count);
    if (leg_count > 1) make_spread(legs, price_near(-2));
    std::vector<Duration> times;
    for (std::size_t round = 0; round < rounds; ++round) {
        if (is_moving) desk.move_to(round % 2 == 0 ? 100.05 : 100);
        desk.line().free_micros = is_full ? 0 : dollars(1000).micros;
        desk.ring.set_tail(desk.ring.head());
        desk.answers.clear();
        for (Order& leg : legs) leg.id = {desk.connection, ++desk.sequence};
        const auto start = std::chrono::steady_clock::now();
        for (const Order& leg : legs) {
            if (const auto answer = desk.checker->submit(leg, {})) desk.answers.push_back(*answer);
        }
        if (desk.answers.empty()) desk.checker->poll(desk);
        times.push_back(std::chrono::steady_clock::now() - start);
        if (desk.answers.size() != leg_count || desk.answers.back().verdict != Verdict::approve)
            return false;
    }
    std::ranges::sort(times);
    fmt::print("{} legs, {}, {}: p50 {} ns, p99 {} ns\n", leg_count,
               is_full ? "by scenario" : "in money", is_moving ? "moving" : "still",
               times[rounds / 2].count(), times[rounds * 99 / 100].count());
    return true;
}

}  // namespace

int main() {
    for (const std::size_t legs : {1, 4}) {
        for (const int bits : {0, 1, 2, 3}) {
            if (measure(legs, (bits & 2) != 0, (bits & 1) != 0)) continue;
            fmt::print(stderr, "an order was denied\n");
            return 1;
        }
    }
}
