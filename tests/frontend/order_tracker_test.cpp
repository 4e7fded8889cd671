#include "client/order_tracker.h"

#include <gmock/gmock.h>

namespace headroom::client {
namespace {

struct Told : ClientListener {
    void on_answer(const Order& /*order*/, const Answer& answer) override {
        lines.emplace_back(name_of(answer.reason));
    }
    void on_acknowledged(const Order& /*order*/, const Answer& /*answer*/) override {
        lines.emplace_back("acknowledged");
    }
    void on_lost(const Order& /*order*/, const Answer& /*answer*/) override {
        lines.emplace_back("lost");
    }

    std::vector<std::string> lines;
};

TEST(OrderTracker, AnUnsentOrderIsRefusedOrHandedBackButNeverAcknowledged) {
    const Connection connection{Incarnation{7}, 1};
    const Answer approval{.verdict = Verdict::approve, .reason = Reason::none};
    const Finding finding = to_wire(Inquiry{}, {Fate::unsent, true, approval});
    EXPECT_EQ(finding.fate, Fate::approved) << "an older client knows only four fates";

    Told told;
    OrderTracker orders(told);
    for (const std::uint64_t sequence : {1, 2}) orders.on_sent({.id = {connection, sequence}});
    orders.on_answer({connection, 1}, approval);
    orders.on_break(connection);
    for (const std::uint64_t sequence : {1, 2}) {
        orders.on_outcome({connection, sequence}, from_wire(finding), /*living=*/false);
    }
    EXPECT_THAT(told.lines, testing::ElementsAre("none", "lost", "gateway_down"));
    EXPECT_TRUE(orders.doubts().empty());
}

TEST(OrderTracker, AnEarlierProcesssOrderIsNotTakenForOneWithItsSequence) {
    Told told;
    OrderTracker orders(told);
    orders.on_sent({.id = {{Incarnation{7}, 2}, 1}, .account = AccountId{3}});
    EXPECT_EQ(orders.account_of({{Incarnation{7}, 2}, 1}), AccountId{3});
    EXPECT_EQ(orders.account_of({{Incarnation{7}, 1}, 1}), std::nullopt);
}

TEST(OrderTracker, AFateFromALaterReleaseLeavesTheOrderInDoubt) {
    const OrderId id{{Incarnation{7}, 1}, 1};
    const Answer approval{.verdict = Verdict::approve, .reason = Reason::none};
    Finding finding = to_wire(Inquiry{}, {Fate::approved, true, approval});

    Told told;
    OrderTracker orders(told);
    orders.on_sent({.id = id});
    orders.on_break(id.connection);
    for (int number = raw(Fate::approved) + 1; number <= UINT8_MAX; ++number) {
        finding.fate = static_cast<Fate>(number);
        orders.on_outcome(id, from_wire(finding), /*living=*/false);
    }
    EXPECT_THAT(told.lines, testing::IsEmpty());
    EXPECT_TRUE(orders.doubts().contains(id));
}

}  // namespace
}  // namespace headroom::client
