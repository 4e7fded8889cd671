#include "guest.h"

namespace headroom::sim {
namespace {

using Flood = Guest;

// A gateway that has been paused finds each exchange's whole window of reports waiting.
TEST_F(Flood, MoreReportsInOneTurnThanAnEntryHoldsAreSaved) {
    start();
    const std::uint64_t before = view().journal_bytes;
    ReportBatch batch{.login = connection.incarnation};
    for (; batch.first < 500'000; batch.first += batch.reports.size()) {
        batch.reports.clear();
        while (batch.reports.size() < 4096) {
            const auto serial = world().random().below(1ULL << 40);
            batch.reports.push_back({.token = {batch.login, serial},
                                     .price = {static_cast<std::int64_t>(serial) << 8 | 1},
                                     .quantity = 1'000'000'000,
                                     .kind = ReportKind::busted});
        }
        const Buffer body = wire::encode(batch);
        core->on_message(world().clock(node), {Role::exchange, 0}, {ReportBatch::type, body});
    }
    run_for(300ms);
    EXPECT_GT(view().journal_bytes, before + journal::entry_bytes_max);
    EXPECT_TRUE(core->board().ready(world().clock(node)));
}

}  // namespace
}  // namespace headroom::sim
