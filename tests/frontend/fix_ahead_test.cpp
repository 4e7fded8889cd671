// Orders that leave ahead of their tickets, and what a successor makes of them. The rules are those
// of spec/names_ahead.pml.
#include <gmock/gmock.h>

#include "frontend/fix_rig.h"

namespace headroom::frontend {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

class FixAhead : public testing::Test, public FixRig {
protected:
    // Two orders have shown its counter, and nothing is saved from then on.
    FixAhead() {
        keeps_ring = true;
        start(101);
        log_on();
        for (const char* each : {"o-098", "o-099"}) place(each);
        backend->acknowledge();
        replies();
        keepers.holds_syncs = true;
    }
    // Whether it leaves at once.
    bool place(const std::string& cl_ord_id, const std::string& fields = ten_lots) {
        send('D', fmt::format("11={}|{}", cl_ord_id, fields));
        return backend->has_left(backend->checked.back().id);
    }
    void save() { keepers.save(), run(), keepers.save(), run(); }
    void restart(bool with_its_ring) {
        orders_ = backend->checked;
        crash();
        keeps_ring = with_its_ring;
        start(++incarnation_);
        backend->unrecorded = {};
    }
    // Its Logon is held for a while.
    void log_on_in_doubt(const std::string& extra = "") {
        log_on(extra);
        pass(1s);
        feed("");
    }
    void reclaim() {
        backend->unrecorded = {Fate::absent, true};
        for (std::size_t first = 0; first < 2; ++first) {
            backend->records[orders_[first].id] = {
                Fate::approved, true, {.token = {Incarnation{101}, first + 1}}, 10};
        }
        for (int tick = 0; tick < 4; ++tick) run();
    }
    // Of the first incarnation's orders. It is a short sale of 10 by A1, and 4 have filled.
    void show_at_exchange(std::size_t index) {
        const Answer answer{.token = {Incarnation{101}, index + 1}, .worst_price = {99'500'000}};
        backend->records[orders_.at(index).id] = {Fate::approved, true, answer, 6, 4, {99'000'000}};
        backend->terms[orders_[index].id] = {
            AccountId{1}, {}, 10, Side::sell, ShortSale::short_sale};
    }
    void resend(int number, const std::string& cl_ord_id) {
        feed(fix_text('D', number, client.name,
                      fmt::format("43=Y|122=20270115-12:00:00|11={}|{}", cl_ord_id, ten_lots),
                      wall_us));
    }

    std::vector<Order> orders_;
    std::uint64_t incarnation_ = 101;
};

TEST_F(FixAhead, OnlyTheNextNamesOfItsCounterLeaveAtOnce) {
    EXPECT_TRUE(place("o-100"));
    EXPECT_TRUE(place("o-103", "1=A0|55=XYZ|54=2|40=1|38=5|59=3|"));
    for (const char* other : {"o-102", "p-104", "o-0104", "o-104x", "o-99999"})
        EXPECT_FALSE(place(other)) << other;
    send('G', "11=o-104|41=o-098|" + ten_lots);
    EXPECT_FALSE(backend->has_left(backend->checked.back().id));
    EXPECT_TRUE(place("o-105"));
    EXPECT_TRUE(std::ranges::is_sorted(backend->checked, {}, &Order::id));
}

TEST_F(FixAhead, NewStillWaitsForTheTicketAndSoDoesAFill) {
    ASSERT_TRUE(place("o-100"));
    backend->acknowledge();
    backend->report(3, ReportKind::fill, 10);
    EXPECT_THAT(replies({150}), ElementsAre("8 A"));
    finish_syncs();
    EXPECT_THAT(replies({150}), ElementsAre("8 0", "8 F"));
}

TEST_F(FixAhead, ASteadyFlowNeverWaitsAndNoOrderPassesWhatIsSaved) {
    int count = 100;
    for (; count < 20'000; ++count) {
        ASSERT_TRUE(place(fmt::format("o-{}", count))) << count;
        if (count % 16 == 0) save(), replies();
    }
    const int first = count;
    while (place(fmt::format("o-{}", count))) ++count;
    EXPECT_LE(count - first, 4096);
}

TEST_F(FixAhead, ANewStretchBeginsOnceAmendsHaveUsedUpItsIds) {
    for (int count = 0; count < 30; ++count) place(fmt::format("odd {}.", count));
    EXPECT_FALSE(place("o-100"));
    save();
    EXPECT_TRUE(place("o-101"));
}

TEST_F(FixAhead, NoneGoesFromAHolderThatMayHaveBeenTakenOver) {
    pass(600ms);
    pass(600ms);
    EXPECT_FALSE(place("o-100"));
}

TEST_F(FixAhead, NorUnderAStricterAnswerSetting) {
    is_strict = true;
    start(102);
    log_on();
    for (const char* each : {"o-100", "o-101", "o-102"}) place(each), replies();
    EXPECT_THAT(backend->let_ahead, IsEmpty());
}

TEST_F(FixAhead, OneThatLeftWithNoTicketIsReportedWithItsFillsAndLivesOn) {
    ASSERT_TRUE(place("o-100") && place("o-101"));
    const std::string number = received().back()[37];
    restart(/*with_its_ring=*/false);
    sequence = 0;
    log_on("141=Y|");
    EXPECT_THAT(replies(), IsEmpty()) << "its next names would be refused";
    show_at_exchange(3);
    reclaim();
    feed("");
    std::vector<std::string> told = replies({11, 150, 37, 1, 54, 38, 14, 148});
    std::erase_if(told, [](const std::string& each) { return each.starts_with("8 o-09"); });
    EXPECT_THAT(told,
                ElementsAre("A", fmt::format("8 o-101 0 {} A1 5 10 0", number),
                            fmt::format("8 o-101 F {} A1 5 10 4", number), "B settled from 4"));
    EXPECT_THAT(backend->cancelled, IsEmpty());
    send('H', "11=o-100|");
    send('D', "11=o-102|" + ten_lots);
    EXPECT_THAT(replies({11, 150, 39}), ElementsAre("8 o-100 I 8", "8 o-102 A A"));
}

TEST_F(FixAhead, NoDoubtedNameIsCheckedOrCalledUnknownOrVoidButCancelsGoOn) {
    ASSERT_TRUE(place("o-100"));
    restart(false);
    sequence = 0;
    log_on_in_doubt("141=Y|");
    replies();
    send('D', "11=o-100|" + ten_lots);
    send('H', "11=o-100|");
    send('G', "11=o-101|41=o-098|" + ten_lots);
    EXPECT_THAT(replies({379}), ElementsAre("j o-100", "j o-100", "j o-101"));
    EXPECT_THAT(last[58], HasSubstr("gateway_down"));
    EXPECT_THAT(backend->checked, IsEmpty());
    send('F', "11=o-102|41=o-098|");
    send('D', "11=other|" + ten_lots);
    EXPECT_THAT(replies({11, 150}), testing::UnorderedElementsAre("8 o-102 6", "8 other A"));
    reclaim();
    EXPECT_THAT(replies({148}), ElementsAre("B void from 4"));
}

TEST_F(FixAhead, CancelsThatComeWhileItIsDoubtedAreCarriedOutEvenByALaterSuccessor) {
    ASSERT_TRUE(place("o-100") && place("o-101") && place("o-102"));
    restart(false);
    const std::vector<Order> first = orders_;
    sequence = 0;
    log_on_in_doubt("141=Y|");
    send('F', "11=c|41=o-100|55=XYZ|54=2|");
    send('q', "11=q|530=7|1=A2|");
    replies();
    restart(false);
    orders_ = first;
    for (const std::size_t index : {2, 3, 4}) show_at_exchange(index);
    backend->terms[orders_[3].id].account = AccountId{2};
    reclaim();
    EXPECT_THAT(backend->cancelled, testing::UnorderedElementsAre(Token{Incarnation{101}, 3},
                                                                  Token{Incarnation{101}, 4}));
}

TEST_F(FixAhead, OneWithAnExpireTimeWaitsAsTheRecordsLackThat) {
    EXPECT_FALSE(place("o-100", ten_lots + "59=6|126=20270115-13:00:00|"));
    EXPECT_TRUE(place("o-101"));
}

TEST_F(FixAhead, AResentOrderIsAnsweredOnceTheRecordsHaveSpokenEvenToALaterSuccessor) {
    ASSERT_TRUE(place("o-100") && place("o-101"));
    restart(false);
    log_on_in_doubt();
    replies();
    resend(4, "o-100");
    resend(5, "o-101");
    EXPECT_THAT(replies(), IsEmpty());
    const std::vector<Order> first = orders_;
    restart(false);
    orders_ = first;
    log_on_in_doubt();
    replies();
    show_at_exchange(2);
    reclaim();
    EXPECT_THAT(replies({11, 150}),
                testing::UnorderedElementsAre("8 o-100 0", "8 o-100 F", "8 o-101 8"));
    EXPECT_THAT(backend->checked, IsEmpty());
}

TEST_F(FixAhead, ARingThatSurvivesLeavesOnlyTheUsedNamesInDoubt) {
    ASSERT_TRUE(place("o-100") && place("o-101"));
    restart(/*with_its_ring=*/true);
    sequence = 0;
    log_on("141=Y|");
    replies();
    send('D', "11=o-101|" + ten_lots);
    send('D', "11=o-102|" + ten_lots);
    EXPECT_THAT(replies({150}), ElementsAre("j", "8 A"));
    show_at_exchange(2);
    reclaim();
    EXPECT_THAT(replies({11, 150}),
                testing::UnorderedElementsAre("8 o-100 0", "8 o-100 F", "8 o-101 8", "B"));
}

TEST_F(FixAhead, NotIfItIsACopyOnAnotherMachine) {
    ring_identity = 7;
    restart(true);
    run();
    pass(2s);
    log_on_in_doubt();
    send('D', "11=o-110|" + ten_lots);
    EXPECT_THAT(backend->checked, IsEmpty());
    EXPECT_THAT(replies({379}), testing::Contains("j o-110"));
}

TEST_F(FixAhead, AGatewayThatStopsInGoodOrderLeavesNoDoubt) {
    keeps_ring = false;
    start(102);
    log_on();
    place("o-100");
    EXPECT_THAT(backend->checked, SizeIs(1));
}

}  // namespace
}  // namespace headroom::frontend
