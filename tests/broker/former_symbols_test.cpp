// Outside trades under a symbol that has changed hands.
#include "broker/matrices_fixture.h"
#include "broker/name_wait.h"
#include "protocol/names_in_use.h"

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

TEST_F(SymbolChangesHands, AnOptionsOwnSymbolIsNoException) {
    const auto call = [](const char* symbol, double strike) {
        return Instrument{symbol,
                          "all",
                          {.kind = InstrumentKind::call,
                           .scan_range = 0.1,
                           .strike = strike,
                           .expiry_days = 30,
                           .volatility = 0.3}};
    };
    list(call("C", 100));
    const Extent before = listed_.extent();
    ASSERT_TRUE(listed_.relabel(listed_.find_instrument("C").value(), "OLD", "all"));
    link(Learned{listed_.since(before)});
    list(call("C", 101));
    says("11=|37=W|150=F|39=2|55=C|32=5|31=4" + stamp(-5));
    expect_held("changed hands");
    says("11=|37=W|150=F|39=2|55=C|32=3|31=4" + stamp(5));
    EXPECT_EQ(position(raw(listed_.find_instrument("C").value())), 3);
}

TEST_F(SymbolChangesHands, AnAdapterThatHasMissedItSendsOnlyCancelsUntilItHears) {
    const auto sent_for = [&](const OrderRequest& one) {
        tell(venue::gateway, NamesInUse{1});
        request({one});
        run_for(5ms);
        return new_requests();
    };
    EXPECT_EQ(sent_for(order(2, 10)), Lines{"order 2"});
    link(ReferenceHeard{.is_current = false});
    EXPECT_EQ(sent_for(order(3, 10)), Lines{});
    EXPECT_EQ(sent_for(cancel(1)), Lines{"cancel 1-1 1"});
    change_hands();
    EXPECT_EQ(sent_for(order(4, 10)), Lines{"order 3"});
}

TEST(NameWait, RequestsKeepTheirOrderUntilTheNameComesOrAMomentHasPassed) {
    NameWait wait;
    Instant now{1s};
    std::vector<MessageType> given;
    const auto turn = [&](std::uint32_t known, MessageType type, NodeId from = venue::gateway) {
        if (!wait.keep(now, known, from, {type, {}})) given.push_back(type);
        wait.release(now, known, [&](NodeId, Frame frame) { given.push_back(frame.type); });
        return std::exchange(given, {});
    };
    EXPECT_FALSE(wait.on_in_use(now, 1, 1));
    EXPECT_THAT(turn(1, 1), ElementsAre(1));
    EXPECT_TRUE(wait.on_in_use(now, 2, 1));
    EXPECT_THAT(turn(1, 2), ElementsAre());
    EXPECT_THAT(turn(1, 3, venue::ledger), ElementsAre(3));
    EXPECT_THAT(turn(2, 4), ElementsAre(2, 4));
    EXPECT_TRUE(wait.on_in_use(now, 3, 2));
    EXPECT_THAT(turn(2, 5), ElementsAre());
    now += NameWait::wait_max;
    EXPECT_FALSE(wait.on_in_use(now, 3, 2));
    EXPECT_THAT(turn(2, 6), ElementsAre(5, 6));
}

}  // namespace
}  // namespace headroom::broker
