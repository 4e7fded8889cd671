// The labels of a cancel go with it to the exchanges.
#include "gateway_core/guest.h"
#include "protocol/labels.h"

namespace headroom::sim {
namespace {

using CancelLabels = Guest;

TEST_F(CancelLabels, GoWithTheirMassCancelAndWithNoLaterOne) {
    start();
    std::set<std::pair<std::uint64_t, std::string>> traders;
    world().on_send = [&](NodeId /*from*/, NodeId /*to*/, Frame frame) {
        if (frame.type != LabelledBatch::type) return true;
        const LabelledBatch sent = wire::decode<LabelledBatch>(frame.body).value();
        for (const auto& [place, packed] : sent.labels) traders.emplace(place, trader_in(packed));
        return true;
    };
    ASSERT_TRUE(checker().label(
        {.incarnation = connection.incarnation, .entry = gateway::Entry::cancel_labels},
        pack(Labels{.trader = "ANN"})));
    for (int count = 0; count < 2; ++count) {
        ASSERT_TRUE(checker().cancel_all(AccountId{}, any_instrument));
        run_for(50ms);
    }
    world().on_send = {};
    ASSERT_EQ(traders.size(), 1);
    EXPECT_EQ(traders.begin()->second, "ANN");
}

}  // namespace
}  // namespace headroom::sim
