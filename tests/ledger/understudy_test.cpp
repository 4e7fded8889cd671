// A standby's early valuations must be those that it would make from the books as they end up.
#include "ledger/failover/understudy.h"

#include <gtest/gtest.h>

namespace headroom::ledger {
namespace {

constexpr std::uint32_t accounts = 1000;
constexpr std::uint32_t dormant = 500;
constexpr Incarnation dead_gateway{7};

class Rehearsal : public testing::Test, Host {
protected:
    Rehearsal() {
        for (std::uint32_t id = 0; id < accounts; ++id) {
            books_.apply(records::AccountOpened{AccountId{id}});
            run(AccountId{id}, 1000);
            if (id != dormant) books_.apply(records::Granted{AccountId{id}, 1, Money{1}});
        }
    }

    template <class Record>
    void apply(const Record& record) {
        books_.apply(record);
        if (understudy_ && !understudy_->survives(record)) understudy_.reset();
    }
    void run(AccountId id, double limit) {
        apply(records::RunStarted{id});
        apply(records::RunCompleted{.account = id,
                                    .run = books_.account(id).run_started,
                                    .limit = money_below(limit),
                                    .outcome = {.limit = money_below(limit)}});
    }
    static DropEvent purchase(DropKind kind, std::uint32_t account, Incarnation by = {}) {
        return {.token = {by},
                .price = price_near(100),
                .id = 1,
                .account = AccountId{account},
                .quantity = 10,
                .kind = kind};
    }

    // Returns how many calls it took.
    int rehearse(bool (Understudy::*is_done)() const = &Understudy::is_ready) {
        if (!understudy_)
            understudy_ = std::make_unique<Understudy>(model::stand_in, books_, activity_, market_);
        int calls = 0;
        for (now_ += 1ms; !std::invoke(is_done, understudy_); ++calls)
            understudy_->rehearse(now_, 0);
        return calls;
    }
    std::size_t states() { return understudy_->states.places().size(); }
    double room(std::size_t place) { return understudy_->states[place].safety.valued_least; }
    auto valued_last() {
        return std::ranges::count(understudy_->states.places(), now_, [&](std::uint32_t place) {
            return understudy_->states[place].safety.valued_at;
        });
    }

private:
    static Reference firm() {
        Reference made;
        EXPECT_TRUE(made.add({"S", "all", {.scan_range = 0.1, .opening_price = price_near(100)}}));
        for (std::uint32_t id = 0; id < accounts; ++id) {
            EXPECT_TRUE(made.add(Account{.name = "A" + std::to_string(id), .desk = "D"}));
        }
        return made;
    }

    void send_frame(NodeId /*to*/, Frame /*frame*/) override {}
    void reject_frame() override {}
    std::uint64_t random() override { return 1; }
    std::int64_t wall_ns() override { return 0; }
    void log(Severity /*severity*/, std::string_view /*text*/) override {}
    void trace(const Trace& /*event*/) override {}

    const Settings settings_{.topology = {.exchanges = 1, .shards = 1}};
    Books books_{settings_, 0, firm()};
    prices::Client market_{*this, settings_, books_.reference().opening_prices()};
    Activity activity_;
    std::unique_ptr<Understudy> understudy_;
    Instant now_;
};

TEST_F(Rehearsal, IsDoneInPartsForAccountsThatAreHeld) {
    EXPECT_GT(rehearse(), 1);
    EXPECT_EQ(valued_last(), accounts - 1);
    EXPECT_NEAR(room(accounts - 1), 1000, 0.01);
}

TEST_F(Rehearsal, HoldsUpNoElectionOnceEachHasAState) {
    rehearse(&Understudy::has_states);
    EXPECT_EQ(states(), accounts - 1);
    EXPECT_LT(valued_last(), accounts / 2);
}

TEST_F(Rehearsal, IsRepeatedForJustTheAccountsWhoseRoomTheLastEntriesChange) {
    rehearse();
    apply(records::Dropped{0, {purchase(DropKind::fill, 900)}});
    run(AccountId{3}, 50);
    apply(records::Joined{dead_gateway});
    apply(records::Granted{AccountId{5}, 0, Money{1}});
    rehearse();
    EXPECT_EQ(valued_last(), 2);
    EXPECT_NEAR(room(900), 900, 0.01);
    EXPECT_NEAR(room(3), 50, 0.01);
}

TEST_F(Rehearsal, StartsAgainAfterAReclaimOrACommand) {
    apply(records::Joined{dead_gateway});
    apply(records::Dropped{0, {purchase(DropKind::resting, 8, dead_gateway)}});
    rehearse();
    apply(records::Dropped{0, {{.token = {dead_gateway}, .kind = DropKind::login_closed}}});
    rehearse();
    EXPECT_NEAR(room(8), 900, 0.01);
    apply(Command{.kind = CommandKind::transfer, .amount = money_below(-300)});
    rehearse();
    EXPECT_NEAR(room(0), 700, 0.01);
}

}  // namespace
}  // namespace headroom::ledger
