#include "gateway/shard_link.h"

#include <gtest/gtest.h>

namespace headroom::gateway {
namespace {

struct HeldLink : testing::Test, Host {
    void send_frame(NodeId /*to*/, Frame frame) override {
        dispatch<BudgetReport>(frame, [&](const BudgetReport& each) { reports.push_back(each); });
    }
    [[nodiscard]] bool is_holding(NodeId /*to*/) const override { return holds; }
    void reject_frame() override {}
    std::uint64_t random() override { return 0; }
    std::int64_t wall_ns() override { return 0; }
    void log(Severity /*severity*/, std::string_view /*text*/) override {}
    void trace(const Trace& /*event*/) override {}

    bool holds = false;
    std::vector<BudgetReport> reports;
};

TEST_F(HeldLink, AReportIsMadeOnceItCanLeaveAndHasTheLatestPrices) {
    const Settings settings;
    Board board(settings.topology, model::stand_in, 1, 1);
    Purses purses(board);
    Closings closings(board);
    Credit credit(board);
    ShardLink link(*this, settings, 0, Incarnation{1}, {}, purses, closings, credit,
                   board.lenders[0]);
    const Instant start{1s};
    link.on_invitation(start, {Role::ledger, 0}, {.epoch = 1});
    link.flush(start, {1, 1});
    ASSERT_EQ(reports.size(), 1);

    holds = true;
    link.flush(start + 6ms, {1, 2});
    holds = false;
    link.flush(start + 7ms, {1, 3});
    ASSERT_EQ(reports.size(), 2);
    EXPECT_EQ(reports.back().marked.sequence, 3);
}

}  // namespace
}  // namespace headroom::gateway
