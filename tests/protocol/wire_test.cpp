#include <gtest/gtest.h>

#include "protocol/exchange.h"
#include "protocol/operator.h"
#include "protocol/stream.h"

namespace headroom {
namespace {

TEST(Wire, NestedMessageSurvivesAndEveryTruncationFails) {
    CommandRequest request{.shard = 2};
    request.command.who = "risk desk";
    request.command.accounts.push_back({.name = "A", .positions = {{InstrumentId{3}, 0, -7}}});
    const Buffer bytes = wire::encode(request);
    const auto back = wire::decode<CommandRequest>(bytes);
    ASSERT_TRUE(back);
    EXPECT_EQ(back->command.who, "risk desk");
    EXPECT_EQ(back->command.accounts.at(0).positions.at(0).quantity, -7);
    for (std::size_t size = 0; size < bytes.size(); ++size) {
        EXPECT_FALSE(wire::decode<CommandRequest>(Bytes(bytes).first(size)));
    }
}

TEST(Stream, ResendsWhatWasLostAndDeliversOnce) {
    StreamSender<int> sender;
    std::vector<int> batch;
    const Instant start{1s};
    sender.push(10);
    sender.take_batch(start, batch);
    sender.push(11);
    EXPECT_TRUE(fresh_part(0, sender.take_batch(start, batch), batch).empty());
    EXPECT_EQ(sender.take_batch(start + 1s, batch), 0U);
    EXPECT_EQ(batch, std::vector{10});
    EXPECT_TRUE(fresh_part(1, 0, batch).empty());
    sender.confirm(start + 1s, 1);
    EXPECT_EQ(sender.take_batch(start + 1s, batch), 1U);
    EXPECT_EQ(batch, std::vector{11});
    const std::vector overlapping{10, 11};
    ASSERT_EQ(fresh_part(1, 0, overlapping).size(), 1U);
    EXPECT_EQ(fresh_part(1, 0, overlapping)[0], 11);
    sender.confirm(start + 1s, 2);
    EXPECT_TRUE(sender.unconfirmed().empty());
}

TEST(Stream, DoesNotBuryAReceiverThatIsOnlyBehind) {
    StreamSender<int> sender;
    std::vector<int> batch;
    std::size_t sent = 0;
    const auto send_all = [&](Instant now) {
        for (sender.take_batch(now, batch); !batch.empty(); sender.take_batch(now, batch)) {
            sent += batch.size();
        }
    };
    for (int item = 0; item < 50'000; ++item) sender.push(item);
    for (int second = 1; second <= 5; ++second) send_all(Instant{second * 1s});
    sender.confirm(Instant{5s}, 4096);
    send_all(Instant{5s});
    EXPECT_EQ(sent, 50'004U);
}

}  // namespace
}  // namespace headroom
