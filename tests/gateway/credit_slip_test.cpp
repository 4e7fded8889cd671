// The agent may read a record as soon as the ring shows it, so its credit slip must be there first.
#include <gtest/gtest.h>

#include <thread>

#include "desk.h"

namespace headroom::gateway {
namespace {

TEST(CreditSlip, IsFiledBeforeItsRecordIsPublished) {
    constexpr std::uint64_t orders = 200'000;
    Desk desk(AnswerWhen::recorded, 1 << 13);
    desk.fund(1e9);
    CreditTable& table = desk.board.credit.make(2);
    table.paths[0].store({{1}});
    for (const CreditKind kind : credit_kinds)
        CreditTable::add(table.lines[CreditKey{1, kind}.place()].allowed, dollars(1e9));
    table.version = 2;

    std::uint64_t missing = 0;
    std::jthread agent([&, ring = desk.ring](const std::stop_token& stop) mutable {
        for (std::uint64_t read = 0; read < orders && !stop.stop_requested();) {
            if (read == ring.head()) continue;
            const auto& filed = table.slips[read % CreditTable::slips_max];
            missing += filed.serial.load() != ++read ? 1 : 0;
            table.slips_read = read;
            ring.set_tail(read);
        }
    });
    for (std::uint64_t sent = 0; sent < orders; ++sent) {
        while (!desk.checker->can_record()) std::this_thread::yield();
        ASSERT_EQ(desk.reason_for(desk.order(1)), Reason::none);
    }
    agent.join();
    EXPECT_EQ(missing, 0);
}

}  // namespace
}  // namespace headroom::gateway
