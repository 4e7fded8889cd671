// A FIX session whose keepers are slow, and whose gateway is lost at any moment.
#include <gmock/gmock.h>

#include <random>

#include "fix/ticket_records.h"
#include "frontend/fix_rig.h"
#include "support/results.h"

namespace headroom::frontend {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

const journal::JournalId name = fix::SessionName{0, "firm"}.journal();

class FixTakeover : public testing::Test, public FixRig {
protected:
    FixTakeover() {
        log_on();
        replies();
    }

    [[nodiscard]] bool has_left(const Order& order) {
        return order.id.sequence <= backend->sent_through.at(order.id.connection);
    }
    void lose_the_machine(std::uint32_t successor = 0) {
        crash();
        reboot();
        start(++incarnation_, successor);
    }
    void resend(int number, char type, const std::string& fields) {
        const int last_sent = std::exchange(sequence, number - 1);
        send(type, "43=Y|122=20270115-12:00:00|" + fields);
        sequence = last_sent;
    }
    std::string status_of(const std::string& cl_ord_id) {
        send('H', "11=" + cl_ord_id + "|");
        return replies({39, 14}).at(0);
    }

private:
    std::uint64_t incarnation_ = 101;
};

TEST_F(FixTakeover, AnAnswerWaitsForNoSync) {
    send('D', "11=rests|" + ten_lots);
    backend->acknowledge();
    replies();
    send('D', "11=fills|" + ten_lots);
    replies();
    keepers.holds_syncs = true;
    backend->acknowledge();
    backend->report(2, ReportKind::fill, 4);
    EXPECT_THAT(replies(), ElementsAre("8 fills 0 0"));
    send('D', "11=a|" + ten_lots);
    send('D', "11=big|1=A0|55=XYZ|54=1|40=1|38=5000|");
    send('G', "11=b|41=rests|" + ten_lots);
    send('G', "11=c|41=fills|" + ten_lots);
    EXPECT_THAT(replies(), ElementsAre("8 a A A", "8 big 8 8", "8 b E E"));
    finish_syncs();
    EXPECT_THAT(replies(), ElementsAre("8 fills F 1", "8 c E E"))
        << "but none overtakes a report of its own order";
}

TEST_F(FixTakeover, NoOrderLeavesBeforeItsClOrdIdIsSaved) {
    keepers.holds_syncs = true;
    send('D', "11=a|" + ten_lots);
    keepers.save();
    send('D', "11=waits|20002=1000|" + ten_lots);
    run();
    EXPECT_TRUE(has_left(backend->checked.at(0)));
    EXPECT_FALSE(has_left(backend->checked.at(1)));
    keepers.save();
    run();
    EXPECT_TRUE(has_left(backend->checked.at(1)));
}

TEST_F(FixTakeover, NewWaitsOnlyForItsTicketAndComesAgainFlaggedAndUnderItsExecId) {
    keepers.holds_syncs = true;
    send('D', "11=a|" + ten_lots);
    backend->acknowledge();
    EXPECT_THAT(replies(), ElementsAre("8 a A A"));
    keepers.save();
    EXPECT_THAT(replies(), ElementsAre("8 a 0 0"));
    const std::string exec_id = last[17];
    const OrderId id = backend->checked.at(0).id;
    lose_the_machine();
    log_on();
    backend->records[id] = {Fate::approved, true, {}, 10};
    EXPECT_THAT(replies({150, 97, 17}), ElementsAre("A", "8 0 Y " + exec_id));
}

TEST_F(FixTakeover, OtherClientsGetATurnAfterEachMassCancel) {
    for (const char* fields : {"11=a|530=7|", "11=b|530=7|"})
        input += fix_text('q', ++sequence, client.name, fields);
    EXPECT_TRUE(turn());
    EXPECT_THAT(replies(), ElementsAre("r a"));
}

TEST_F(FixTakeover, NoCancelWaitsForTheKeepers) {
    send('D', "11=rests|" + ten_lots);
    keepers.holds_syncs = true;
    send('D', "11=a|" + ten_lots);
    send('F', "11=ca|41=a|");
    send('D', "11=b|18=o|" + ten_lots);
    send('q', "11=all|530=7|");
    send('D', "11=c|18=o|" + ten_lots);
    session.reset();
    run();
    EXPECT_THAT(backend->cancelled, ElementsAre(backend->token(2), backend->token(1),
                                                backend->token(3), backend->token(4)));
}

TEST_F(FixTakeover, ALogoutIsAnsweredAfterTheRequestsBeforeIt) {
    send('D', "11=a|" + ten_lots);
    keepers.holds_syncs = true;
    send('H', "11=a|");
    send('5', "");
    EXPECT_FALSE(session->ended);
    finish_syncs();
    feed("");
    EXPECT_THAT(replies({150}), ElementsAre("8 A", "8 I", "5"));
    EXPECT_TRUE(session->ended);
}

TEST_F(FixTakeover, NoNumberIsUsedBeforeItIsReservedOrUsedTwice) {
    keepers.holds_syncs = true;
    for (int count = 0; count < 12'000; ++count) send('1', "112=x|");
    const int highest = std::stoi(received().back()[34]);
    EXPECT_GT(highest, 5000);
    EXPECT_LT(highest, 12'000);
    lose_the_machine();
    log_on();
    EXPECT_GT(std::stoi(received().at(0)[34]), highest);
}

TEST_F(FixTakeover, ARequestThatWasAnsweredButNotSavedIsRejectedAndNeverChecked) {
    send('D', "11=rests|" + ten_lots);
    keepers.holds_syncs = true;
    send('D', "11=a|" + ten_lots);
    send('G', "11=b|41=rests|" + ten_lots);
    const Message answer = received().at(1);
    lose_the_machine();
    log_on();
    EXPECT_THAT(replies({7}), ElementsAre("A", "2 3"));
    resend(3, 'D', "11=a|" + ten_lots);
    resend(4, 'G', "11=b|41=rests|" + ten_lots);
    send('D', "97=Y|11=c|" + ten_lots);
    const std::vector<Message> refusals = received();
    ASSERT_THAT(refusals, SizeIs(3));
    for (const Message& each : refusals) EXPECT_THAT(each.at(58), HasSubstr("gateway_down"));
    EXPECT_GT(std::stoull(refusals[0].at(17)), std::stoull(answer.at(17)));
    EXPECT_GT(std::stoull(refusals[0].at(37)), std::stoull(answer.at(37)));
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(FixTakeover, AnOrderThatWasFirstSentSinceIsCheckedWhenItIsResent) {
    lose_the_machine();
    log_on();
    pass(2s);
    send('D', "43=Y|122=20270115-12:00:01|11=a|" + ten_lots);
    EXPECT_THAT(replies(), ElementsAre("A", "8 a A A"));
}

TEST_F(FixTakeover, ATradeThatMayHaveLeftComesAgainFlaggedAndUnderItsExecId) {
    send('D', "11=a|" + ten_lots);
    backend->acknowledge();
    replies();
    keepers.holds_syncs = true;
    backend->report(1, ReportKind::fill, 4);
    run();
    keepers.save();
    const Message trade = received().at(0);
    lose_the_machine();
    log_on(fmt::format("789={}|", std::stoi(trade.at(34)) + 1));
    EXPECT_THAT(replies({150, 97, 17}), testing::Contains("8 F Y " + trade.at(17)));
    EXPECT_EQ(status_of("a"), "8 1 4");
}

TEST_F(FixTakeover, AnotherGatewayTakesTheSessionWithItsOrders) {
    send('D', "11=a|" + ten_lots);
    backend->acknowledge();
    replies();
    const OrderId id = backend->checked.at(0).id;
    const Token token = backend->token(1);
    lose_the_machine(1);
    keepers.refusal = ScriptedKeepers::State::occupied;
    log_on();
    EXPECT_THAT(session->complaint, HasSubstr("another gateway holds its session"));
    keepers.refusal.reset();
    --sequence;
    log_on();
    backend->records[id] = {Fate::approved, true, {}, 6, 4, Price{99'000'000}};
    EXPECT_THAT(replies({49, 150}), ElementsAre("A HEADROOM0", "8 HEADROOM0 F"));
    send('D', "11=a|" + ten_lots);
    send('F', "11=b|41=a|");
    EXPECT_THAT(replies(), ElementsAre("8 a 8 1", "8 b 6 6"));
    EXPECT_THAT(backend->cancelled, ElementsAre(token));
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(FixTakeover, ItsOwnGatewayTakesItBackOnceItsHolderHasGoneAndExpiresItsOrders) {
    send('D', "11=a|59=6|126=20270115-12:00:08|" + ten_lots);
    const Token token = backend->token(1);
    keepers.refusal = ScriptedKeepers::State::occupied;
    lose_the_machine();
    for (int second = 0; second < 10; ++second) pass(1s);
    EXPECT_THAT(backend->cancelled, IsEmpty());
    keepers.refusal.reset();
    for (int second = 0; second < 10; ++second) pass(1s);
    EXPECT_THAT(backend->cancelled, ElementsAre(token));
}

TEST_F(FixTakeover, UnderAStricterSettingAnAnswerOutlivesItsMachine) {
    is_strict = true;
    lose_the_machine();
    log_on();
    replies();
    keepers.holds_syncs = true;
    send('D', "11=a|" + ten_lots);
    EXPECT_THAT(replies(), IsEmpty());
    keepers.save();
    EXPECT_THAT(replies(), ElementsAre("8 a A A"));
}

TEST_F(FixTakeover, OnlyItsOwnGatewayBeginsASession) {
    client = test_clients[1];
    lose_the_machine(1);
    log_on();
    EXPECT_THAT(session->complaint, HasSubstr("HEADROOM0 has not begun its session"));
    EXPECT_THAT(session->output, IsEmpty());
}

TEST_F(FixTakeover, AHolderThatIsFencedLetsNothingLeaveAndGivesItsOrdersUp) {
    const auto rival = keepers.take({0, "firm"}, false);
    send('D', "11=a|" + ten_lots);
    run();
    EXPECT_FALSE(has_left(backend->checked.at(0)));
    EXPECT_THAT(session->complaint, HasSubstr("another gateway has taken its session"));
    EXPECT_THAT(keepers.sealed, ElementsAre(backend->life));
}

// To a holder that is cut off from the keepers, a takeover looks like a slow save.
TEST_F(FixTakeover, AHolderThatCannotSaveAnswersNoLogon) {
    send('D', "11=a|" + ten_lots);
    replies();
    keepers.holds_syncs = true;
    log_on("789=1|");
    send('D', "11=big|1=A0|55=XYZ|54=1|40=1|38=5000|");
    EXPECT_THAT(replies(), IsEmpty());
    for (int count = 0; count < 10; ++count) pass(10s);
    EXPECT_TRUE(session->ended) << "once its client has fallen silent";
}

TEST_F(FixTakeover, NorDoesItDenyAnOrderThatAnotherHolderMayKnow) {
    for (const auto& [type, fields] : std::vector<std::pair<char, std::string>>{
             {'H', "11=b|"},
             {'F', "11=c|41=b|"},
             {'D', "97=Y|11=b|1=A0|55=XYZ|54=1|40=1|38=5000|"}}) {
        keepers.holds_syncs = true;
        send(type, fields);
        EXPECT_THAT(replies(), IsEmpty()) << type;
        finish_syncs();
        EXPECT_THAT(replies({39}), ElementsAre(testing::EndsWith(" 8"))) << type;
    }
}

TEST_F(FixTakeover, NorDoesItGiveTheStateOfANewClOrdIdOnceItMayHaveBeenTakenOver) {
    keepers.holds_syncs = true;
    for (int count = 0; count < 3; ++count) pass(500ms);
    send('D', "11=a|" + ten_lots);
    send('D', "11=big|1=A0|55=XYZ|54=1|40=1|38=5000|");
    EXPECT_THAT(replies({11, 379, 58}), ElementsAre("j big block: no_headroom"));
    finish_syncs();
    EXPECT_THAT(replies(), ElementsAre("8 a A A", "8 big 8 8"));
    for (int count = 0; count < 30; ++count) pass(100ms);
    keepers.holds_syncs = true;
    send('D', "11=b|" + ten_lots);
    EXPECT_THAT(replies(), ElementsAre("8 b A A")) << "an idle session stays sure";
}

TEST_F(FixTakeover, ASecondProcessOfOneGatewayChecksNothingWhileTheFirstMayBeSure) {
    ++ring_identity;
    start(200);
    pass(1s);
    start(201);  // Its own restart is no way around the wait.
    log_on();
    send('D', "11=a|" + ten_lots);
    pass(Settings{}.lease_term);
    feed("");
    EXPECT_THAT(replies(), IsEmpty());
    EXPECT_THAT(backend->checked, IsEmpty());
    pass(Settings{}.lease_term / 2);
    feed("");
    EXPECT_THAT(replies(), ElementsAre("A", "8 a A A"));

    start(202);
    log_on();
    EXPECT_THAT(replies(), ElementsAre("A")) << "one ring has one process at a time";
    ++ring_identity;
    start(203, 1);
    log_on();
    EXPECT_THAT(replies(), ElementsAre("A")) << "the keepers have made another gateway wait";
}

TEST_F(FixTakeover, AClientThatResetsIsToldWhichRequestsAreVoid) {
    send('D', "11=saved|" + ten_lots);
    keepers.holds_syncs = true;
    send('D', "11=a|" + ten_lots);
    lose_the_machine();
    run();
    start(200);  // This holder never met the client.
    for (const auto& expected : {std::vector<std::string>{"void from 3"}, {}}) {
        sequence = 0;
        log_on("141=Y|");
        std::vector<std::string> headlines;
        for (Message& message : received()) {
            if (message[35] == "B") headlines.push_back(message[148]);
        }
        EXPECT_EQ(headlines, expected);
        start(201 + headlines.size());
    }
}

TEST_F(FixTakeover, SoIsOneThatFillsTheGap) {
    keepers.holds_syncs = true;
    send('D', "11=a|" + ten_lots);
    lose_the_machine();
    log_on();
    resend(2, '4', "123=Y|36=4|");
    EXPECT_THAT(replies({148}), ElementsAre("A", "2", "B void from 2"));
}

TEST_F(FixTakeover, AfterALossTheSkippedRequestsAreUnknownAndNotVoid) {
    keepers.holds_syncs = true;
    send('D', "11=a|" + ten_lots);
    keepers.follows_accepted_loss = true;
    lose_the_machine();
    log_on();
    resend(2, '4', "123=Y|36=4|");
    EXPECT_THAT(replies({148}), ElementsAre("A", "2", "B unknown from 2"));
}

TEST_F(FixTakeover, NoNumberIsUsedAgainAfterALoss) {
    for (const auto& kept : {keepers.journals, decltype(keepers.journals){}}) {
        for (int crashes = 0; crashes < 3; ++crashes) {
            lose_the_machine();
            log_on();
            replies();
        }
        const std::int64_t used = std::stoll(last[34]);
        const auto whole = keepers.journals;
        crash();
        keepers.journals = kept;
        keepers.follows_accepted_loss = true;
        start(200);
        log_on();
        EXPECT_GT(std::stoll(received().at(0)[34]), used);
        crash();
        keepers.journals = whole;
        keepers.follows_accepted_loss = false;
    }
}

TEST_F(FixTakeover, ARemovedClientsJournalIsDroppedOnceItsOrdersAreForgotten) {
    send('D', "11=a|" + ten_lots);
    const OrderId id = backend->checked.at(0).id;
    clients.erase(clients.begin());
    start(102);
    for (int hour = 0; hour < 30; ++hour) pass(1h);
    EXPECT_GT(keepers.journals[name].bytes(), 0U) << "its order may rest";
    backend->records[id] = {Fate::approved, true};
    for (int hour = 0; hour < 30; ++hour) pass(1h);
    for (const auto& [each, journal] : keepers.journals) EXPECT_EQ(journal.bytes(), 0U);
    clients.push_back(client);
    start(103);
    sequence = 0;
    log_on();
    EXPECT_THAT(replies({34}), ElementsAre("A 1"));
}

TEST_F(FixTakeover, ALogonWaitsForTheKeepersForAWhile) {
    keepers.refusal = ScriptedKeepers::State::taking;
    lose_the_machine();
    log_on();
    EXPECT_FALSE(session->ended);
    pass(11s);
    feed("");
    EXPECT_THAT(session->complaint, HasSubstr("the keepers have not given"));
}

TEST_F(FixTakeover, ABatchOfManyEntriesCountsWholeOrNotAtAll) {
    constexpr int count = 9000;
    for (int number = 0; number < count; ++number)
        send('D', fmt::format("11={}|{}", number, ten_lots));
    replies();
    keepers.holds_syncs = true;
    send('q', "11=all|530=7|");
    ScriptedKeepers::Journal& journal = keepers.journals[name];
    ASSERT_GT(journal.entries.size(), journal.saved + 2);
    journal.saved += 2;
    for (int restarts = 0; restarts < 2; ++restarts) {
        lose_the_machine();
        sequence = 0;
        log_on("141=Y|");
        pass(1s), feed("");  // The records say nothing of its next names.
        replies();
        EXPECT_EQ(status_of("0"), "8 A 0");
    }
}

TEST_F(FixTakeover, AReplacementTakesNoMoreRoomForThoseBeforeIt) {
    constexpr int count = 250;
    send('D', "11=r0|" + ten_lots);
    for (int number = 1; number <= count; ++number) {
        send('G', fmt::format("11=r{}|41=r{}|{}", number, number - 1, ten_lots));
        backend->acknowledge();
        backend->report(number + 1, ReportKind::amended);
        EXPECT_EQ(replies({150}).back(), "8 5");
    }
    EXPECT_LT(keepers.journals[name].bytes(), count * 1000);
    fix::TicketFinder finder("r100");
    for (auto on_record :
         {&fix::TicketFinder::on_first_reading, &fix::TicketFinder::on_second_reading}) {
        fix::BatchReader reader(std::bind_front(on_record, &finder));
        for (const Buffer& entry : keepers.journals[name].entries)
            support::must(reader.take(entry));
    }
    ASSERT_THAT(finder.ticket().legs, SizeIs(count + 1));
    for (int number = 0; number <= count; ++number) {
        EXPECT_EQ(finder.ticket().legs[number].name, fmt::format("r{}", number));
        EXPECT_EQ(finder.ticket().legs[number].token, backend->token(number + 1));
    }
    for (int restarts = 0; restarts < 2; ++restarts) {
        lose_the_machine();
        log_on();
        replies();
        for (const char* each : {"r0", "r100", "r250"}) EXPECT_EQ(status_of(each), "8 0 0");
    }
}

TEST_F(FixTakeover, TheJournalShrinksToWhatIsRemembered) {
    send('D', "11=rests|" + ten_lots);
    for (int number = 0; number < 500; ++number) send('D', fmt::format("11={}|55=NONE|", number));
    replies();
    sequence = 0;
    log_on("141=Y|");
    replies();
    session.reset();
    pass(25h);
    pass(1h);
    EXPECT_LT(keepers.journals[name].bytes(), 1000U);
    lose_the_machine();
    log_on();
    replies();
    EXPECT_EQ(status_of("rests"), "8 A 0");
}

// A client that follows the manual, on keepers that save when they like.
class Chaos : public FixRig {
public:
    explicit Chaos(std::uint64_t seed) : random_(seed) { reconnect(); }

    void step() {
        keepers.holds_syncs = true;
        const std::uint64_t dice = random_() % 100;
        if (dice < 30) {
            const std::string order = fmt::format("11={}|{}", random_() % 40, ten_lots);
            send('D', (random_() % 2 == 0 ? "97=Y|" : "") + order);
        } else if (dice < 50) {
            trade();
        } else if (dice < 70) {
            keepers.save();
        } else if (dice < 80) {
            backend->acknowledge();
        } else if (dice < 82) {
            pass(20min);  // It rewrites the journal.
            reconnect();
        } else if (dice < 86) {
            take_over();
        }
        run();
        note_departures();
        if (random_() % 3 != 0) listen();
    }
    void take_over() {
        note_departures();
        const std::vector<Order> checked = backend->checked;
        crash();
        for (const Order& order : checked) records_.try_emplace(order.id, Outcome{Fate::absent});
        start(++incarnation_, random_() % 2);
        reconnect();
    }
    void expect_all_told_once() {
        take_over();
        for (int turn = 0; turn < 3; ++turn) listen();
        for (const auto& [cl_ord_id, ids] : left_) {
            ASSERT_THAT(ids, SizeIs(1)) << cl_ord_id;
            EXPECT_EQ(std::ssize(told_[cl_ord_id]), records_[*ids.begin()].filled) << cl_ord_id;
        }
    }
    [[nodiscard]] std::size_t orders_that_left() const { return left_.size(); }

private:
    void reconnect() {
        finish_syncs();
        sequence = 0;
        tell_records();
        log_on("141=Y|");
        for (int tick = 0; tick < 16 && session->output.empty(); ++tick) run(), feed("");
    }
    void tell_records() {
        for (auto& [id, outcome] : records_) {
            outcome.reclaimed = id.connection.incarnation != backend->life;
        }
        backend->records = records_;
        backend->unrecorded = {Fate::absent, true};
        for (const auto& [id, outcome] : records_) backend->terms[id] = {.quantity = 10};
        backend->trades = trades_;
    }
    void note_departures() {
        for (std::size_t index = 0; index < backend->checked.size(); ++index) {
            const OrderId id = backend->checked[index].id;
            if (!backend->has_left(id)) continue;
            left_[backend->labels[index].cl_ord_id].insert(id);
            records_.try_emplace(
                id, Outcome{Fate::approved, false, {.token = backend->token(index + 1)}, 10});
        }
    }
    void trade() {
        if (records_.empty()) return;
        auto& [id, outcome] =
            *std::next(records_.begin(), static_cast<int>(random_() % records_.size()));
        if (outcome.resting == 0) return;
        --outcome.resting, ++outcome.filled;
        trades_[id].push_back({outcome.answer.token, Price{99'000'000}, 1});
        if (id.connection.incarnation == backend->life) backend->report(trades_[id].back());
        tell_records();
    }
    void listen() {
        for (Message& message : received()) {
            const bool is_new =
                message[150] != "F" || told_[message[11]].insert(message[17]).second;
            EXPECT_TRUE(is_new || message[97] == "Y") << message[11];
        }
    }

    std::mt19937_64 random_;
    std::uint64_t incarnation_ = 101;
    std::map<OrderId, Outcome> records_;
    std::map<OrderId, std::vector<Report>> trades_;
    std::map<std::string, std::set<OrderId>> left_;
    std::map<std::string, std::set<std::string>> told_;  // ExecIDs by ClOrdID.
};

TEST(FixChaos, NoClOrdIdLeavesTwiceAndEveryFillIsToldOnceWheneverAMachineIsLost) {
    std::size_t orders = 0;
    for (std::uint64_t seed = 1; seed <= 40; ++seed) {
        SCOPED_TRACE(seed);
        Chaos chaos(seed);
        for (int step = 0; step < 300; ++step) chaos.step();
        chaos.expect_all_told_once();
        orders += chaos.orders_that_left();
    }
    EXPECT_GT(orders, 400U);
}

}  // namespace
}  // namespace headroom::frontend
