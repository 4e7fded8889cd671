#include "lookup/replies.h"

#include <gtest/gtest.h>

namespace headroom::lookup {
namespace {

class Mailbox : public testing::Test {
protected:
    static Question about(std::uint64_t sequence) { return {.id = {.sequence = sequence}}; }
    void reply(Instant asked, Quantity filled, std::uint64_t sequence = 0) {
        replies.put(about(sequence), asked, now, {{.fate = Fate::approved, .filled = filled}});
    }
    // What has filled, or -1 for no reply.
    Quantity ask(std::uint64_t sequence = 0) {
        const auto reply = replies.take(now += 1us, about(sequence));
        return reply ? reply->outcome.filled : -1;
    }

    Replies replies;
    Instant now{1s};
};

TEST_F(Mailbox, ALaterInquiryGetsNothingThatWasLeftOverFromAnEarlierOne) {
    EXPECT_EQ(ask(), -1);
    const Instant first = now;
    reply(first, 1);
    EXPECT_EQ(ask(), 1);
    reply(first, 1);
    EXPECT_EQ(ask(), -1);
    const Instant second = now;
    reply(first, 1);
    EXPECT_EQ(ask(), -1);
    reply(second, 2);
    EXPECT_EQ(ask(), 2);
}

TEST_F(Mailbox, AnOldReplyIsWorkedOutAgainButOneWhoAsksSeldomIsAnswered) {
    for (const Quantity given : {-1, -1, 7}) {
        EXPECT_EQ(ask(), given);
        reply(now, 7);
        now += 3s;
    }
}

TEST_F(Mailbox, QuestionsThatWereAbandonedShutOutNoNewOne) {
    for (std::uint64_t sequence = 1; sequence <= 2 * Replies::open_max; ++sequence) {
        ask(sequence);
        reply(now, 1, sequence);
    }
    for (const std::uint64_t sequence : {0, 1}) EXPECT_EQ(ask(sequence), -1);
    for (const std::uint64_t sequence : {0, 1}) reply(now, 5, sequence);
    for (const std::uint64_t sequence : {0, 1}) EXPECT_EQ(ask(sequence), 5);
}

}  // namespace
}  // namespace headroom::lookup
