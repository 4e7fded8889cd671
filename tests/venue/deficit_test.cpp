// What an exchange tells a ledger of an account's orders.
#include "protocol/deficit.h"
#include "exchange_fixture.h"

namespace headroom::venue {
namespace {

TEST_F(ExchangeTest, OrdersBeyondWhatOneAnswerListsAreSummed) {
    constexpr std::uint64_t count = orders_answered_max + 1000;
    std::vector<OrderRequest> requests;
    for (std::uint64_t serial = 1; serial <= count; ++serial) {
        requests.push_back(order(serial, serial <= 1000 ? 50 : 1));
    }
    requests.front().price = price_near(99);
    request(std::move(requests));
    tell({Role::tool, 1}, OrdersQuery{});
    const auto resting = wire::decode<OrdersAnswer>(tool_got_).value().orders;
    ASSERT_EQ(resting.size(), orders_answered_max + 2);
    EXPECT_EQ(resting[orders_answered_max].token.serial, 1000U);
    EXPECT_EQ(resting[orders_answered_max].quantity, 999 * 50);
    EXPECT_EQ(resting.back().quantity, 50);
}

TEST_F(ExchangeTest, AFloodOfQuestionsAboutALargeAccountTakesLittleOfItsTime) {
    std::vector<OrderRequest> requests;
    for (std::uint64_t serial = 1; serial <= 60'000; ++serial) requests.push_back(order(serial, 1));
    request(std::move(requests));
    for (std::uint64_t id = 1; id <= 100; ++id) tell(ledger, OrdersQuery{.id = id});
    tell(ledger, OrdersQuery{.id = 101, .account = AccountId{1}});
    tell(ledger, ClosingOrdersQuery{{.id = 102}});
    ASSERT_THAT(answered_, testing::ElementsAre(1, 2));
    run_for(1s);
    EXPECT_THAT(answered_, testing::ElementsAre(1, 2, 102, 100, 101));
}

}  // namespace
}  // namespace headroom::venue
