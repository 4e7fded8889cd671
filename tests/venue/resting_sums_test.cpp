#include "venue/resting_sums.h"

#include <gtest/gtest.h>

#include <map>

namespace headroom::venue {
namespace {

TEST(RestingSums, AreFewAndComeToExactlyTheOrders) {
    using Key = std::tuple<AccountId, Side, bool>;
    std::map<Key, std::pair<Quantity, std::int64_t>> left;
    const auto count = [&](const DropEvent& event, std::int64_t sign) {
        const Money unit = event.token.unit_charge;
        auto& [quantity, charge] = left[{event.account, event.side, unit == Money{}}];
        quantity += sign * event.quantity;
        charge += sign * event.quantity * unit.micros;
    };
    RestingSums sums;
    for (std::uint32_t number = 0; number < 100'000; ++number) {
        const DropEvent order{
            .token = {.unit_charge = {number % 7 * 1001}},
            .price = price_near(50),
            .account = AccountId{number % 3},
            .quantity = number < 20 ? 1'000'000'000 : 1 + static_cast<int>(number % 11),
            .side = number % 2 == 0 ? Side::buy : Side::sell};
        sums.add(order);
        count(order, 1);
    }
    EXPECT_LT(sums.events().size(), 40U);
    for (const DropEvent& sum : sums.events()) {
        EXPECT_EQ(sum.price, price_near(50));
        count(sum, -1);
    }
    for (const auto& [key, rest] : left) EXPECT_EQ(rest, (std::pair<Quantity, std::int64_t>{}));
}

}  // namespace
}  // namespace headroom::venue
