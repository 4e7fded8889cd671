// Outside trades under a symbol that has changed hands.
#include "broker/matrices_fixture.h"

namespace headroom::broker {
namespace {

class SymbolChangesHands : public Matrices {
protected:
    // S becomes NEW, and another company S. The adapter may hear of both at once.
    void change_hands(bool at_once = false) {
        Extent before = listed_.extent();
        ASSERT_TRUE(listed_.relabel({}, "NEW", "all"));
        if (!at_once) link(Learned{listed_.since(std::exchange(before, listed_.extent()))});
        ASSERT_TRUE(
            listed_.add({"S", "all", {.scan_range = 0.1, .opening_price = price_near(100)}}));
        link(Learned{listed_.since(before)});
    }
    static std::string stamp(std::int64_t seconds_on) {
        return "|60=" + fix::timestamp_of((now_s + seconds_on) * 1'000'000);
    }
    std::int64_t wall_ns() override { return now_s * 1'000'000'000; }

    static constexpr std::int64_t now_s = 1'800'000'000;
    static constexpr std::uint32_t other = 2;
};

TEST_F(SymbolChangesHands, OnlyATradeThatIsSurelyLaterIsTheNewHolders) {
    change_hands();
    for (const std::string& time : {stamp(-5), stamp(0), std::string()}) {
        outside("32=5" + time);
        expect_held("changed hands");
    }
    outside("32=3|17=a" + stamp(1));
    says("11=|37=W|150=G|19=a|32=2|31=100" + stamp(2));
    outside("32=4|55=NEW" + stamp(-5));
    EXPECT_FALSE(is_stopped());
    EXPECT_EQ(position(other), 2);
    EXPECT_EQ(position(), 4);
}

TEST_F(SymbolChangesHands, ACorrectionMovesNoTradeToIt) {
    outside("32=5|17=a" + stamp(-5));
    change_hands();
    says("11=|37=W|150=G|19=a|32=5|31=100.01" + stamp(5));
    expect_held("changed hands");
    EXPECT_EQ(position(), 5);
}

TEST_F(SymbolChangesHands, NorDoesTheImportThatAHeldTradeWaitedFor) {
    outside("32=5|1=B" + stamp(-5));
    change_hands();
    const Extent before = listed_.extent();
    ASSERT_TRUE(listed_.add(Account{"B", "desk"}));
    link(Learned{listed_.since(before)});
    EXPECT_THAT(command(VenueAction::list).held, ElementsAre(HasSubstr("changed hands")));
    EXPECT_EQ(position(other), 0);
}

TEST_F(SymbolChangesHands, ATradeThatWasBookedWhileShardZeroWasUnheardIsListed) {
    link(ReferenceHeard{.is_current = false});
    outside("32=5" + stamp(-5));
    step(5s);
    change_hands(/*at_once=*/true);
    expect_held("changed hands");
}

}  // namespace
}  // namespace headroom::broker
