#include "bench/floor.h"

#include <gmock/gmock.h>

#include <fstream>

#include "runtime/clock.h"
#include "support/results.h"
#include "support/temporary_folder.h"

namespace headroom::bench {
namespace {

using testing::ElementsAre;
using workload::ScheduledOrder;

std::vector<ScheduledOrder> one_each_ms(std::int64_t count) {
    std::vector<ScheduledOrder> orders(count);
    for (std::int64_t ms = 0; ms < count; ++ms) orders[ms].time_us = ms * 1000;
    return orders;
}

std::vector<std::int64_t> beginnings_ms(const std::vector<Turn>& turns) {
    std::vector<std::int64_t> times(turns.size());
    std::ranges::transform(turns, times.begin(), [](Turn turn) { return turn.begin_us / 1000; });
    return times;
}

TEST(Floor, EachCheckCoreHasItsTurnsWithAllItsGateways) {
    const auto orders = one_each_ms(200);
    const auto turns = deal_turns(std::array{7, 8, 7}, std::array<Schedule, 3>{orders, orders}, 1s);
    EXPECT_THAT(beginnings_ms(turns[0]), ElementsAre(0, 100));
    EXPECT_THAT(beginnings_ms(turns[1]), ElementsAre(50, 150));
    EXPECT_THAT(beginnings_ms(turns[2]), ElementsAre(0, 100));
}

TEST(Floor, AGatewayWithNoOrdersPassesItsTurnOn) {
    const auto orders = one_each_ms(100);
    const auto turns =
        deal_turns(std::array{any_cpu, any_cpu}, std::array<Schedule, 2>{Schedule{}, orders}, 1s);
    EXPECT_THAT(beginnings_ms(turns[0]), testing::IsEmpty());
    EXPECT_THAT(beginnings_ms(turns[1]), ElementsAre(0, 50));
}

// With time 0 in the past, each order has waited already, as it would through a stall.
TEST(Floor, CountsFromTheRunsOwnTimeZero) {
    const support::TemporaryFolder folder;
    const Stage stage(folder.path());
    const auto orders = one_each_ms(200);
    for (const std::uint32_t gateway : {0, 1}) {
        std::ofstream(stage.orders_file(gateway), std::ios::binary)
            .write(reinterpret_cast<const char*>(orders.data()),
                   std::ssize(std::as_bytes(std::span(orders))));
    }
    Floor floor(stage);
    ASSERT_TRUE(floor.prepare({.check_cpu = {any_cpu, any_cpu}}, 200ms));
    floor.begin(runtime::now() - 1s);
    EXPECT_EQ(support::must(floor.finish()), 1e6);
}

}  // namespace
}  // namespace headroom::bench
