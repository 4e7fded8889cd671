// A FIX session's ended orders, which move to its second journal and at last leave only names.
#include <gmock/gmock.h>

#include "frontend/fix_rig.h"

namespace headroom::frontend {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

const journal::JournalId annals = fix::SessionName{0, "firm"}.annals().journal();

class FixAnnals : public testing::Test, public FixRig {
protected:
    FixAnnals() {
        ended_orders_max = 300;
        take_over();
    }

    void take_over() {
        crash();
        start(++incarnation_);
        sequence = 0;
        log_on("141=Y|");
        replies();
    }
    void trade(const std::string& name) {
        send('D', "11=" + name + "|" + ten_lots);
        backend->report(backend->checked.size(), ReportKind::fill, 10);
        backend->acknowledge();
        ASSERT_THAT(replies({150}), ElementsAre("8 A", "8 0", "8 F")) << name;
    }
    void rewrite() {
        session.reset();
        pass(20min);
        log_on();
        replies();
    }

private:
    std::uint64_t incarnation_ = 101;
};

TEST_F(FixAnnals, ASuccessorTradesWhileItReadsThemAndOnlyWhatNeedsThemWaits) {
    trade("order-1");
    const std::string order_id = last[37];
    rewrite();
    keepers.away = annals;
    take_over();
    send('D', "11=order-2|" + ten_lots);
    send('D', "11=order-1|" + ten_lots);
    EXPECT_THAT(replies(), ElementsAre("8 order-2 A A"));
    keepers.away.reset();
    feed("");
    EXPECT_THAT(replies({11, 150, 39, 14, 37}), ElementsAre("8 order-1 8 2 10 " + order_id));
}

TEST_F(FixAnnals, NothingIsDroppedBeforeTheyHaveSavedIt) {
    keepers.away = annals;
    trade("a");
    rewrite();
    keepers.away.reset();
    take_over();
    send('H', "11=a|");
    EXPECT_THAT(replies(), ElementsAre("8 a I 2"));
}

TEST_F(FixAnnals, AnOrderComesBackForABustAndItsLastStateCounts) {
    trade("a");
    rewrite();
    backend->report(1, ReportKind::busted, 4);
    EXPECT_THAT(replies({150, 14}), ElementsAre("8 H 6"));
    rewrite();
    take_over();
    send('H', "11=a|");
    EXPECT_THAT(replies({150, 14}), ElementsAre("8 I 6"));
}

TEST_F(FixAnnals, ASessionGoesOnInBoundedRoomAndNoClOrdIdTradesTwice) {
    const auto name_of = [](std::uint64_t number) {
        return number % 2 == 0 ? fmt::format("order-{}", number)
                               : fmt::format("{:x}", number * 0x9e37'79b9'7f4a'7c15);
    };
    std::vector<std::size_t> bytes;
    for (int number = 0; number < 1800; ++number) {
        trade(name_of(number));
        if (number % 600 != 599) continue;
        rewrite();
        take_over();
        bytes.push_back(keepers.journals[annals].bytes());
    }
    EXPECT_LT(bytes.back(), bytes.front() * 3 / 2);
    std::map<std::string, int> counts;
    for (int number = 0; number < 1800; ++number) {
        send('D', "11=" + name_of(number) + "|" + ten_lots);
        send('H', "11=" + name_of(number) + "|");
        send('F', "11=cancel|41=" + name_of(number) + "|");
        ++counts[fmt::format("{}", fmt::join(replies({39}), ", "))];
    }
    EXPECT_THAT(backend->checked, IsEmpty());
    EXPECT_THAT(counts, ElementsAre(testing::Pair("8 2, 8 2, 9 2", testing::Ge(300)),
                                    testing::Pair("j, j, j", testing::Ge(1000))));
    session.reset();
    pass(25h);
    log_on();
    replies();
    trade(name_of(0));
}

TEST_F(FixAnnals, SequenceNumbersGoOnBeyondThirtyTwoBits) {
    send('4', "36=5000000000|");
    feed(fix_text('D', 5'000'000'000, client.name, "11=a|" + ten_lots));
    EXPECT_THAT(replies(), ElementsAre("8 a A A"));
    start(200);
    log_on();
    EXPECT_THAT(replies({58}), ElementsAre(testing::HasSubstr("expecting 5000000001")));
}

}  // namespace
}  // namespace headroom::frontend
