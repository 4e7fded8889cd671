// FIX 4.4's session rules. The numbers in comments are those of the standard's session test cases.
#include <gmock/gmock.h>

#include "frontend/fix_rig.h"

namespace headroom::frontend {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

const std::string repeat = "43=Y|122=20270115-11:59:00|";

class FixSession : public testing::Test, public FixRig {
protected:
    FixSession() {
        log_on();
        EXPECT_THAT(replies(), ElementsAre("A"));
    }
    void send_as(int number, char type, const std::string& fields) {
        feed(fix_text(type, number, client.name, fields, wall_us));
    }
    void expect_in_step() {
        send('1', "112=ping|");
        EXPECT_THAT(replies({112}), ElementsAre("0 ping"));
    }
    // The log's line for a Logon that is refused.
    std::string refusal_of(const std::string& fields, std::int64_t skew_us = 0) {
        session.reset();
        session = service->accept(now);
        feed(fix_text('A', 2, "firm", fields + "554=" + client.secret + "|", wall_us + skew_us));
        EXPECT_TRUE(session->ended);
        return session->complaint;
    }
};

TEST_F(FixSession, AMalformedMessageIsRejectedAndUsesUpItsNumber) {  // 14, 2q
    const std::vector<std::tuple<char, std::string, std::string>> cases{
        {'0', "999=x|", "3 0 999"},
        {'0', "0=x|", "3 0 0"},
        {'0', "-1=x|", "3 0 -1"},
        {'D', ten_lots, "3 1 11"},
        {'F', "11=a|", "3 1 41"},
        {'2', "7=1|", "3 1 16"},
        {'0', "55=XYZ|", "3 2 55"},
        {'D', "11=a|58=|" + ten_lots, "3 4 58"},
        {'D', "11=a|55=XYZ|54=Z|40=1|", "3 5 54"},
        {'D', "11=a|167=BOO|" + ten_lots, "3 5 167"},
        {'2', "7=0|16=0|", "3 5 7"},
        {'D', "11=a|55=XYZ|54=1|40=1|38=+2|", "3 6 38"},
        {'D', "11=a|60=20271315-12:00:00|" + ten_lots, "3 6 60"},
        {'*', "", "3 11"},
        {'D', "11=a|38=1|" + ten_lots, "3 13 38"},
        {'D', "11=a|20002=1|20002=2|" + ten_lots, "3 13 20002"},
        {'D', "11=a|97=Y|" + ten_lots, "3 14 97"},
        {'D', "11=a|453=3|448=x|448=y|" + ten_lots, "3 16 453"}};
    for (const auto& [type, fields, reject] : cases) {
        send(type, fields);
        EXPECT_THAT(replies({373, 371}), ElementsAre(reject)) << fields;
        EXPECT_EQ(last[45], std::to_string(sequence));
    }
    feed(fix_frame(fmt::format("35=0|34={}|49=firm|52=20270115-12:00:00|", ++sequence)));
    EXPECT_THAT(replies({373, 371}), ElementsAre("3 1 56"));
    expect_in_step();
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(FixSession, ARejectionGoesBackTheWayItCame) {  // 2r
    send('D', "115=fund|116=desk|11=|");
    send('R', "128=broker|131=x|");
    EXPECT_THAT(replies({128, 129, 115, 380}), ElementsAre("3 fund desk", "j broker 3"));
}

TEST_F(FixSession, GarbledInputIsIgnored) {  // 2d, 2m, 2t, 3b, 3c
    const std::string sound = fix_text('1', 2, "firm", "112=lost|");
    const auto with = [&](const std::string& part, const std::string& other) {
        return std::string(sound).replace(sound.rfind(part), other.size(), other);
    };
    for (const std::string& garbled :
         {std::string("nonsense"), with("lost", "last"), with("9=0", "9=0000030"),
          with("10=", "11="), fix_frame("34=2|35=0|49=firm|"), fix_frame("35=0|34=2|4x9=firm|")}) {
        feed(garbled);
        expect_in_step();
    }
    feed(with("9=0", "9=0000090"));
    feed(fix_text('1', sequence + 1, "firm", "112=swallowed|"));
    expect_in_step();
}

TEST_F(FixSession, AnOversizedMessageIsRejectedAndLaterOnesGetThrough) {
    for (const std::size_t size : {4100, 1 << 20}) {
        const std::string text =
            fix_text('D', ++sequence, "firm", "11=a|58=" + std::string(size, 'x') + "|" + ten_lots);
        for (std::size_t at = 0; at < text.size(); at += 1000) {
            feed(text.substr(at, 1000));
            ASSERT_LE(input.size(), fix::body_bytes_max);
        }
        EXPECT_THAT(replies({58}), ElementsAre("3 BodyLength(9) may be at most 4096"));
        expect_in_step();
    }
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(FixSession, ADataFieldMayHoldAnything) {
    send('D', "11=a|354=10|355=a|54=2|10=|" + ten_lots);
    EXPECT_THAT(replies(), ElementsAre("8 a A A"));
    EXPECT_EQ(backend->checked.at(0).side, Side::buy);
}

TEST_F(FixSession, ALogonMayListItsMessageTypes) {
    log_on("384=2|372=D|385=S|372=8|385=R|");
    EXPECT_THAT(replies(), ElementsAre("A"));
}

TEST_F(FixSession, ARefusedLogonSaysWhyAndLeavesTheSessionFree) {  // 1d
    EXPECT_EQ(refusal_of("108=30|", -300'000'000),
              "FIX: refused a Logon of firm: SendingTime is 300 s behind the gateway's clock; at "
              "most 120 are allowed");
    EXPECT_THAT(refusal_of("108=30|8013=Y|"), HasSubstr("tag 8013"));
    EXPECT_THAT(refusal_of("108=30|464=Y|"), HasSubstr("TestMessageIndicator"));
    EXPECT_THAT(refusal_of("108=0|"), HasSubstr("HeartBtInt"));
    log_on();
    EXPECT_THAT(replies({34}), ElementsAre("A 2"));
    refusal_of("108=30|");
    EXPECT_THAT(replies({58}), ElementsAre("5 MsgSeqNum too low, expecting 3 but received 2"));
}

TEST_F(FixSession, ALogonBeyondAGapIsTakenAndTheGapAskedFor) {  // 1a
    sequence = 6;
    log_on();
    EXPECT_THAT(replies({7, 16}), ElementsAre("A", "2 2 0"));
    send_as(2, '4', repeat + "123=Y|36=7|");
    expect_in_step();
}

TEST_F(FixSession, AStrangersFirstMessageGetsNoReply) {  // 1c, 1d, 1e
    const std::string logon = "98=0|108=30|554=" + client.secret + "|";
    const std::string header = "35=A|34=2|49=firm|52=20270115-12:00:00|56=";
    std::string cut_short = fix_text('A', 2, "firm", logon);
    cut_short.replace(cut_short.find("9=") + 2, 7, "0000030");
    const std::vector<std::string> texts{fix_text('A', 2, "nobody", logon),
                                         fix_frame(header + "ELSEWHERE|" + logon),
                                         fix_frame(header + "HEADROOM0|" + logon, "FIX.3.9"),
                                         cut_short, fix_text('0', 2, "firm", "")};
    for (const std::string& text : texts) {
        session.reset();
        input.clear();
        session = service->accept(now);
        feed(text);
        EXPECT_THAT(replies(), IsEmpty()) << text;
        EXPECT_TRUE(session->ended) << text;
    }
}

TEST_F(FixSession, ALogonWithAResetStartsBothNumbersAgainInMidSession) {
    expect_in_step();
    sequence = 0;
    send('A', "98=0|108=30|141=Y|");
    EXPECT_THAT(replies({34, 141}), ElementsAre("A 1 Y"));
    expect_in_step();
}

TEST_F(FixSession, ARejectIsCountedAndFieldsMayComeInAnyOrder) {  // 7, 15, 21
    send('3', "45=1|");
    feed(
        fix_frame(fmt::format("35=D|56=HEADROOM0|52=20270115-12:00:00|49=firm|34={}|"
                              "38=1|453=0|40=1|55=XYZ|54=1|1=A0|11=a|",
                              ++sequence)));
    EXPECT_THAT(replies(), ElementsAre("8 a A A"));
}

TEST_F(FixSession, AResendRepeatsReportsAndSkipsEachRunOfSessionMessages) {  // 8
    expect_in_step();
    send('D', "11=a|" + ten_lots);
    replies();
    expect_in_step();
    expect_in_step();
    send('2', "7=1|16=0|");
    EXPECT_THAT(replies({34, 43, 36}), ElementsAre("4 1 Y 3", "8 3 Y", "4 4 Y 6"));
    send('2', "7=2|16=4|");
    EXPECT_THAT(replies({34, 43, 36}), ElementsAre("4 2 Y 3", "8 3 Y", "4 4 Y 5"));
}

TEST_F(FixSession, AMalformedResendStillFillsItsGap) {
    send_as(3, '1', "112=behind|");
    send_as(2, 'D', repeat + "115=fund|116=|11=a|" + ten_lots);
    EXPECT_THAT(replies({371, 128, 129, 112}), ElementsAre("2", "3 116 fund", "0 behind"));
}

TEST_F(FixSession, EarlyMessagesWaitForTheGapAndItIsAskedForAgain) {  // 2b
    send_as(3, 'D', "11=second|" + ten_lots);
    send_as(4, '0', "");
    EXPECT_THAT(replies({7, 16}), ElementsAre("2 2 0"));
    pass(20s);
    send_as(5, '0', "");
    pass(20s);
    EXPECT_THAT(replies({7, 16}), ElementsAre("2 2 0"));
    send_as(2, 'D', repeat + "11=first|" + ten_lots);
    send_as(3, 'D', repeat + "11=second|" + ten_lots);
    EXPECT_THAT(replies(), ElementsAre("8 first A A", "8 second A A"));
    sequence = 5;
    expect_in_step();
}

TEST_F(FixSession, MoreEarlyMessagesThanAreKeptAllArriveInTheEnd) {
    const int end = 3 + 2 * fix::Engine::early_max;
    for (int number = 3; number < end; ++number) send_as(number, '1', "112=x|");
    EXPECT_THAT(replies(), ElementsAre("2"));
    for (int number = 2; number < end; ++number) send_as(number, '1', repeat + "112=x|");
    EXPECT_EQ(replies(), std::vector<std::string>(end - 2, "0"));
}

TEST_F(FixSession, BothSidesMayAskForAResendAtOnce) {  // 20
    send('D', "11=a|" + ten_lots);
    replies();
    send_as(4, '2', "7=1|16=0|");
    EXPECT_THAT(replies({34, 43, 36, 7}), ElementsAre("4 1 Y 2", "8 2 Y", "2 3 3"));
    send_as(3, '4', repeat + "123=Y|36=4|");
    sequence = 4;
    expect_in_step();
}

TEST_F(FixSession, ASequenceResetOnlyMovesForward) {  // 10, 11
    send_as(0, '4', "36=25|");
    send_as(0, '4', "36=24|");
    EXPECT_THAT(replies({373}), ElementsAre("3 5"));
    send_as(25, '4', "123=Y|36=30|");
    send_as(3, '4', "43=Y|123=Y|36=40|");
    sequence = 29;
    expect_in_step();
}

TEST_F(FixSession, ALowNumberEndsTheSessionUnlessItIsFlagged) {  // 2c, 2e, 2g
    send_as(1, 'D', repeat + "11=a|" + ten_lots);
    send_as(1, 'D', "43=Y|11=a|" + ten_lots);
    send_as(1, 'D', "11=a|" + ten_lots);
    EXPECT_THAT(replies({371}), ElementsAre("3 122", "5"));
    EXPECT_TRUE(session->ended);
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(FixSession, AStaleOrMisaddressedMessageEndsTheSession) {  // 2f, 2i, 2k, 2o
    const std::string order = "11=a|" + ten_lots;
    const std::vector<std::pair<std::string, std::vector<std::string>>> cases{
        {fix_text('D', 2, "firm", order, wall_us - 121'000'000), {"A", "3 10", "5"}},
        {fix_text('D', 2, "firm", "43=Y|122=20270115-12:00:10|" + order), {"A", "3 10", "5"}},
        {fix_text('D', 2, "narrow", order), {"A", "3 9", "5"}},
        {fix_frame("35=D|34=2|" + order, "FIX.4.2"), {"A", "5"}},
        {fix_frame("35=D|49=firm|" + order), {"A", "5"}}};
    for (const auto& [text, expected] : cases) {
        sequence = 0;
        log_on("141=Y|");
        feed(text);
        send_as(3, 'D', order);
        pass(3s);
        EXPECT_EQ(replies({373}), expected) << text;
        EXPECT_TRUE(session->ended);
        EXPECT_NE(session->complaint, "");
    }
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(FixSession, AStaleMessageIsRejectedInFixsWordsAndOnlyTheLogSaysHowStale) {  // 2o
    feed(fix_text('0', 2, "firm", "", wall_us + 121'000'000));
    EXPECT_THAT(replies({58}), ElementsAre("3 SendingTime accuracy problem", "5"));
    pass(3s);
    EXPECT_THAT(session->complaint, testing::HasSubstr("SendingTime is 121 s ahead"));
}

TEST_F(FixSession, ALogoutBeyondAGapDoesNotSkipWhatIsMissing) {  // 13
    send_as(3, '5', "");
    EXPECT_THAT(replies({7}), ElementsAre("2 2"));
    pass(3s);
    EXPECT_THAT(replies({58}),
                ElementsAre("5 messages from MsgSeqNum 2 on have not been acted on"));
    EXPECT_TRUE(session->ended);
    sequence = 3;
    log_on();
    EXPECT_THAT(replies({7}), ElementsAre("A", "2 2"));
}

TEST_F(FixSession, ALogoutBeyondAGapWaitsForTheCancelInThatGap) {
    for (const bool skips_the_logout : {false, true}) {
        const std::string name = fmt::format("{}", skips_the_logout);
        send('D', fmt::format("11={}|{}", name, ten_lots));
        replies();
        const int lost = ++sequence;
        send('5', "");
        EXPECT_THAT(replies({7}), ElementsAre(fmt::format("2 {}", lost)));
        backend->cancelled.clear();
        send_as(lost, 'F', fmt::format("{}11=cancel {}|41={}|", repeat, name, name));
        if (skips_the_logout) send_as(lost + 1, '4', fmt::format("123=Y|36={}|", lost + 2));
        EXPECT_THAT(replies({58}), testing::Contains("5"));
        EXPECT_EQ(backend->cancelled.size(), 1);
        EXPECT_TRUE(session->ended);
        log_on();
        EXPECT_THAT(replies({7}), testing::Not(testing::Contains(testing::StartsWith("2"))));
    }
}

TEST_F(FixSession, ALogonThatResetsIsNeverAskedForEarlierMessages) {
    sequence = 56;
    log_on("141=Y|");
    EXPECT_THAT(replies({34}), ElementsAre("A 1"));
    send_as(5, 'D', repeat + "11=before|" + ten_lots);
    expect_in_step();
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(FixSession, AnOrderOrReplacementThatWasFirstSentLongAgoIsRejectedButNoCancelIs) {
    send('D', "11=rests|" + ten_lots);
    backend->acknowledge();
    replies();
    int number = 0;
    for (const char* old :
         {"43=Y|122=20270115-11:57:59|", "122=20270114-20:00:00|", "97=Y|60=20270114-20:00:00|"}) {
        send('D', fmt::format("{}11={}|{}", old, ++number, ten_lots));
        EXPECT_THAT(replies({150, 103, 38}), ElementsAre("8 8 8 10")) << old;
        EXPECT_THAT(last[58], HasSubstr("stale"));
        send('G', fmt::format("{}11={}|41=rests|{}", old, ++number, ten_lots));
        EXPECT_THAT(replies({}), ElementsAre("9")) << old;
        EXPECT_THAT(last[58], HasSubstr("stale"));
    }
    EXPECT_EQ(backend->checked.size(), 1);
    EXPECT_EQ(backend->denials.size(), 6);
    send('D', "43=Y|122=20270114-20:00:00|11=rests|" + ten_lots);
    send('F', "43=Y|122=20270114-20:00:00|11=cancel|41=rests|");
    EXPECT_THAT(replies({150, 39}), ElementsAre("8 I 0", "8 6 6"));
    send('D', "43=Y|122=20270115-11:58:00|11=in time|" + ten_lots);
    send('D', "11=child|60=20270114-20:00:00|" + ten_lots);
    EXPECT_THAT(replies({150}), ElementsAre("8 A", "8 A"));
}

TEST_F(FixSession, SoIsOneThatHasWaitedAsLongBehindAGap) {
    send_as(3, 'D', "11=early|" + ten_lots);
    for (int number = 4; number < 9; ++number) pass(25s), send_as(number, '0', "");
    replies();
    send_as(2, '4', "123=Y|36=3|");
    EXPECT_THAT(replies({11, 150, 103}), ElementsAre("8 early 8 8"));
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(FixSession, AnInvalidOrderIsReportedWithNoOtherTermsThanItsOwn) {
    send('D', "11=a|211=1|" + ten_lots);
    send('D', "11=b|1=A0|55=XYZ|54=1|40=2|44=99.5|38=10.5|");
    send('D', "11=c|1=A0|55=XYZ|54=1|40=2|38=7|");
    send('H', "11=unknown|");
    EXPECT_THAT(replies({11, 38, 44}),
                ElementsAre("8 a 10 99.5", "8 b 99.5", "8 c 7", "8 unknown"));
}

TEST_F(FixSession, HeartbeatsFollowElapsedTimeAlone) {  // 4a, 6
    wall_us += 25h / 1us;
    pass(29s);
    EXPECT_THAT(replies(), IsEmpty());
    wall_us -= 50h / 1us;
    pass(1s);
    EXPECT_THAT(replies(), ElementsAre("0"));
    pass(6s);
    EXPECT_THAT(replies(), ElementsAre("1"));
    pass(35s);
    EXPECT_FALSE(session->ended);
    pass(1s);
    EXPECT_TRUE(session->ended);
}

TEST_F(FixSession, MidnightInTheMiddleOfAResendChangesNothing) {
    wall_us += 12h / 1us - 1000;
    for (int number = 0; number < 100; ++number)
        send('D', fmt::format("11={}|{}", number, ten_lots));
    replies();
    input = fix_text('2', ++sequence, "firm", "7=2|16=0|", wall_us);
    turn();
    pass(1ms);
    feed("");
    EXPECT_EQ(replies().size(), 100);
    EXPECT_EQ(last[122] + " " + last[52], "20270115-23:59:59.999 20270116-00:00:00.000");
    expect_in_step();
    EXPECT_EQ(last[34], "102");
}

TEST_F(FixSession, AResendGoesAFewMessagesATurnAndNewOnesFollowIt) {
    constexpr int count = 1000;
    for (int number = 0; number < count; ++number)
        send('D', fmt::format("11={}|{}", number, ten_lots));
    replies();
    input = fix_text('2', ++sequence, "firm", "7=2|16=0|");
    backend->acknowledge();
    int next = 2;
    for (bool more = true; more;) {
        more = turn();
        const auto messages = received();
        for (const Message& message : messages) {
            ASSERT_EQ(message.contains(43), next < 2 + count);
            ASSERT_EQ(message.at(34), std::to_string(next++));
        }
        ASSERT_TRUE(next > 2 + count || messages.size() <= 4);
    }
    EXPECT_EQ(next, 2 + 2 * count);
}

TEST_F(FixSession, AClientThatHasLeftHoldsAConnectionOnlyForItsOpenOrders) {
    send('D', "11=a|" + ten_lots);
    backend->acknowledge();
    send('5', "");
    run();
    EXPECT_EQ(backend->open.size(), 1);
    backend->report(1, ReportKind::fill, 10);
    run();
    EXPECT_THAT(backend->open, IsEmpty());
    log_on();
    send('D', "11=b|" + ten_lots);
    backend->acknowledge();
    EXPECT_THAT(replies(), ElementsAre("A", "8 b A A", "8 b 0 0"));
}

}  // namespace
}  // namespace headroom::frontend
