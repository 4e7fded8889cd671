// What a FIX client is told, and what its venue is, when the gateway's process or its own ends.
#include <gmock/gmock.h>

#include <random>

#include "frontend/fix_rig.h"

namespace headroom::frontend {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;

const std::string parties = "453=1|448=CAROL|447=D|452=11|";

class FixCrash : public testing::Test, public FixRig {
protected:
    FixCrash() {
        keeps_ring = true;
        start(101);
        log_on();
        replies();
    }
    void place(const std::string& name) {
        send('D', fmt::format("11={}|{}", name, ten_lots));
        backend->acknowledge();
        replies();
    }
    void crash_and_start(std::uint64_t incarnation) {
        crash();
        start(incarnation);
    }
    void log_on_with_a_reset() {
        sequence = 0;
        log_on("141=Y|");
    }
};

TEST_F(FixCrash, NewWaitsUntilTheOrderIsAtItsExchange) {
    backend->passed = backend->requests_made() + 1;  // Its connection's first.
    send('D', "11=a|" + ten_lots);
    backend->acknowledge();
    EXPECT_THAT(replies({150}), ElementsAre("8 A"));
    backend->passed = backend->requests_made();
    EXPECT_THAT(replies({150}), ElementsAre("8 0"));
}

TEST_F(FixCrash, NoReportWaitsForThat) {
    backend->passed = backend->requests_made() + 1;
    send('D', "11=a|" + ten_lots);
    send('D', "11=b|" + ten_lots);
    backend->acknowledge();
    backend->report(2, ReportKind::fill, 10);
    EXPECT_THAT(replies({11, 150}), ElementsAre("8 a A", "8 b A", "8 b 0", "8 b F"));
    backend->passed.reset();
    EXPECT_THAT(replies({11, 150}), ElementsAre("8 a 0"));
}

TEST_F(FixCrash, WhatWasPendingIsRejectedThoughItsClientNeverAsks) {
    place("a");
    keepers.holds_syncs = true;
    send('D', "11=b|" + ten_lots);
    send('D', "11=c|20002=1000|" + ten_lots);
    backend->answer_waiting();
    send('G', "11=g|41=a|" + ten_lots);
    ASSERT_THAT(replies({11, 150}), ElementsAre("8 b A", "8 g E", "8 c A"));
    const std::string number = last[37];
    crash_and_start(102);
    log_on_with_a_reset();
    std::vector<Message> told = received();
    std::erase_if(told, [](Message& each) { return !each[58].ends_with("never left"); });
    ASSERT_THAT(told, SizeIs(3));
    EXPECT_EQ(told[0][11] + told[0][150] + told[1][11] + told[1][35] + told[1][41], "b8g9a");
    EXPECT_EQ(told[2][11] + told[2][150] + told[2][38] + told[2][37], "c810" + number);

    run();  // Their receipts are saved.
    crash_and_start(103);
    log_on_with_a_reset();
    EXPECT_THAT(replies({11}), ElementsAre("A", "B")) << "they are rejected once";
    send('D', "11=b|" + ten_lots);
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(FixCrash, OneThatWasSavedWhileItWaitedForItsAnswerIsRejectedOnce) {
    place("a");
    keepers.holds_syncs = true;
    send('D', "11=b|20002=1000|" + ten_lots);
    send('G', "11=g|41=a|20002=1000|" + ten_lots);
    std::vector<std::size_t> sent;
    for (const auto& [id, journal] : keepers.journals) sent.push_back(journal.entries.size());
    backend->answer_waiting();
    ASSERT_THAT(replies({11, 150}), ElementsAre("8 b A", "8 g E"));
    const std::vector<Order> orders = backend->checked;
    crash();
    for (auto size = sent.begin(); auto& [id, journal] : keepers.journals) journal.saved = *size++;
    start(102);
    for (const Order& each : orders) backend->records[each.id] = {Fate::absent, true};
    backend->records[orders[0].id] = {Fate::approved, true, {}, 10};
    log_on_with_a_reset();
    std::vector<std::string> told = replies({11, 150});
    EXPECT_EQ(std::ranges::count(told, "8 b 8"), 1);
    EXPECT_EQ(std::ranges::count(told, "9 g"), 1);
    send('H', "11=b|55=XYZ|54=1|");
    EXPECT_THAT(replies({150, 39}), ElementsAre("8 I 8"));
}

// Whether the keepers had it or not, and whether or not the gateway knew.
TEST_F(FixCrash, EachPendingNewIsEitherRejectedOrFollowed) {
    std::mt19937 random(1);
    for (std::uint64_t life = 102; life < 140; ++life) {
        std::set<std::string> saved, unsaved;
        keepers.holds_syncs = true;
        for (int count = random() % 4; count >= 0; --count) {
            const std::string name = fmt::format("{}-{}", life, count);
            send('D', fmt::format("11={}|{}", name, ten_lots));
            ASSERT_THAT(replies({150}), ElementsAre("8 A"));
            unsaved.insert(name);
            if (random() % 2 == 0) continue;
            keepers.save();
            saved.merge(unsaved);
            if (random() % 2 == 0) run();
        }
        crash_and_start(life);
        log_on_with_a_reset();
        std::set<std::string> rejected;
        for (Message& each : received()) {
            if (each[150] == "8") rejected.insert(each[11]);
        }
        EXPECT_EQ(rejected, unsaved);
        run();
    }
}

TEST_F(FixCrash, AnOrderThatHasLeftIsNotRejectedThoughItsJournalGoesBack) {
    const auto before = keepers.journals;
    place("a");
    crash();
    keepers.journals = before;
    start(102);
    log_on_with_a_reset();
    EXPECT_THAT(replies({11}), ElementsAre("A", "B"));
}

TEST_F(FixCrash, AReplacementUnderWhichOnlyABustCameHasTakenEffect) {
    place("a");
    backend->report(1, ReportKind::fill, 4);
    send('G', "11=g|41=a|" + ten_lots);
    replies();
    const std::vector<Order> orders = backend->checked;
    const Report bust{backend->token(2), Price{100'000'000}, 4, ReportKind::busted};
    start(102);
    backend->records[orders[0].id] = {.fate = Fate::approved, .reclaimed = true, .filled = 4};
    backend->records[orders[1].id] = {Fate::approved, true, {.token = bust.token}};
    backend->trades[orders[1].id] = {bust};
    log_on();
    EXPECT_THAT(replies({150, 14}), ElementsAre("A", "8 5 4", "8 H 0", "8 4 0"));
}

class FixLoss : public FixCrash, public testing::WithParamInterface<bool> {};

TEST_P(FixLoss, AClOrdIdThatTheJournalHasLostDoesNotTradeAgain) {
    place("order-1");
    const auto kept = GetParam() ? keepers.journals : decltype(keepers.journals){};
    place("order-2");
    crash_and_start(102);
    log_on();
    place("order-9");
    crash();
    keepers.journals = kept;
    for (const bool follows_loss : {true, false}) {
        keepers.follows_accepted_loss = follows_loss;
        start(follows_loss ? 103 : 104);
        log_on_with_a_reset();
        for (const char* name : {"order-1", "order-2", "order-9"}) place(name);
        EXPECT_THAT(backend->checked, IsEmpty());
        place(follows_loss ? "order-4" : "order-5");
        EXPECT_THAT(backend->checked, SizeIs(1));
    }
}
INSTANTIATE_TEST_SUITE_P(InPartOrWholly, FixLoss, testing::Bool());

TEST_F(FixCrash, ACancelThatIsSentAgainHasItsOwnParties) {
    place("a");
    place("b");
    const std::vector<Order> orders = backend->checked;
    send('F', "11=f|41=a|" + parties);
    send('q', "11=q|530=7|" + parties);
    const std::vector<Labels> first = backend->cancel_labels;
    ASSERT_THAT(first, Each(Field(&Labels::trader, "CAROL")));
    replies();
    crash_and_start(102);
    for (const Order& each : orders) backend->records[each.id] = {Fate::approved, true, {}, 10};
    log_on();
    replies();
    EXPECT_EQ(backend->cancel_labels, first);
}

TEST_F(FixCrash, SoHasOneThatWaitedForItsOrdersAnswer) {
    send('D', "11=a|20002=1000|" + ten_lots);
    send('F', "11=f|41=a|" + parties);
    backend->answer_waiting();
    replies();
    EXPECT_THAT(backend->cancel_labels, ElementsAre(Field(&Labels::trader, "CAROL")));
}

class FixHang : public FixCrash {
protected:
    FixHang() {
        place("a");
        pass(5s);
        send('0', "");
        backend->report(1, ReportKind::fill, 4);
        replies();
        run();  // Its machine has the Trade.
    }
    std::vector<std::string> after_a_reset() {
        log_on_with_a_reset();
        return replies({150, 97});
    }
};

TEST_F(FixHang, WhatAClientHadWhenItClosedIsNotRepeated) {
    EXPECT_THAT(after_a_reset(), ElementsAre("A"));
}

TEST_F(FixHang, WhatItMayNotHaveReadBeforeItWasKilledIs) {
    session->is_aborted = true;
    EXPECT_THAT(after_a_reset(), ElementsAre("A", "8 F Y"));
}

TEST_F(FixHang, SoIsWhatCameWhileItWasSilent) {
    pass(40s);
    pass(40s);
    ASSERT_TRUE(session->ended);
    EXPECT_THAT(after_a_reset(), ElementsAre("A", "8 F Y"));
}

}  // namespace
}  // namespace headroom::frontend
